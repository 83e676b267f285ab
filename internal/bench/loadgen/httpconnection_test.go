package loadgen

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferedHistoryLinesKeepTheirOrderAndTheirErrors(t *testing.T) {
	const lineCount, malformedIndex = 100, 57
	var text strings.Builder
	for index := range lineCount {
		if index == malformedIndex {
			text.WriteString("{}\n")
		} else {
			fmt.Fprintf(&text, "{\"progress\":%d}\n", index)
		}
	}
	source := bufio.NewReader(strings.NewReader(text.String() + `{"progress":`))
	lines, err := readBufferedLines(source)
	require.NoError(t, err)
	events, parseErrors := parseHistoryLines(lines)
	require.Len(t, events, lineCount)
	for index, event := range events {
		require.Equal(t, index == malformedIndex, parseErrors[index] != nil)
		require.True(t, index == malformedIndex || event.Position == uint64(index))
	}
	_, err = readBufferedLines(source)
	require.ErrorIs(t, err, io.EOF)
}
