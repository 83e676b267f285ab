package revert

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestEachLimitOfAChangeDividesARevert(t *testing.T) {
	for name, test := range map[string]struct {
		suffix        string
		size          uint64
		expectedCount int
	}{
		"operations":    {"", 0, change.MaxOperations},
		"content bytes": {"", change.MaxChangeBytes / 4, 4},
		"path bytes":    {strings.Repeat("x", 122), 0, change.MaxTotalPathBytes / 128},
		"directories":   {strings.Repeat("/d", 20), 0, change.MaxDirectories / 20},
	} {
		files := make([]*File, test.expectedCount+1)
		for index := range files {
			files[index] = &File{Path: fmt.Sprintf("%06d%s", index, test.suffix)}
			files[index].result.Size = test.size
		}
		require.Equal(t, test.expectedCount, countWithinLimits(files), name)
	}
}
