package saves

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueSaveWithoutHistoryHeaderAppliesToAnotherHistory(t *testing.T) {
	t.Parallel()
	first, second := gateway{t, testcluster.Start(t).Servers[0]}, gateway{t, testcluster.Start(t).Servers[0]}
	for _, g := range []gateway{first, second} {
		require.EqualValues(t, 1, g.createFile("a", g.openAgent("a").Epoch, 1).Position)
	}
	const editOfFirst = `{"epoch":1,"files":[{"op":"put","path":"a/1","base_version":1,"content":"edited"}]}`
	saved := second.sendRequest(http.MethodPut, "a/changes/2?timeout=2m", editOfFirst)
	knownissue.ExpectFailure(t, saved.Status != "applied", "a base of another history is refused", saved)
}
