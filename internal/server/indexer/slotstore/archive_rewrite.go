package slotstore

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// rewrite writes the archive's snapshots and merges. It outlives its job, because one snapshot can take longer than several checkpoints.
//
// Its reservation keeps the leader from deleting its objects. **Its edit is valid only while the committed catalog has that reservation.**
// Any other job for one of the slots removes the reservation, and no job adds it again.
type rewrite struct {
	reservation checkpoint.Entry
	cancel      context.CancelFunc
	// edit and err are final once done is closed.
	done chan struct{}
	edit checkpoint.Edit
	err  error
}

// stopRewrite needs rewriteMutex.
func (s *Store) stopRewrite() {
	if s.rewrite != nil {
		s.rewrite.cancel()
		<-s.rewrite.done
		s.rewrite = nil
	}
}

// cancelRewrite returns when the store uploads nothing in the background.
func (s *Store) cancelRewrite() {
	s.rewriteMutex.Lock()
	defer s.rewriteMutex.Unlock()
	s.stopRewrite()
}

// removeReservations abandons every rewrite of the job's slots.
func (j *archiveJob) removeReservations() {
	for index := range j.Catalog.Root.Entries {
		if entry := &j.Catalog.Root.Entries[index]; entry.Kind == checkpoint.Reservation && !entry.Slots.Intersect(j.Slots).IsEmpty() {
			j.edit.Removed = append(j.edit.Removed, entry.MakeRemoval(j.Slots))
		}
	}
}

// advanceRewrite starts a rewrite unless a valid one exists, and adds its edit to the job's once it has finished.
func (j *archiveJob) advanceRewrite() error {
	s := j.store
	s.rewriteMutex.Lock()
	defer s.rewriteMutex.Unlock()
	if err := j.ctx.Err(); err != nil {
		return err // a job of an earlier attempt must not replace the current rewrite
	}
	isReserved := s.rewrite != nil && s.rewrite.reservation.Slots == j.Slots &&
		slices.Contains(j.Catalog.Root.Entries, s.rewrite.reservation)
	if !isReserved {
		s.stopRewrite()
		view, err := j.pinNewestPages()
		if err != nil {
			return err
		}
		s.rewrite = j.startRewrite(view)
	}
	current := s.rewrite
	ctx, cancel := context.WithTimeout(j.ctx, s.limits.maxRewriteWait)
	defer cancel()
	select {
	case <-ctx.Done():
		if !isReserved {
			j.removeReservations()
			j.edit.Added = append(j.edit.Added, current.reservation)
		}
		return j.ctx.Err()
	case <-current.done:
	}
	if current.err != nil {
		s.stopRewrite()
		return current.err
	}
	// The rewrite stays, because this attempt may not commit.
	j.removeReservations()
	j.edit.Added, j.edit.Removed = append(j.edit.Added, current.edit.Added...), append(j.edit.Removed, current.edit.Removed...)
	return nil
}

// pinNewestPages returns a copy of the job's view that keeps the pages of its slots that later checkpoints replace.
func (j *archiveJob) pinNewestPages() (*archiveView, error) {
	var mutex sync.Mutex
	pinned := *j.view
	pinned.store.PinnedPages = map[checkpoint.File]*checkpoint.Page{}
	return &pinned, j.view.readSubtrees(j.ctx, j.Slots, func(ctx context.Context, subtree checkpoint.PageReference) error {
		pages, err := j.view.store.ReadNewestPages(ctx, subtree)
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(pinned.store.PinnedPages, pages)
		return err
	})
}

func (j *archiveJob) startRewrite(view *archiveView) *rewrite {
	ctx, cancel := context.WithCancel(context.Background())
	started := &rewrite{cancel: cancel, done: make(chan struct{}), reservation: checkpoint.Entry{
		Kind: checkpoint.Reservation, Slots: j.Slots, File: checkpoint.File{Pack: checkpoint.Pack{Attempt: j.Attempt, Nonce: rand.Uint64()}},
	}}
	background := j.store.newArchiveJob(ctx, j.Job, view, &started.edit)
	go func() {
		defer close(started.done)
		for slots := range divideSlots(background.Slots) {
			if started.err = background.compactTables(slots); started.err != nil {
				return
			}
		}
	}()
	return started
}
