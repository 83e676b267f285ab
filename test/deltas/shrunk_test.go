package deltas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

func TestShrunkFileIsReadWithoutItsLargeBase(t *testing.T) {
	f := startFixture(t)
	large := generateRandomBytes(0, 4<<20)
	small, agent := large[len(large)-2048:], f.openAgent(f.dialWithCache(64<<20), "agent")
	indexers := indexquery.NewClient(f.Connect(""))
	for _, directory := range []string{"point", "tree"} {
		path := directory + "/file"
		version := f.putFile(agent, path, small, f.putFile(agent, path, large, 0))
		var stored protocol.StoredFile
		var err error
		if directory == "tree" {
			for stored, err = range indexers.ReadTree(f.ctx, version, directory, true) {
				require.NoError(t, err)
			}
		} else {
			_, files, err := indexers.ReadFiles(f.ctx, protocol.PositionSelector{Position: version}, []protocol.FileQuery{{Path: path}}, true)
			require.NoError(t, err)
			stored = files[0]
		}
		require.Equal(t, change.EncodingBaseDelta, stored.Locator.Encoding)
		require.LessOrEqual(t, stored.CountPartBytes(), int64(len(small)))
		f.requireContent(f.uncached, path, small)
	}
}
