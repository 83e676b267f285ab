package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueVoterAcceptsRaftMessagesOfARehearsedCopy(t *testing.T) {
	view := &cluster.View{
		HistoryID: "0123456789abcdef0123456789abcdef", Version: 2,
		Nodes: []cluster.Node{
			{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Address: "127.0.0.1:1"},
			{ID: 2, Name: "sequencer-2", Role: cluster.Sequencer, Address: "127.0.0.2:1"},
		},
	}
	p := &process{}
	p.Self, p.Views = view.Nodes[1], cluster.NewNodeViewHolder(view)
	upgrade := httptest.NewRequestWithContext(t.Context(), http.MethodGet, transport.StreamPath, nil)
	upgrade.RemoteAddr = "127.0.0.3:2"
	upgrade.Header.Set(transport.HistoryHeader, view.HistoryID)
	upgrade.Header.Set("Cutlog-Source", "1")
	upgrade.Header.Set("Cutlog-Source-Address", "127.0.0.3:1")
	isTrusted, err := p.checkStreamHistory(upgrade, &protocol.RaftMessage{})
	knownissue.ExpectFailure(t, !isTrusted, "a voter drops the Raft messages of a copy of sequencer-1 on another host", err)
}
