package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestStartingNodeSendsAnEmptyHistoryHeader(t *testing.T) {
	p, response := &process{confirmation: newConfirmation()}, httptest.NewRecorder()
	p.Views = cluster.NewViewHolder(&cluster.View{HistoryID: "unverified"})
	p.setHistoryHeader(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/head", nil))
	require.Equal(t, []string{""}, response.Header().Values(transport.HistoryHeader))
}
