package loadgen

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// The keys of Report.Reads.
const (
	headReadName  = "head"
	pointReadName = "point_read"
	editReadName  = "edit_read"
	buildName     = "build"
	followerName  = "follower"
)

const (
	// headReadRate is the rate, over all workers, of the head queries that check real-time order.
	headReadRate       = 20
	maxConcurrentReads = 4096
	// One in this many files of a build, and changes of the follower, is recorded by itself.
	recordInterval = 256
)

var errTooManyReads = apierror.New(apierror.Overloaded, "the load generator has %d reads in flight", maxConcurrentReads)

// readFunction performs and records one read, and returns its number of items.
type readFunction func(ctx context.Context) (itemCount int, err error)

// startReads starts the read loads. They begin no read after offerContext ends;
// those in progress go on until drainContext ends.
func (b *Benchmark) startReads(offerContext, drainContext context.Context, group *errgroup.Group) {
	config := &b.config
	startOpenLoop := func(name string, rate float64, read readFunction) {
		meter, slots := b.addReadMeter(name), make(chan struct{}, maxConcurrentReads)
		arrivals := schedule{rate: rate, duration: config.Duration}
		dispatch := func(intendedTime time.Duration) {
			select {
			case slots <- struct{}{}:
				group.Go(func() error {
					itemCount, err := read(drainContext)
					meter.countRead(b.getElapsed()-intendedTime, itemCount, err)
					<-slots
					return nil
				})
			default:
				meter.errors.add(errTooManyReads)
			}
		}
		group.Go(func() error { return arrivals.runArrivals(offerContext, b.start, dispatch) })
	}
	startClosedLoop := func(name string, read readFunction) {
		meter := b.addReadMeter(name)
		group.Go(func() error {
			for offerContext.Err() == nil && b.getElapsed() < config.Duration {
				start := time.Now()
				itemCount, err := read(drainContext)
				if meter.countRead(time.Since(start), itemCount, err); err != nil {
					time.Sleep(retryDelay)
				}
			}
			return nil
		})
	}
	startOpenLoop(headReadName, headReadRate/float64(config.WorkerCount), b.readHead)
	if config.PointReadRate > 0 {
		startOpenLoop(pointReadName, config.PointReadRate, b.readRandomFile)
	}
	for range config.BuildCount {
		startClosedLoop(buildName, b.runBuild)
	}
	if config.FollowerLag > 0 {
		startClosedLoop(followerName, b.followFromBehind)
	}
	if config.EditSize > 0 {
		b.addReadMeter(editReadName)
	}
}

func (b *Benchmark) addReadMeter(name string) *readMeter {
	if b.reads[name] == nil {
		b.reads[name] = &readMeter{}
	}
	return b.reads[name]
}

// drawPastPosition returns a position at which the preloaded tree is complete.
func (b *Benchmark) drawPastPosition() uint64 {
	return b.treePosition + rand.Uint64N(b.seenPosition.Load()-b.treePosition+1)
}

func (b *Benchmark) readHead(ctx context.Context) (int, error) {
	seenPosition := b.seenPosition.Load()
	head, err := b.source.GetHead(ctx)
	if err != nil {
		return 0, err
	}
	storeMaximum(&b.seenPosition, head.Position)
	b.recorder.Record(checker.ObserveHead(head, seenPosition))
	return 1, nil
}

func (b *Benchmark) readFile(ctx context.Context, source checker.Source, position uint64, file int) (change.Entry, []byte, error) {
	path := b.tree.formatPath(file)
	entry, content, err := source.ReadFile(ctx, position, path)
	if err == nil {
		b.recorder.Record(checker.ObserveRead(position, path, entry, content))
	}
	return entry, content, err
}

// readRandomFile reads at the newest position or, half of the time, at any position of the whole history.
func (b *Benchmark) readRandomFile(ctx context.Context) (int, error) {
	position := b.seenPosition.Load()
	if rand.IntN(2) == 0 {
		position = rand.Uint64N(position + 1)
	}
	_, _, err := b.readFile(ctx, b.source, position, b.tree.drawFile())
	return 1, err
}

// runBuild lists and reads a random range of BuildFileCount files at a past position.
func (b *Benchmark) runBuild(ctx context.Context) (fileCount int, err error) {
	snapshot := b.source.Client.NewSnapshot(b.drawPastPosition())
	rangeSize := min(b.config.BuildFileCount, b.tree.fileCount)
	first := rand.IntN(b.tree.fileCount/rangeSize) * rangeSize
	for _, directory := range b.tree.listDirectories(first, first+rangeSize) {
		var listing checker.Listing
		for file, err := range snapshot.ReadTree(ctx, directory) {
			if err != nil {
				return fileCount, err
			}
			listing.Add(&file.Entry)
			if fileCount++; rand.IntN(recordInterval) == 0 {
				b.recorder.Record(checker.ObserveRead(snapshot.Position(), file.Path, file.Entry, file.Content))
			}
		}
		b.recorder.Record(listing.Observe(snapshot.Position(), directory))
	}
	return fileCount, nil
}

// followFromBehind follows the last FollowerLag positions. Repeating it keeps the follower far behind.
func (b *Benchmark) followFromBehind(ctx context.Context) (changeCount int, err error) {
	filter := client.HistoryFilter{To: max(b.seenPosition.Load(), 1)}
	filter.From = filter.To - min(b.config.FollowerLag, filter.To) + 1
	for event, err := range b.source.Client.FollowHistory(ctx, filter) {
		if err != nil {
			return changeCount, err
		}
		if published := event.Change; published != nil {
			if changeCount++; changeCount%recordInterval == 0 {
				// The expected position is recorded, so a skipped or repeated change fails the comparison.
				head := change.Head{Position: filter.From + uint64(changeCount) - 1, HistoryHash: published.HistoryHash, TreeDigest: published.TreeDigest}
				b.recorder.Record(checker.ObserveHead(head, 0))
			}
		}
	}
	return changeCount, nil
}
