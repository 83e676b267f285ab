package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// maxQueuedSaves bounds the saves that are due but not yet sent, over all agents of a stream.
	maxQueuedSaves      = 4 << 20
	sendersPerProcessor = 16
	openConcurrency     = 256
	hotFileAgentCount   = 64
	drainPollInterval   = time.Millisecond
)

var errQueueFull = apierror.New(apierror.Overloaded, "the load generator's queue for an agent is full")

// requestGenerator fills a request with an agent's next change.
type requestGenerator func(context.Context, *agent, *request) error

// saveStream is an arrival process whose saves go to random agents of its own.
type saveStream struct {
	benchmark *Benchmark
	name      string
	generate  requestGenerator
	meter     *saveMeter
	agents    []*agent
	// Each queue has one goroutine in senders. Agent i uses queue i modulo their number.
	queues  []chan arrival
	senders sync.WaitGroup
}

// openStreams opens the main stream, which comes first, and the side streams.
func (b *Benchmark) openStreams(ctx context.Context) error {
	config := &b.config
	first, end := config.getWorkerShare(config.AgentCount)
	b.addStream("agent", end-first, config.getSchedule(), b.generateRequest)
	putFile := func(file, size int) requestGenerator {
		return func(_ context.Context, _ *agent, request *request) error {
			request.addOperation(b.tree, change.Put, file, generateContent(drawFileSize(size)))
			return nil
		}
	}
	if config.HotFileRate > 0 {
		arrivals := schedule{rate: config.HotFileRate, duration: config.Duration}
		b.addStream("hot_file", hotFileAgentCount, arrivals, putFile(b.tree.getHotFile(), config.FileSize))
	}
	largeArrivals := schedule{rate: 1 / config.LargeSaveInterval.Seconds(), duration: config.Duration, isPeriodic: true}
	if config.LargeSaveSize > 0 {
		b.addStream("large_save", 1, largeArrivals, putFile(b.tree.getLargeFile(), config.LargeSaveSize))
	}
	if config.LargeChangeFiles > 0 {
		b.addStream("large_change", 1, largeArrivals, b.generateLargeChange)
	}
	for _, stream := range b.streams {
		if err := stream.openAgents(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *Benchmark) addStream(name string, agentCount int, arrivals schedule, generate requestGenerator) *saveStream {
	stream := &saveStream{
		benchmark: b, name: name, generate: generate,
		meter: newSaveMeter(arrivals, b.config.WindowDuration), agents: make([]*agent, agentCount),
	}
	b.streams = append(b.streams, stream)
	return stream
}

func (s *saveStream) addAgent(index int, name string, writer agentWriter) {
	s.agents[index] = &agent{
		stream: s, writer: writer, index: s.benchmark.recorder.AddAgent(name),
		inFlight: map[*save]struct{}{},
	}
}

func (s *saveStream) openAgents(ctx context.Context) error {
	b := s.benchmark
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(openConcurrency)
	for index := range s.agents {
		group.Go(func() error {
			agentName := b.formatAgentName(s.name, index)
			writer, err := b.connections.openWriter(ctx, agentName, index, s != b.streams[0])
			if err != nil {
				return fmt.Errorf("open agent %s: %w", agentName, err)
			}
			s.addAgent(index, agentName, writer)
			return nil
		})
	}
	return group.Wait()
}

func (b *Benchmark) formatAgentName(kind string, index int) string {
	return fmt.Sprintf("%s-%s-%d-%s%d", b.config.AgentPrefix, b.config.RunID, b.config.WorkerIndex, kind, index)
}

// startAgents starts the goroutines that send saves until ctx ends.
func (s *saveStream) startAgents(ctx context.Context) {
	s.queues = make([]chan arrival, s.countSenders())
	for index := range s.queues {
		queue := make(chan arrival, maxQueuedSaves/len(s.queues)+1)
		s.queues[index] = queue
		s.senders.Go(func() {
			for due := range queue {
				s.agents[due.agentIndex].startSave(ctx, due.intendedTime)
			}
		})
	}
}

// countSenders gives each agent its own goroutine if sending a save waits for the network. Otherwise
// a few suffice, and thousands of stacks would slow every garbage collection (journal/save-path.md).
func (s *saveStream) countSenders() int {
	if config := &s.benchmark.config; config.Interface == InterfaceHTTP || config.EditSize > 0 {
		return len(s.agents)
	}
	return min(len(s.agents), sendersPerProcessor*runtime.GOMAXPROCS(0))
}

// offerSaves runs the arrival process until it or ctx ends.
func (s *saveStream) offerSaves(ctx context.Context) error {
	return s.meter.schedule.runArrivals(ctx, s.benchmark.start, func(intendedTime time.Duration) {
		index := rand.IntN(len(s.agents))
		queue := s.queues[index%len(s.queues)]
		if limit := s.benchmark.config.MaxAgentBacklog; limit > 0 && len(queue) >= limit {
			return
		}
		s.meter.countOffer(intendedTime)
		select {
		case queue <- arrival{int32(index), intendedTime}:
		default:
			s.meter.countRefusal(intendedTime, errQueueFull)
		}
	})
}

// waitForAnswers returns when every offered save has an answer, or at deadline.
func (s *saveStream) waitForAnswers(deadline time.Time) {
	for time.Now().Before(deadline) {
		if counts := s.meter.getCounts(); counts.GetOutcomeCount()+counts.Refused == counts.Offered {
			return
		}
		time.Sleep(drainPollInterval)
	}
}

// stopAgents accounts for every remaining save. The context of startAgents must have ended.
func (s *saveStream) stopAgents() {
	for _, queue := range s.queues {
		close(queue)
	}
	s.senders.Wait()
	for _, agent := range s.agents {
		agent.abandonSaves()
	}
}
