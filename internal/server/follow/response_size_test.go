package follow

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestResponseIsBoundedByItsDecodedSize(t *testing.T) {
	runFixture(t, 0, func(f *fixture) {
		var operations []change.Operation
		for index := range 200 {
			operations = append(operations, change.Operation{Kind: change.Assert, Path: fmt.Sprintf("%03d%s", index, strings.Repeat("x", 240))})
		}
		f.source.AddBlock(1, operations...)
		changeBytes := len(f.source.Changes[0].Header)
		for range 3 * maxCompressionRatio * responseBytes / changeBytes {
			f.source.AddBlock(1, operations...)
		}
		f.runFollowers([]protocol.FollowHistory{{From: 1}}, time.Second/20, 0)
		for _, filter := range []protocol.Filter{{}, {Path: operations[0].Path}} {
			response, err := f.server.followHistory(f.Context(), &protocol.FollowHistory{Filter: filter, From: 1})
			require.NoError(f, err)
			require.InEpsilon(f, maxCompressionRatio*responseBytes, int(response.Next-1)*changeBytes, 0.2)
		}
	})
}
