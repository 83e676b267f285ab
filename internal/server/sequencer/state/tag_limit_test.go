package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestImportsContinueAtTheTagLimit(t *testing.T) {
	s, store := newLoadedState(t)
	s.LastPosition = 10
	formatRecord := func(position uint64, state protocol.ImportState) string {
		record := protocol.ImportRecord{Commit: fmt.Sprintf("%040d", position), State: state}
		if state == protocol.ImportStarted {
			record.Writer = strings.Repeat("0", 16)
		}
		return record.FormatTagName()
	}
	for index := range protocol.MaxTagCount - 7 {
		s.Tags[fmt.Sprint("tag", index)] = 10
	}
	for position := uint64(1); position <= 4; position++ {
		require.Nil(t, s.putTag(store, formatRecord(position, protocol.ImportStarted), position-1))
		require.Nil(t, s.putTag(store, formatRecord(position, protocol.ImportMixed), position), "an import that has begun ends")
	}
	require.ErrorContains(t, s.putTag(store, formatRecord(5, protocol.ImportStarted), 5), "cutlog gc")

	s.View.Retention.Oldest = 5
	require.Nil(t, s.putTag(store, formatRecord(5, protocol.ImportStarted), 5))
	for position, isKept := range map[uint64]bool{1: true, 2: false, 3: false, 4: true} {
		_, exists := s.Tags[formatRecord(position, protocol.ImportMixed)]
		require.Equal(t, isKept, exists, "the import at position %d", position)
	}
}
