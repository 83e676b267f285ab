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
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		network: network{blockCounts: map[route]int{}}, processes: map[protocol.Address]*process{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			s.fail("panic: %v\n%s", cause, debug.Stack())
		}
		summary = Summary{len(s.observer.acknowledged), len(s.observer.history), s.network.checksum}
		if s.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, s.failure)
		}
	}()
	s.scenario, s.observer = drawScenario(s), newObserver(s)
	s.log("%+v", s.scenario)
	if s.failure = s.createCluster(); s.failure != nil {
		return
	}
	for _, p := range s.nodes {
		p.start()
	}
	for range s.scenario.clientCount {
		s.startClient()
	}
	s.schedule(s.drawDuration(10*time.Millisecond, time.Second), s.injectFaults)
	s.runUntil(s.scenario.faultPeriod)
	s.log("faults stop")
	s.isHealed = true
	// First with no further client action: saves of vanished agents must be published unaided.
	s.waitUntilConverged()
	s.reopenEveryAgent()
	s.waitUntilConverged()
	return
}

func (s *simulation) waitUntilConverged() {
	for deadline := s.now + convergenceTimeout; s.failure == nil; {
		s.runUntil(s.now + convergenceInterval)
		err := s.checkConvergence()
		if err == nil {
			return
		}
		if s.now > deadline {
			s.fail("no convergence within %s: %v", convergenceTimeout, err)
		}
	}
}

func (s *simulation) checkConvergence() error {
	for _, acknowledged := range s.observer.acknowledged {
		if acknowledged.position == 0 {
			return fmt.Errorf("%s was acknowledged but is not published", acknowledged)
		}
	}
	for _, p := range s.clients {
		if m, isRunning := p.machine.(interface{ checkIdle() error }); isRunning {
			if err := m.checkIdle(); err != nil {
				return err
			}
		}
	}
	for _, p := range s.nodes {
		if member, _ := s.newestView.FindNode(p.address.GetNode()); !member.Removed {
			if err := s.checkNode(p); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
	}
	return nil
}

func (s *simulation) checkNode(p *process) error {
	if p.machine == nil {
		return errors.New("not running")
	}
	health := p.machine.GetHealth()
	if !health.Ready {
		return fmt.Errorf("not ready: %s", health.Detail)
	}
	if expected := uint64(len(s.observer.history)); p.role == cluster.Indexer && health.Position != expected {
		return fmt.Errorf("at position %d of %d", health.Position, expected)
	}
	shard, _ := s.newestView.FindShardOf(p.address.GetNode())
	var lastError error
	for _, published := range s.observer.history {
		if published.Shard != shard.ID {
			continue
		}
		// This read is also the scrub: it reports damage to the replica.
		header, err := p.storage.(logStorage).ReadHeader(published.Segment, published.Sequence)
		if err != nil {
			lastError = fmt.Errorf("the record of position %d (segment %d, sequence %d): %w", published.Position, published.Segment, published.Sequence, err)
		} else if !bytes.Equal(header, published.Header) {
			s.fail("%s holds another record than the one published at position %d", p.name, published.Position)
		}
	}
	return lastError
}
