package displaced

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyUneditedPreservedFilesExpire(t *testing.T) {
	f := newFixture(t)
	for _, content := range []string{"old", "edited"} {
		f.writeContent(content)
		name := fmt.Sprintf("%s-%x", content, sha256.Sum256([]byte("old")))
		require.NoError(t, f.PreserveFile(content, treePath, name, reasonOtherOwner))
	}
	require.NoError(t, f.MarkPreservedFilesReported())
	listFilesAfter := func(delay time.Duration) []Warning {
		require.NoError(t, f.PrunePreservedFiles(time.Now().Add(delay)))
		preserved, err := f.ListPreservedFiles()
		require.NoError(t, err)
		return preserved
	}
	require.Len(t, listFilesAfter(uneditedRetention/2), 2)
	remaining := listFilesAfter(2 * uneditedRetention)
	require.Len(t, remaining, 1)
	require.Equal(t, "edited", remaining[0].Path)
}
