package resolver

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// replayScale is the size of a campaign, and one resolver's share of its feeds.
type replayScale struct {
	fileCount, agentCount, changesPerCut, shardCount, aggregatorCount int
	// The resolver feeds one indexer of each of streamCount groups.
	groupCount, streamCount int
}

// replayRound has the encoded messages that bring one cut to a resolver.
type replayRound struct {
	// reports has one ReportDurable for each aggregator.
	reports      [][]byte
	cuts         []byte
	lastPosition uint64
}

// campaignTrace draws saves with the mix of the campaign profile. It computes their outcomes and hashes without package rule.
type campaignTrace struct {
	replayScale
	random *rand.Rand
	ranks  *rand.Zipf
	// versions is indexed by file; those from fileCount on are created by saves. A file's content hash derives from its version.
	versions []uint64
	// createdFiles are the candidates for deletion.
	createdFiles           []int
	sequences              []uint64
	head                   change.Head
	cutNumber, losingCount uint64
}

func formatTraceAgent(log protocol.LogID) string {
	return fmt.Sprintf("bench-abcdefgh-%d-a%d", log/80, log%80)
}

func (t *campaignTrace) formatPath(file int) string {
	sibling := file
	if file >= t.fileCount {
		sibling = file * 7919 % t.fileCount
	}
	return fmt.Sprintf("bench/module%04d/component%03d/package%03d/file%08d.go", sibling/50_000, sibling/1000%50, sibling/20%50, file)
}

func deriveContentHash(file int, version uint64) (hash change.Hash) {
	for source, offset := rand.NewPCG(uint64(file), version), 0; offset < len(hash); offset += 8 {
		binary.LittleEndian.PutUint64(hash[offset:], source.Uint64())
	}
	return hash
}

func (t *campaignTrace) buildOperation(kind change.Kind, file int) change.Operation {
	operation := change.Operation{Kind: kind, Path: t.formatPath(file), BaseVersion: t.versions[file]}
	if kind == change.Put {
		operation.Size, operation.StoredSize = 4000+t.random.Uint64N(12_000), 1+t.random.Uint32N(3000)
		operation.Encoding, operation.SHA256 = change.EncodingBaseDelta, deriveContentHash(file, t.head.Position+1)
	}
	return operation
}

// createTree returns a trace, and a pipeline that has resolved the creation of its files.
func createTree(scale replayScale) (*campaignTrace, *pipeline.Pipeline) {
	const filesPerChange, changesPerCall = 50, 1000
	random := rand.New(rand.NewPCG(1, 2))
	t := &campaignTrace{
		replayScale: scale, random: random, versions: make([]uint64, scale.fileCount), sequences: make([]uint64, scale.agentCount),
		ranks: rand.NewZipf(random, 1.1, float64(scale.fileCount)/200, uint64(scale.fileCount-1)),
	}
	loaded := &pipeline.Pipeline{State: rule.New(rule.Seed{1, 2})}
	var changes []ordering.Change
	for first := 0; first < scale.fileCount; first += filesPerChange {
		var header change.Header
		for file := first; file < first+filesPerChange; file++ {
			header.Operations, t.versions[file] = append(header.Operations, t.buildOperation(change.Put, file)), t.head.Position+1
		}
		log := protocol.LogID(t.head.Position % uint64(scale.agentCount))
		t.head.Position++
		t.sequences[log]++
		changes = append(changes, ordering.Change{
			Log: log, Agent: formatTraceAgent(log), Sequence: t.sequences[log], Header: codec.Append(nil, &header),
		})
		if len(changes) == changesPerCall || first+filesPerChange >= scale.fileCount {
			loaded.ResolveChanges(changes, pipeline.DiscardBlock)
			changes = nil
		}
	}
	loaded.ReplayBytes.Store(0)
	t.head = loaded.State.GetHead()
	return t, loaded
}

// drawTargets returns the files of a save: 5% create, delete or rename one, 20% edit 2 to 10, and the others edit one.
func (t *campaignTrace) drawTargets() (deleted, written []int) {
	choice := t.random.IntN(60)
	if choice < 3 {
		if choice > 0 && len(t.createdFiles) > 0 {
			deleted, t.createdFiles = t.createdFiles[:1:1], t.createdFiles[1:]
		}
		if choice < 2 || len(deleted) == 0 {
			written, t.versions = []int{len(t.versions)}, append(t.versions, 0)
		}
		return deleted, written
	}
	count := 1
	if choice >= 48 {
		count = 2 + t.random.IntN(9)
	}
	for range count {
		written = append(written, int(t.ranks.Uint64()*1_000_003%uint64(t.fileCount)))
	}
	slices.Sort(written)
	return nil, slices.Compact(written)
}

// drawSave returns the header of the next change of log, and advances t.head. One edit in six has a stale base.
func (t *campaignTrace) drawSave(log protocol.LogID) []byte {
	header := change.Header{Epoch: 1, UnixMilliseconds: 1_800_000_000_000 + t.head.Position/100}
	deleted, written := t.drawTargets()
	for _, file := range deleted {
		header.Operations = append(header.Operations, t.buildOperation(change.Delete, file))
	}
	for _, file := range written {
		header.Operations = append(header.Operations, t.buildOperation(change.Put, file))
	}
	t.head.Position++
	t.sequences[log]++
	status := change.StatusApplied
	if first := &header.Operations[0]; first.Kind == change.Put && first.BaseVersion > 1 && t.random.IntN(6) == 0 {
		first.BaseVersion, status = first.BaseVersion-1, change.StatusConflict
		t.losingCount++
	} else {
		for index, file := range slices.Concat(deleted, written) {
			t.applyOperation(&header.Operations[index], file)
		}
	}
	digest := header.ComputeRequestDigest()
	t.head.HistoryHash = change.ExtendHistoryHash(t.head.HistoryHash, formatTraceAgent(log), t.sequences[log], status, digest)
	return codec.Append(nil, &header)
}

func (t *campaignTrace) applyOperation(operation *change.Operation, file int) {
	if version := t.versions[file]; version != 0 {
		t.head.TreeDigest = t.head.TreeDigest.Subtract(change.HashEntry(operation.Path, change.ModeFile, deriveContentHash(file, version)))
	} else {
		t.createdFiles = append(t.createdFiles, file)
	}
	if t.versions[file] = 0; operation.Kind == change.Put {
		t.versions[file] = t.head.Position
		t.head.TreeDigest = t.head.TreeDigest.Add(change.HashEntry(operation.Path, change.ModeFile, operation.SHA256))
	}
}

// drawRound sends each header through one aggregator, and its tail through a second.
func (t *campaignTrace) drawRound() (round replayRound) {
	t.cutNumber++
	reports, cut := make([]protocol.ReportDurable, t.aggregatorCount), protocol.Cut{Number: t.cutNumber, FirstPosition: t.head.Position + 1}
	for _, index := range t.random.Perm(t.agentCount)[:t.changesPerCut] {
		log, hash := protocol.LogID(index), change.RunningHash(t.random.Uint64()|1)
		report := protocol.SegmentReport{
			Segment: protocol.SegmentID(100_000 + index), Log: log, Shard: cluster.ShardID(1 + index%t.shardCount), First: 1,
			Headers: [][]byte{t.drawSave(log)}, Hash: hash, Hashes: []change.RunningHash{hash},
		}
		report.Durable, report.HeadersFirst = t.sequences[log], t.sequences[log]
		primary, standby := &reports[int(report.Shard)%len(reports)], &reports[int(report.Shard+1)%len(reports)]
		primary.Segments = append(primary.Segments, report)
		report.Headers = nil
		standby.StandbySegments = append(standby.StandbySegments, report)
		cut.Entries = append(cut.Entries, protocol.CutEntry{
			Segment: report.Segment, Log: log, Shard: report.Shard, First: report.Durable, Count: 1, Hash: hash,
		})
	}
	for index := range reports {
		t.random.Shuffle(len(reports[index].Segments), func(left, right int) {
			segments := reports[index].Segments
			segments[left], segments[right] = segments[right], segments[left]
		})
		reports[index].Compress()
		round.reports = append(round.reports, protocol.AppendMessage(nil, &reports[index]))
	}
	round.lastPosition = t.head.Position
	round.cuts = protocol.AppendMessage(nil, &protocol.Cuts{
		Leader: 1, Term: 1, LastNumber: cut.Number, LastPosition: round.lastPosition, Cuts: []protocol.Cut{cut},
	})
	return round
}
