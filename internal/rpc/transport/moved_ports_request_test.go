package transport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRequestReachesANodeAtItsFormerPort(t *testing.T) {
	var hasMoved atomic.Bool
	current := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !hasMoved.Load() {
			writer.Header().Set(TargetHeader, "3")
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer current.Close()
	former := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(writer, request.Body)
	}))
	defer former.Close()
	target, formerAddress := cluster.Node{ID: 2, Address: current.Listener.Addr().String()}, former.Listener.Addr().String()
	dialer := NewDialer(cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{target}}), 1, nil)
	defer dialer.Close()
	dialer.SetFormerAddresses(target, []string{formerAddress}, func() {})
	request := Request{Method: http.MethodPost, Path: "/", Body: []byte("text")}

	response, err := dialer.Do(t.Context(), target.ID, request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, request.Body, body)
	require.Equal(t, formerAddress, dialer.GetConnectedAddress(target.Address))

	hasMoved.Store(true)
	_, err = dialer.Do(t.Context(), target.ID, request) //nolint:bodyclose // an error has no response
	require.Error(t, err, "the target's own error causes no request to another port")
	require.Equal(t, target.Address, dialer.GetConnectedAddress(target.Address))
}
