package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func (s *simulation) getLiveResolver() *fakeResolver {
	return &s.resolvers[s.machine.streams[protocol.LiveLane].source-1]
}

// Each history precedes a pause of the source. The last two are usual in a burst.
func TestPauseOfTheSourceIsShortAfterAnyHistory(t *testing.T) {
	for name, runHistory := range map[string]func(*simulation){
		"steady": func(*simulation) {},
		"stalls of the ordering": func(s *simulation) {
			for range 10 {
				s.changesPerStep = 0
				s.runFor(90 * time.Millisecond)
				s.changesPerStep = 1
				s.runFor(20 * time.Millisecond)
			}
		},
		"a stall of the source": func(s *simulation) {
			stalled := s.getLiveResolver()
			stalled.isStalled = true
			s.runFor(200 * time.Millisecond)
			stalled.isStalled = false
			s.runFor(200 * time.Millisecond)
		},
	} {
		var longest time.Duration
		for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 7 * time.Millisecond {
			s := startCurrentSimulation(t)
			s.runFor(offset)
			runHistory(s)
			s.getLiveResolver().isPaused = true
			start, position := s.now, s.position
			for s.outcomeHead.Position <= position && s.now < start+time.Second {
				s.runFor(time.Millisecond)
			}
			longest = max(longest, s.now-start)
		}
		t.Logf("%s: %s", name, longest)
		assert.LessOrEqual(t, longest, 210*time.Millisecond, name)
	}
}

func TestLiveStreamLeavesAResolverThatAdvancesTooSlowly(t *testing.T) {
	s := startCurrentSimulation(t)
	slow := s.getLiveResolver()
	slow.isStalled = true
	for range 120 {
		slow.position += 5
		s.runFor(10 * time.Millisecond)
	}
	assert.InDelta(t, s.position, s.outcomeHead.Position, 10)
}
