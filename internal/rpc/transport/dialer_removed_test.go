package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestNoNodeDialsARemovedNode(t *testing.T) {
	view := &cluster.View{Nodes: []cluster.Node{{ID: 1, Role: cluster.LogServer, Address: "127.0.0.1:1", Removed: true}}}
	for _, isCopy := range []bool{false, true} {
		dialer := NewDialer(cluster.NewViewHolder(view), 0, nil)
		dialer.IsUnconfirmedCopy = func() bool { return isCopy }
		_, err := dialer.newNodeRequest(t.Context(), 1, newViewRequest(ViewPath))
		dialer.Close()
		require.ErrorContains(t, err, "is not a member")
	}
}
