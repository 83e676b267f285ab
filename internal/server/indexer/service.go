// Package indexer is the indexer role. It runs the ordering machine, the
// resolver and the index, sends outcomes to clients, answers queries, and
// replaces its index when that is stale, damaged or differs from its peers'.
package indexer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// Entries of the data directory. Those that start with temporaryPrefix are deleted at each start.
const (
	indexDirectory     = "index"
	temporaryPrefix    = "index."
	incomingDirectory  = temporaryPrefix + "incoming"
	outgoingDirectory  = temporaryPrefix + "outgoing"
	discardedDirectory = temporaryPrefix + "discarded"
)

// The reasons, besides index.ErrDamaged, for which a replica ends and another follows.
var (
	errCheckpointReady = errors.New("a peer's checkpoint is ready")
	errDiverged        = errors.New("the history differs from that of a majority of the indexers")
)

type service struct {
	environment *node.Environment
	metrics     metrics
	// lifetime ends when Run returns.
	lifetime context.Context
	stop     context.CancelFunc
	// replica is nil while an index is being opened or replaced.
	replica          atomic.Pointer[replica]
	changeQuerySlots *semaphore.Weighted
	outgoing         atomic.Pointer[outgoingCheckpoint]
	// nextBlockedCopy belongs to monitorPeers of the current replica.
	nextBlockedCopy time.Duration

	// Subscriptions outlive replicas, as their connections do.
	subscriptionMutex sync.Mutex
	subscriptions     *subscriptions
}

// Start starts an indexer node.
func Start(environment *node.Environment) (node.Service, error) {
	s := &service{environment: environment}
	s.changeQuerySlots = semaphore.NewWeighted(maxChangeQueryCount)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.subscriptions = newSubscriptions(environment.Sender, func(client *subscriber) { go s.serveBacklog(client) })
	s.registerMetrics()
	s.registerCalls()
	return s, s.removeTemporaryDirectories()
}

func (s *service) getPath(name string) string {
	return filepath.Join(s.environment.DataDirectory, name)
}

func (s *service) removeTemporaryDirectories() error {
	names, err := s.environment.FS.List(s.environment.DataDirectory)
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, s.environment.FS.RemoveAll(s.getPath(name)))
		}
	}
	return err
}

// HandleMessages implements transport.Handler.
func (s *service) HandleMessages(from protocol.Address, messages []protocol.Message) {
	for _, message := range messages {
		switch message := message.(type) {
		case *protocol.WatchOutcomes:
			s.subscriptionMutex.Lock()
			s.subscriptions.handleWatch(from, message)
			s.subscriptionMutex.Unlock()
		case *protocol.QueryChange:
			s.handleQueryChange(from, message)
		}
	}
	if current := s.replica.Load(); current != nil && from.GetNode() != 0 {
		current.stepMachine(func(now time.Duration) { current.machine.StepBatch(now, from, messages) })
	}
}

// HandleDisconnect implements transport.Handler.
func (s *service) HandleDisconnect(peer protocol.Address) {
	s.subscriptionMutex.Lock()
	defer s.subscriptionMutex.Unlock()
	s.subscriptions.handleDisconnect(peer)
}

// Run implements node.Service.
func (s *service) Run(ctx context.Context) error {
	defer s.stop()
	logger := s.environment.Logger
	for {
		err := s.runReplica(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errCheckpointReady):
			logger.Info("switching to a peer's checkpoint")
			err = s.replaceIndex(incomingDirectory)
		case errors.Is(err, index.ErrDamaged) || errors.Is(err, errDiverged):
			logger.Error("discarding the index to rebuild it", "cause", err)
			s.metrics.rebuildCount.Inc()
			err = s.replaceIndex("")
		}
		if err != nil {
			return err
		}
	}
}

func (s *service) runReplica(ctx context.Context) (err error) {
	start := time.Now()
	opened, err := s.openIndex()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	restored, err := opened.Restore(ctx)
	if err != nil {
		return err
	}
	s.environment.Logger.Info("loaded the index", "position", restored.Cursor.Position, "file_count", restored.Resolver.GetFileCount(), "duration", time.Since(start))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := newReplica(ctx, s, opened, restored)
	s.replica.Store(current)
	defer s.replica.Store(nil)
	s.subscriptionMutex.Lock()
	s.subscriptions.markAllBehind()
	s.subscriptionMutex.Unlock()
	return current.run()
}

// openIndex treats an existing index that does not open as damaged, unless a new one would fail in the same way.
func (s *service) openIndex() (*index.Index, error) {
	directory := s.getPath(indexDirectory)
	_, statError := s.environment.FS.Stat(directory)
	opened, err := index.Open(index.Options{FS: s.environment.FS, Directory: directory, Logger: s.environment.Logger})
	if err == nil || statError != nil {
		return opened, err
	}
	for _, cause := range []error{index.ErrUnknownFormat, fs.ErrPermission, syscall.ENOSPC, syscall.EMFILE, syscall.EROFS} {
		if errors.Is(err, cause) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: %w", index.ErrDamaged, err)
}

// replaceIndex discards the index, and renames the directory replacement, if any,
// to indexDirectory. A crash leaves the old index, the new one or none.
func (s *service) replaceIndex(replacement string) error {
	files := s.environment.FS
	if err := files.Rename(s.getPath(indexDirectory), s.getPath(discardedDirectory)); err != nil {
		return err
	}
	if replacement != "" {
		if err := files.Rename(s.getPath(replacement), s.getPath(indexDirectory)); err != nil {
			return err
		}
	}
	if err := disk.SyncDirectory(files, s.environment.DataDirectory); err != nil {
		return err
	}
	return files.RemoveAll(s.getPath(discardedDirectory))
}
