package ordering

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
)

func TestDetachedHeadersDoNotRetainTheirReceiveBuffer(t *testing.T) {
	table := newSegmentTable(nil)
	table.addLog(0, 0)
	state, buffer := table.findOrAdd(1, 0, 1, 1), bytes.Repeat([]byte("0123456789"), 1000)
	for _, sequence := range []uint64{1, 2, 3, 5} {
		table.addHeader(state, sequence, buffer[sequence:sequence+1], 0)
	}
	reference := weak.Make(&buffer[0])
	table.detachHeaders()
	runtime.GC()
	require.Nil(t, reference.Value())

	table.addHeader(state, 4, nil, 0)
	for _, expected := range []string{"1", "2", "3", "", "5"} {
		header, _ := table.takeHeader(state)
		require.Equal(t, expected, string(header.data))
	}
}

func TestEvictedSegmentsReleaseTheirLog(t *testing.T) {
	table := newSegmentTable(nil)
	table.addLog(0, 0)
	table.findOrAdd(1, 0, 1, 1)
	table.findOrAdd(2, 0, 1, 5)
	table.evictIdleLogs(0)
	require.Len(t, table.logs, 1)
	table.evictIdleSegments(round.Retention)
	table.evictIdleLogs(0)
	require.Empty(t, table.byID)
	require.Empty(t, table.logs)
}
