package state

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// retainedResultCount is how many results of tag and view requests are kept, so
// that a retry gets the original result and takes no effect.
const retainedResultCount = 4096

// ErrViewChanged is not recorded as a result: the retry plans against the new view.
var ErrViewChanged = apierror.New(apierror.Unavailable, "another change of the membership is being committed")

type requestResult struct {
	// ordinal counts results from 1.
	ordinal   uint64
	requestID uint64
	// code is empty on success.
	code    apierror.Code
	message string
}

// Code implements codec.Value.
func (r *requestResult) Code(c *codec.Coder) {
	codec.Uint(c, &r.ordinal)
	codec.Uint(c, &r.requestID)
	c.String((*string)(&r.code))
	c.String(&r.message)
}

func (s *State) convertResult(result requestResult) error {
	if result.code == "" {
		return nil
	}
	err := &apierror.Error{Code: result.code, Message: result.message, Position: s.LastPosition}
	if result.code == apierror.PositionExpired {
		err.OldestPosition = s.View.Retention.Oldest
	}
	return err
}

// requestResults holds the newest retainedResultCount results.
type requestResults struct {
	byID map[uint64]requestResult
	// ring maps an ordinal modulo retainedResultCount to a request ID.
	ring        map[uint64]uint64
	lastOrdinal uint64
}

func (r *requestResults) insert(result requestResult) {
	index := result.ordinal % retainedResultCount
	delete(r.byID, r.ring[index])
	r.ring[index], r.byID[result.requestID] = result.requestID, result
	r.lastOrdinal = max(r.lastOrdinal, result.ordinal)
}

// applyRequest executes an operator's command once, and returns its result.
func (s *State) applyRequest(store raftstore.Transaction, request *Command) error {
	if result, found := s.results.byID[request.RequestID]; found {
		return s.convertResult(result)
	}
	var refusal *apierror.Error
	switch request.Kind {
	case CommandPutTag:
		refusal = s.putTag(store, request.TagName, request.Position)
	case CommandDeleteTag:
		refusal = s.deleteTag(store, request.TagName)
	case CommandAddRule:
		refusal = s.addRule(store, request.Rule)
	case CommandAcceptDamage:
		refusal = s.acceptDamage(store, request.Loss)
	case CommandSetOutage:
		refusal = s.setOutage(store, request.Outage)
	case CommandSetView:
		if request.View.Version != s.View.Version+1 {
			return ErrViewChanged
		}
		refusal = s.setView(store, request.View)
	}
	result := requestResult{ordinal: s.results.lastOrdinal + 1, requestID: request.RequestID}
	if refusal != nil {
		result.code, result.message = refusal.Code, refusal.Message
	}
	if request.RequestID != 0 {
		s.results.insert(result)
		s.writeRow(store, makeKey(prefixResult, result.ordinal%retainedResultCount), &result)
	}
	return s.convertResult(result)
}

func (s *State) putTag(store raftstore.Transaction, name string, position uint64) *apierror.Error {
	if position > s.LastPosition {
		return s.NewUnpublishedError(position)
	}
	if err := s.View.Retention.CheckTree(position); err != nil {
		return apierror.From(err)
	}
	_, exists := s.Tags[name]
	if !exists && len(s.Tags) >= protocol.MaxTagCount && protocol.IsImportRecordName(name) {
		for _, obsolete := range protocol.ListObsoleteRecords(s.ListTags(), s.View.Retention.Oldest) {
			_ = s.deleteTag(store, obsolete) // the tag exists
		}
	}
	if !exists && len(s.Tags) >= protocol.GetTagLimit(name) {
		return apierror.New(apierror.LimitExceeded, "the store has %d tags, which is the limit; delete one first, "+
			"or run `cutlog gc`, after which an import or export removes the records of collected ones", len(s.Tags))
	}
	if name == protocol.LatestName && s.View.HistoryID != "" && !s.View.HasLatestTag {
		return apierror.New(apierror.InvalidArgument, "tag name %q is reserved for a recent position", name)
	}
	s.insertTag(name, position)
	s.writeRow(store, makeTagKey(name), (*integerRow)(&position))
	return nil
}

func (s *State) insertTag(name string, position uint64) {
	if s.Tags[name] = position; protocol.IsImportRecordName(name) {
		s.isImportRecord[name] = true
	}
}

func (s *State) deleteTag(store raftstore.Transaction, name string) *apierror.Error {
	if _, exists := s.Tags[name]; !exists {
		return newTagNotFoundError(name)
	}
	delete(s.Tags, name)
	delete(s.isImportRecord, name)
	store.Delete(makeTagKey(name))
	return nil
}

// NewUnpublishedError refuses a position beyond the head.
func (s *State) NewUnpublishedError(position uint64) *apierror.Error {
	return apierror.New(apierror.PositionNotPublished, "position %d is not published; the head is %d", position, s.LastPosition)
}

func newTagNotFoundError(name string) *apierror.Error {
	return apierror.New(apierror.NotFound, "there is no tag %q", name)
}

// ListTags returns the tags in no particular order.
func (s *State) ListTags() []protocol.Tag {
	tags := make([]protocol.Tag, 0, len(s.Tags))
	for name, position := range s.Tags {
		tags = append(tags, protocol.Tag{Name: name, Position: position})
	}
	return tags
}

// FindTag returns the position of a tag.
func (s *State) FindTag(name string) (uint64, error) {
	position, found := s.Tags[name]
	if !found {
		return 0, newTagNotFoundError(name)
	}
	return position, nil
}

// CheckRepetition decides a request that has a result, or whose result may have been dropped. pendingCount requests are not applied yet.
func (s *State) CheckRepetition(request *protocol.ControlRequest, pendingCount int) (isDecided bool, _ error) {
	if result, found := s.results.byID[request.ID]; found {
		return true, s.convertResult(result)
	}
	// The pending requests will drop further results before this one is applied.
	if last := s.results.lastOrdinal; request.Sequence > last || last-request.Sequence+uint64(pendingCount) >= retainedResultCount {
		refusal := apierror.New(apierror.SequenceGap, "the request has sequence %d; send it again with sequence %d", request.Sequence, last)
		refusal.NextSequence = last
		return true, refusal
	}
	return false, nil
}
