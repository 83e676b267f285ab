package stderr

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestStalledReaderCostsOnlyTheLinesBeyondTheQueue(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 7
		reader, target := io.Pipe()
		writer, expected := NewWriter(target), []string(nil)
		for index := range maxQueuedBytes/lineBytes + droppedCount {
			expected = append(expected, fmt.Sprintf("%*d\n", lineBytes-1, index))
			_, err := io.WriteString(writer, expected[index])
			require.NoError(t, err)
			synctest.Wait()
		}
		writer.Flush()
		go func() {
			writer.Flush()
			target.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		lines := slices.Collect(strings.Lines(string(output)))
		require.Contains(t, lines[1], `"count":7`)
		require.Equal(t, expected[:len(expected)-droppedCount], slices.Delete(lines, 1, 2))
	})
}
