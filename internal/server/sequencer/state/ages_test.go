package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgeClockStaysSmallAndNeverOverstatesAnAge(t *testing.T) {
	const intervalMilliseconds, sampleCount = 60_000, 30 * 24 * 60
	var clock AgeClock
	for position := uint64(1); position <= sampleCount; position++ {
		clock = clock.advance(intervalMilliseconds, position, 0)
	}
	require.Less(t, len(clock.Samples), 400)
	for age := uint64(1); age < sampleCount; age += 1 + age/3 {
		actualAge := sampleCount - clock.FindPosition(age*intervalMilliseconds)
		require.GreaterOrEqual(t, actualAge, age)
		require.LessOrEqual(t, actualAge, age+age/ageResolution+1)
	}
}
