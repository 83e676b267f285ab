package slotstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// ReplaySuffix names, beside a store's directory, that of the temporary stores of rebuilds. It can be deleted before Open.
const ReplaySuffix = ".replay"

// ReplayFunc returns the rows of a job's slots from after, exclusive, to through, which is later and at most the job's head.
type ReplayFunc func(ctx context.Context, after change.Head) (rows []protocol.SlotRow, through change.Head, _ error)

// RunReplayedJob is RunArchiveJob for a rebuild that needs rows from before the store's tables. A temporary store takes them.
func (s *Store) RunReplayedJob(
	ctx context.Context, job archive.Job, replay ReplayFunc, fetch FetchFunc, result *protocol.ArchiveResult,
) (err error) {
	options, limits := s.options, s.limits
	options.Directory = options.FS.PathJoin(options.Directory+ReplaySuffix, rand.Text())
	options.MemoryBytes, limits.memoryTableBytes = options.MemoryBytes/4, limits.memoryTableBytes/4
	temporary, err := openWithLimits(options, limits)
	if err != nil {
		return err
	}
	defer func() {
		temporary.mutex.Lock()
		temporary.removeSlots(job.Slots) // so that Close flushes nothing
		temporary.mutex.Unlock()
		err = cmp.Or(err, temporary.Close(), options.FS.RemoveAll(options.Directory))
	}()
	if err := temporary.replayRows(ctx, job, replay); err != nil {
		return err
	}
	request := *job.ArchiveJob
	request.SkipsRewrites, job.ArchiveJob = true, &request // no rewrite may outlast the temporary store
	s.cancelRewrite()
	return temporary.RunArchiveJob(ctx, job, fetch, result)
}

func (s *Store) replayRows(ctx context.Context, job archive.Job, replay ReplayFunc) error {
	head := job.Previous.Head
	s.mutex.Lock()
	for slots := range divideSlots(job.Slots) {
		s.installPartition(slots, head.Position, head, nil)
	}
	s.mutex.Unlock()
	for head.Position < job.Head.Position {
		rows, through, err := replay(ctx, head)
		if err != nil {
			return err
		}
		if s.Append(job.Slots, head, through, rows) != job.Slots {
			return errors.New("the replayed rows do not continue the slots")
		}
		if head = through; s.HasCapacity() {
			continue
		}
		for _, p := range s.listPartitions() {
			if err := s.flushPartition(newPacer(ctx, nil), p); err != nil {
				return err
			}
		}
	}
	if head != job.Head {
		return errors.New("the replayed history has other hashes than the checkpoint")
	}
	return nil
}

// ReadCachedPart returns the content of the put of path at version, or nil if the store's own tables lack it.
func (s *Store) ReadCachedPart(ctx context.Context, path string, version uint64) (*content.Part, error) {
	q := s.newQuery(ctx)
	defer q.close()
	set, err := q.acquireSlot(cluster.GetPathSlot(path), version)
	if err != nil {
		return nil, err
	}
	if q.contentName = appendName(q.contentName[:0], contentSpace, path); !q.loadContent(set, version) {
		return nil, q.err
	}
	part := q.link.Part
	part.Data = bytes.Clone(part.Data)
	return &part, nil
}

// ReadArchivedPart is ReadCachedPart that continues into the last checkpoint. It also returns nil if the archive has lost the content.
func (s *Store) ReadArchivedPart(ctx context.Context, path string, version uint64) (part *content.Part, _ error) {
	view, err := s.loadArchiveView(ctx)
	if err == nil {
		part, err = s.ReadCachedPart(context.WithValue(ctx, archiveViewKey{}, view), path, version)
	}
	if errors.Is(err, errArchiveRead) && (archive.IsLoss(err) || pebble.IsCorruptionError(err)) {
		return nil, nil
	}
	return part, err
}
