package loadgen

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/content"
)

const (
	// agentCacheBytes is the cache of an agent of median rate. A process would have
	// 256 MiB, which thousands of agents cannot; a smaller cache makes reads larger.
	// It grows with the edits in progress, whose bases it must hold, or their saves would be whole files.
	agentCacheBytes = 3 << 20
	// An agent has up to one second of its peak rate in progress, within these bounds. Later edits wait in
	// its queue, where they hold no content, and their latency still runs from their intended times.
	minEditsInProgress = 16
	maxEditsInProgress = 256
	coldStartDuration  = time.Second
)

// campaign runs the main stream as agents that read, edit and save, and that die and return.
type campaign struct {
	stream  *saveStream
	tasks   *taskGenerator
	editors []*editor
	// lifetime ends when the run does.
	lifetime context.Context
	stop     context.CancelFunc

	deathCount atomic.Uint64
	// starts measures the processes that start during the run, until their agent is open.
	starts *readMeter
}

func newCampaign(stream *saveStream, firstAgent int) *campaign {
	b, random, agents := stream.benchmark, rand.New(globalSource{}), newPopulation(firstAgent, len(stream.agents))
	c := &campaign{stream: stream, tasks: newTaskGenerator(&b.config, b.corpus, random), starts: newReadMeter(&b.config)}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	if b.config.Connections != ConnectionsShared {
		// With one process's limit, overloaded agents would evict each other's delta bases. The permits bound what they retain.
		content.RaiseRetentionLimit(len(stream.agents))
	}
	for index, agent := range stream.agents {
		weight := agents.computePeakWeight(index)
		peakRate := weight * stream.meter.schedule.getPeakRate() / float64(len(stream.agents))
		permitCount := int(min(max(peakRate, minEditsInProgress), maxEditsInProgress))
		e := &editor{
			agent: agent, campaign: c, selectFile: c.tasks.newFileSelector(firstAgent + index),
			permits: make(chan struct{}, permitCount), lostTasks: make(chan task, permitCount),
			options: connectionOptions{
				index: firstAgent + index, isShared: b.config.Connections == ConnectionsShared,
				cacheBytes: max(int(weight*agentCacheBytes), permitCount*agentCacheBytes/minEditsInProgress),
			},
		}
		name := b.formatAgentName(stream.name, index)
		e.process.Store(c.newProcess(name, b.recorder.AddAgent(name)))
		c.editors = append(c.editors, e)
		b.connections.addCloser(e.closeConnection)
	}
	b.connections.addCloser(c.stop)
	stream.drawArrival = func(readTime time.Duration) arrival { return agents.drawArrival(random, readTime) }
	stream.startSave = func(_ context.Context, due arrival) { c.editors[due.agentIndex].startEdit(due) }
	return c
}

func (c *campaign) openAgents(ctx context.Context) error {
	if c.stream.benchmark.config.IsColdStart {
		return nil
	}
	return c.stream.openEachAgent(ctx, func(ctx context.Context, index int, _ string) (uint64, error) {
		process := c.editors[index].process.Load()
		err := c.editors[index].openProcess(ctx, process)
		return process.firstSequence, err
	})
}

// start begins the cold start and the churn, which end with offers.
func (c *campaign) start(offerContext, drainContext context.Context, offers *errgroup.Group) {
	b := c.stream.benchmark
	context.AfterFunc(drainContext, c.stop)
	if b.config.IsColdStart {
		offers.Go(func() error {
			for index, e := range c.editors {
				startTime := coldStartDuration * time.Duration(index) / time.Duration(len(c.editors))
				time.Sleep(startTime - b.getElapsed())
				e.startProcess(e.process.Load(), startTime)
				c.stream.offerSave(drawThinkTime(c.tasks.random, index, startTime))
			}
			return nil
		})
	}
	deaths := schedule{rate: b.config.ChurnPerMinute * float64(len(c.editors)) / time.Minute.Seconds(), duration: b.config.Duration}
	offers.Go(func() error {
		return deaths.runArrivals(offerContext, b.start, func(deathTime time.Duration) {
			c.editors[rand.IntN(len(c.editors))].restartProcess(deathTime)
		})
	})
}

func (c *campaign) getReport() AgentReport {
	return AgentReport{
		DeathCount: c.deathCount.Load(), StartCount: c.starts.completed.Load(),
		Start: c.starts.getLatency(), Errors: c.starts.errors.getErrors(),
	}
}
