package consensus

import "time"

const (
	// A timeout election within repeatInterval of the last one doubles the timeouts, and that interval, up to maxInstability times.
	repeatInterval = 2 * time.Second
	maxInstability = 4
	// The timeouts halve again after each stableInterval without such an election.
	stableInterval = 10 * time.Second
)

// instability scales the timeouts while elections repeat. Leaders that fall silent one after another are
// overloaded, not dead, and each election makes every client repeat its request (journal/write-admission.md).
type instability struct {
	level int
	// electedAt is the clock at the end of the last election that followed a leader's silence, or 0.
	electedAt time.Duration
}

// getLevel returns the number of times that the timeouts are doubled.
func (i *instability) getLevel(clock time.Duration) int {
	return max(i.level-int((clock-i.electedAt)/stableInterval), 0)
}

func (i *instability) recordElection(clock time.Duration) {
	if i.level = i.getLevel(clock); i.electedAt != 0 && clock-i.electedAt < repeatInterval<<i.level {
		i.level = min(i.level+1, maxInstability)
	}
	i.electedAt = clock
}
