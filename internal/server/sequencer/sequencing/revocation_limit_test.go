package sequencing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueRevocationsAreLimited(t *testing.T) {
	var view cluster.View
	for index := range 10_000 {
		require.NoError(t, revokeToken(&view, fmt.Sprintf("%016x", index)))
	}
	err := revokeToken(&view, "ffffffffffffffff")
	knownissue.ExpectFailure(t, err == nil, "any token can be revoked", err)
}
