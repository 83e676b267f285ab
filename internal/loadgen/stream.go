package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/apierror"
	"github.com/civet-labs/cutlog/internal/change"
)

const (
	// maxQueuedSaves bounds the saves that are due but not yet sent, over all agents of a stream.
	maxQueuedSaves    = 4 << 20
	openConcurrency   = 256
	hotFileAgentCount = 64
	drainPollInterval = time.Millisecond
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
	senders   sync.WaitGroup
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
		arrivals: make(chan time.Duration, maxQueuedSaves/len(s.agents)+1), inFlight: map[*save]struct{}{},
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
	for _, agent := range s.agents {
		s.senders.Go(func() { agent.sendSaves(ctx) })
	}
}

// offerSaves runs the arrival process until it or ctx ends.
func (s *saveStream) offerSaves(ctx context.Context) error {
	return s.meter.schedule.runArrivals(ctx, s.benchmark.start, func(intendedTime time.Duration) {
		s.meter.countOffer(intendedTime)
		select {
		case s.agents[rand.IntN(len(s.agents))].arrivals <- intendedTime:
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
	for _, agent := range s.agents {
		close(agent.arrivals)
	}
	s.senders.Wait()
	for _, agent := range s.agents {
		agent.abandonSaves()
	}
}
