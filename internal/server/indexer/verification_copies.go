package indexer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// copyTimeout bounds the delay that a silent sequencer adds to the first read of an undecodable version.
const copyTimeout = 500 * time.Millisecond

// updateCopies sends request to the sequencers concurrently. It returns their files, and those sequencers that have some or failed.
func (v *contentVerifier) updateCopies(
	ctx context.Context, sequencers []cluster.NodeID, request *protocol.UpdateUndecodableFiles,
) (files []protocol.UndecodableFile, pending []cluster.NodeID) {
	request.HistoryID = v.environment.Views.Get().HistoryID
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, sequencer := range sequencers {
		calls.Go(func() {
			response, err := transport.CallNode(ctx, v.environment.Dialer, sequencer, protocol.UpdateUndecodableFilesCall, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				files = append(files, response.Files...)
			}
			if err != nil || len(response.Files) > 0 {
				pending = append(pending, sequencer)
			}
		})
	}
	calls.Wait()
	return files, pending
}

// reconcileCopies merges this indexer's list with those of sequencers, and returns the sequencers that must be asked again.
func (v *contentVerifier) reconcileCopies(ctx context.Context, view *cluster.View, sequencers []cluster.NodeID) []cluster.NodeID {
	known := v.copyProblems()
	request := protocol.UpdateUndecodableFiles{Slots: view.GetAssignedSlots(v.environment.Self.ID), Added: known.ListFiles()}
	files, pending := v.updateCopies(ctx, sequencers, &request)
	var replaced []protocol.VerifyContent
	files = slices.DeleteFunc(files, func(file protocol.UndecodableFile) bool {
		if _, isKnown := known[file.Version]; isKnown {
			return true
		} else if !v.isReplaced(ctx, file.Version) {
			return false
		}
		replaced = append(replaced, file.Version)
		return true
	})
	if len(files) > 0 && len(known) < maxReportedFileCount {
		v.updateProblems(func() { v.problems.AddFiles(files, maxReportedFileCount) })
	}
	if len(replaced) > 0 {
		v.updateCopies(ctx, pending, &protocol.UpdateUndecodableFiles{Replaced: replaced})
	}
	return pending
}
