package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	maxPreloadAgents   = 32
	preloadChangeFiles = 250
	preloadChangeBytes = 1 << 20
	listConcurrency    = 8
)

// loadVersions lists this worker's files at the head.
func (b *Benchmark) loadVersions(ctx context.Context) error {
	if _, err := b.readHead(ctx); err != nil {
		return err
	}
	position := b.seenPosition.Load()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	for _, directory := range b.tree.listDirectories(b.tree.first, b.tree.end) {
		group.Go(func() error {
			var listing checker.Listing
			for entry, err := range b.source.ListFiles(ctx, position, directory) {
				if err != nil {
					return err
				}
				listing.Add(&entry)
				if file, isOwned := b.tree.parsePath(entry.Path); isOwned {
					b.tree.learnWrite(file, entry.Version, false)
				}
			}
			b.recorder.Record(listing.Observe(position, directory))
			return nil
		})
	}
	return group.Wait()
}

// preloadFiles creates those of this worker's files that do not exist.
func (b *Benchmark) preloadFiles(ctx context.Context) error {
	var missingFiles []int
	for file := b.tree.first; file < b.tree.end; file++ {
		if b.tree.getVersion(file) == 0 {
			missingFiles = append(missingFiles, file)
		}
	}
	var claimedCount atomic.Int64
	claimFiles := func() []int {
		end := int(claimedCount.Add(preloadChangeFiles))
		return missingFiles[min(end-preloadChangeFiles, len(missingFiles)):min(end, len(missingFiles))]
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range min(2*runtime.GOMAXPROCS(0), maxPreloadAgents, (len(missingFiles)+preloadChangeFiles-1)/preloadChangeFiles) {
		group.Go(func() error { return b.runPreloadAgent(ctx, b.formatAgentName("preload", index), claimFiles) })
	}
	return group.Wait()
}

func (b *Benchmark) runPreloadAgent(ctx context.Context, name string, claimFiles func() []int) error {
	agent, err := b.openUnusedAgent(ctx, name)
	if err != nil {
		return fmt.Errorf("open agent %s: %w", name, err)
	}
	agentIndex := b.recorder.AddAgent(name)
	for files := claimFiles(); len(files) > 0; {
		current := &save{seenPosition: b.seenPosition.Load()}
		for byteCount := 0; len(files) > 0 && byteCount < preloadChangeBytes; files = files[1:] {
			size := b.tree.selectFileSize(files[0], cmp.Or(b.config.PreloadFileSize, b.config.FileSize))
			current.addOperation(b.tree, change.Put, files[0], b.corpus.generateContent(size))
			byteCount += size
		}
		receipt, err := saveUntilAccepted(ctx, agent, current.convertToChange())
		if err != nil {
			return err
		}
		current.releaseContents()
		current.fingerprint = checker.FingerprintRequest(&current.Header)
		b.recordOutcome(agentIndex, current, &receipt)
		if len(files) == 0 {
			files = claimFiles()
		}
	}
	return nil
}

func (b *Benchmark) openUnusedAgent(ctx context.Context, name string) (*client.Agent, error) {
	agent, err := b.source.Client.OpenAgent(ctx, name)
	if err != nil {
		return nil, err
	}
	return agent, checkUnusedAgent(agent.NextSequence())
}

func saveUntilAccepted(ctx context.Context, agent *client.Agent, unsaved client.Change) (client.Receipt, error) {
	for {
		if receipt, err := agent.Save(ctx, unsaved); !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil {
			return receipt, err
		}
		time.Sleep(retryDelay)
	}
}
