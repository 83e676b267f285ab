package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addSamples(p *Pacer, count int, delay time.Duration) {
	for range count {
		p.AddSample(0, delay)
	}
}

func TestIntervalFollowsLatenessAndExpires(t *testing.T) {
	var p Pacer
	addSamples(&p, 100, 200*time.Millisecond)
	require.Zero(t, p.GetInterval(0), "a distant node is not late")
	addSamples(&p, 20, time.Second)
	require.InEpsilon(t, MaxInterval, p.GetInterval(0), 0.01)
	require.Zero(t, p.GetInterval(sampleRetention))
	addSamples(&p, 2, 200*time.Millisecond)
	require.Zero(t, p.GetInterval(0))
}
