package state

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Every view has the redactions, and every read of content searches them.
const maxRedactionCount, maxRedactionPathBytes = 4096, 512 << 10

func (s *State) listImportRecords() (records []protocol.Tag) {
	for name := range s.isImportRecord {
		records = append(records, protocol.Tag{Name: name, Position: s.Tags[name]})
	}
	return records
}

// listRetainingTags parses no user's tag. For 100,000 that would block a voter for longer than the election timeout.
func (s *State) listRetainingTags() []protocol.Tag {
	users := slices.DeleteFunc(s.ListTags(), func(tag protocol.Tag) bool { return s.isImportRecord[tag.Name] })
	return append(users, protocol.ListRetainingTags(s.listImportRecords())...)
}

// FindUnfinishedImport returns the oldest unfinished import of a commit whose history remains. Its rerun needs that history
// to tell its own changes from agents' later ones, so no collection passes it.
func (s *State) FindUnfinishedImport() (_ protocol.ImportRecord, exists bool) {
	for _, record := range protocol.ListUnfinishedCommitImports(s.listImportRecords()) {
		if max(record.Position, 1) >= s.View.Retention.Oldest {
			return record, true
		}
	}
	return protocol.ImportRecord{}, false
}

// LimitCollection returns the greatest position up to before that a collection may make the oldest.
func (s *State) LimitCollection(before uint64) uint64 {
	if unfinished, exists := s.FindUnfinishedImport(); exists {
		return min(before, max(unfinished.Position, 1))
	}
	return before
}

// PlanRetention returns the retention after a collection of the positions below before. It takes a new generation only if more expires,
// or a purge needs one. With purgesRestorePoints, no restore point may keep what has expired.
func (s *State) PlanRetention(before uint64, purgesRestorePoints bool) cluster.Retention {
	planned := s.View.Retention
	oldest := max(s.LimitCollection(before), planned.Oldest)
	var tagged []uint64
	for _, tag := range s.listRetainingTags() {
		if 0 < tag.Position && tag.Position < oldest && planned.CheckTree(tag.Position) == nil {
			tagged = append(tagged, tag.Position)
		}
	}
	slices.Sort(tagged)
	if tagged = slices.Compact(tagged); oldest > max(planned.Oldest, 1) || !slices.Equal(tagged, planned.Tagged) {
		planned.Generation, planned.Oldest, planned.Tagged = planned.Generation+1, oldest, tagged
		planned.Redactions = slices.DeleteFunc(slices.Clone(planned.Redactions), func(redaction cluster.Redaction) bool {
			return planned.FindTree(redaction.From) > redaction.Head
		})
	}
	if purgesRestorePoints {
		planned.PurgeExpiredHistory()
	}
	return planned
}

// PlanRedaction returns the retention with redaction. It is the current one if that has all of its positions.
// collectedFrom is that of protocol.RedactionRequest.
func (s *State) PlanRedaction(redaction cluster.Redaction, collectedFrom uint64) (cluster.Retention, error) {
	planned := s.View.Retention
	var collected cluster.Purge
	if collectedFrom != 0 {
		collected = cluster.Purge{Generation: planned.GetExpiryGeneration(), From: collectedFrom}
	}
	switch err := change.ValidatePath(redaction.Path); {
	case err != nil:
		return planned, err
	case redaction.Head > s.LastPosition:
		return planned, s.NewUnpublishedError(redaction.Head).WithPosition(s.LastPosition)
	case redaction.From == 0 || redaction.From > redaction.Through || redaction.Through > redaction.Head:
		return planned, apierror.New(apierror.InvalidArgument, "the redaction has the positions %d to %d, expected a range within 1 to %d",
			redaction.From, redaction.Through, redaction.Head)
	case planned.Redactions.ContainsRange(redaction.Path, redaction.From, redaction.Through) && planned.CoversPurge(collected):
		return planned, nil
	}
	planned.Generation++
	planned.AddPurge(cluster.Purge{Generation: planned.Generation, From: redaction.From})
	planned.AddPurge(collected)
	redaction.Generation = planned.Generation
	planned.Redactions = append(slices.Clip(planned.Redactions), redaction)
	pathBytes := 0
	for _, listed := range planned.Redactions {
		pathBytes += len(listed.Path)
	}
	err := cmp.Or(change.CheckLimit("redaction count", len(planned.Redactions), maxRedactionCount),
		change.CheckLimit("size of the redacted paths", pathBytes, maxRedactionPathBytes))
	if err != nil {
		return planned, apierror.New(apierror.LimitExceeded, "%s; `cutlog gc` drops the redactions whose versions it expires; "+
			"a tag between a redaction's first version and its creation keeps it, so delete that tag first",
			apierror.From(err).Message)
	}
	return planned, nil
}

// truncateRetention follows a restore, which may give the positions after its head to other changes.
func (s *State) truncateRetention(store raftstore.Transaction) {
	s.View.Retention = s.View.Retention.Truncate(s.LastPosition)
	s.Ages = s.Ages.truncate(s.LastPosition)
	s.writeRow(store, []byte{prefixAges}, &s.Ages)
}
