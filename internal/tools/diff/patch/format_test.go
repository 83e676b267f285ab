package patch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestGitAppliesPatchesWithManyHunks(t *testing.T) {
	repository, random := gittest.InitRepository(t), rand.New(rand.NewPCG(1, 2))
	var patches []byte
	before, after := map[string]string{}, map[string]string{}
	for index := range 300 {
		path := fmt.Sprint("file ", index)
		var contents [2][]byte
		for range random.IntN(60) {
			line := fmt.Sprintf("%s\n", []string{"", "-- a", "++ b", "@@", "x", fmt.Sprint(random.Int())}[random.IntN(6)])
			for side := range contents {
				if random.IntN(12) > 0 {
					contents[side] = append(contents[side], line...)
				}
			}
		}
		for side := range contents {
			contents[side] = append(contents[side], []string{"", "", "", "no newline", "\x00"}[random.IntN(5)]...)
		}
		before[path], after[path] = string(contents[0]), string(contents[1])
		gittest.WriteFile(t, repository, path, before[path])
		oldVersion, newVersion := Version{client.ModeFile, contents[0]}, Version{client.ModeFile, contents[1]}
		text, err := FormatFile(t.Context(), path, oldVersion, newVersion, false)
		require.NoError(t, err)
		patches = append(patches, text...)
	}
	gittest.RunGitWithInput(t, repository, string(patches), "apply")
	require.Equal(t, after, gittest.ReadTree(t, repository))
	gittest.RunGitWithInput(t, repository, string(patches), "apply", "--reverse")
	require.Equal(t, before, gittest.ReadTree(t, repository))
}
