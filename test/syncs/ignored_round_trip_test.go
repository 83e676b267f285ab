package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestIgnoredFileThatEqualsAnEarlierVersionSurvivesARoundTrip(t *testing.T) {
	f := startFixture(t)
	files := tree{".env": secret, "build/output": "generated"}
	f.SaveFiles("setup", files)
	f.SaveFiles("setup", tree{"other": "1"})
	f.SaveFiles("setup", tree{".env": absent, "build/output": absent, ".gitignore": ".env\nbuild/\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, files)
	expected := gittest.ReadTree(t, directory)
	for _, position := range []string{"1", "1", "2", "0", "2", "3"} {
		f.RunIn(directory, 0, "sync", "--at", position)
		require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	}
	require.Equal(t, expected, gittest.ReadTree(t, directory))
}
