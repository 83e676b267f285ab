package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	convergenceTimeout  = 60 * time.Second
	convergenceInterval = 250 * time.Millisecond
)

// Summary describes a run.
type Summary struct {
	AcknowledgedCount, PublishedCount int
	// Checksum covers every message of the run.
	Checksum uint32
}

// Run simulates one seed: a period of load and faults, and then convergence.
// An error names the seed and the broken promise. trace may be nil.
func Run(seed uint64, trace io.Writer) (summary Summary, err error) {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		network: network{blockCounts: map[route]int{}}, processes: map[protocol.Address]*process{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic: %v\n%s", cause, debug.Stack())
		}
		summary = Summary{len(w.observer.acknowledged), len(w.observer.history), w.network.checksum}
		if w.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, w.failure)
		}
	}()
	w.scenario, w.observer = drawScenario(w), newObserver(w)
	w.log("%+v", w.scenario)
	if w.failure = w.createCluster(); w.failure != nil {
		return
	}
	for _, p := range w.nodes {
		p.start()
	}
	for range w.scenario.clientCount {
		w.startClient()
	}
	w.schedule(w.drawDuration(10*time.Millisecond, time.Second), w.injectFaults)
	w.runUntil(w.scenario.faultPeriod)
	w.log("faults stop")
	w.isHealed = true
	// First with no further client action: saves of vanished agents must be published unaided.
	w.waitUntilConverged()
	w.reopenEveryAgent()
	w.waitUntilConverged()
	return
}

func (w *world) waitUntilConverged() {
	for deadline := w.now + convergenceTimeout; w.failure == nil; {
		w.runUntil(w.now + convergenceInterval)
		err := w.checkConvergence()
		if err == nil {
			return
		}
		if w.now > deadline {
			w.fail("no convergence within %s: %v", convergenceTimeout, err)
		}
	}
}

func (w *world) checkConvergence() error {
	for _, acknowledged := range w.observer.acknowledged {
		if acknowledged.position == 0 {
			return fmt.Errorf("%s was acknowledged but is not published", acknowledged)
		}
	}
	for _, p := range w.clients {
		if m, isRunning := p.machine.(*clientMachine); isRunning {
			if err := m.checkIdle(); err != nil {
				return err
			}
		}
	}
	for _, p := range w.nodes {
		if member, _ := w.newestView.FindNode(p.address.GetNode()); !member.Removed {
			if err := w.checkNode(p); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
	}
	return nil
}

func (w *world) checkNode(p *process) error {
	if p.machine == nil {
		return errors.New("not running")
	}
	health := p.machine.GetHealth()
	if !health.Ready {
		return fmt.Errorf("not ready: %s", health.Detail)
	}
	if expected := uint64(len(w.observer.history)); p.role == cluster.Indexer && health.Position != expected {
		return fmt.Errorf("at position %d of %d", health.Position, expected)
	}
	shard, _ := w.newestView.FindShardOf(p.address.GetNode())
	var lastError error
	for _, published := range w.observer.history {
		if published.Shard != shard.ID {
			continue
		}
		// This read is also the scrub: it reports damage to the replica.
		header, err := p.storage.(logStorage).ReadHeader(published.Segment, published.Sequence)
		if err != nil {
			lastError = fmt.Errorf("the record of position %d (segment %d, sequence %d): %w", published.Position, published.Segment, published.Sequence, err)
		} else if !bytes.Equal(header, published.Header) {
			w.fail("%s holds another record than the one published at position %d", p.name, published.Position)
		}
	}
	return lastError
}
