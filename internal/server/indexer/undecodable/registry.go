package undecodable

import (
	"context"
	"maps"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// maxRegisteredFileCount bounds a response. Indexers repeat the files that did not fit.
const maxRegisteredFileCount = 1024

// registry needs no consensus: a verdict on a version never changes, and each indexer checks whether the version is still live.
type registry struct {
	environment *node.Environment
	mutex       sync.Mutex
}

// RegisterCalls makes a node keep a copy of the indexers' lists.
func RegisterCalls(environment *node.Environment) {
	r := &registry{environment: environment}
	transport.HandleCall(environment.Calls, protocol.UpdateUndecodableFilesCall, auth.Node,
		func(ctx context.Context, request *protocol.UpdateUndecodableFiles) (*protocol.UndecodableFiles, error) {
			return transport.RunSuspended(ctx, func(context.Context) (*protocol.UndecodableFiles, error) { return r.updateFiles(request) })
		})
}

// updateFiles reads the file at each call, so that it follows a change of the history ID.
func (r *registry) updateFiles(request *protocol.UpdateUndecodableFiles) (*protocol.UndecodableFiles, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if own := r.environment.Views.Get().HistoryID; own != request.HistoryID {
		return nil, apierror.New(apierror.Unavailable, "%s holds history %q, expected %q", r.environment.Self.Name, own, request.HistoryID)
	}
	stored := LoadProblems(r.environment, request.HistoryID)
	problems := maps.Clone(stored)
	for _, version := range request.Replaced {
		delete(problems, version)
	}
	problems.AddFiles(request.Added, maxRegisteredFileCount)
	if !maps.Equal(problems, stored) {
		SaveProblems(r.environment, request.HistoryID, problems)
	}
	maps.DeleteFunc(problems, func(version protocol.VerifyContent, _ string) bool {
		return !request.Slots.Contains(cluster.GetPathSlot(version.Path))
	})
	return &protocol.UndecodableFiles{Files: problems.ListFiles()}, nil
}
