package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func TestPanicOfTheWriterMachineInARouteEndsTheProcess(t *testing.T) {
	const childVariable = "CUTLOG_TEST_WRITER_PANIC"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.EqualError(t, err, "exit status 2", "%s", output)
		require.Contains(t, string(output), "writer.(*Client).Step")
		return
	}
	dialer := transport.NewDialer(cluster.NewViewHolder(new(cluster.View)), 0, nil)
	environment := &node.Environment{Dialer: dialer, ClientDialer: dialer, Metrics: prometheus.NewRegistry()}
	s := newSaveService(environment, &service{reader: reader.New(dialer)})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		s.saver.HandleMessages(1, []protocol.Message{(*protocol.AppendStatus)(nil)})
	}))
	defer server.Close()
	_, err := server.Client().Get(server.URL) //nolint:bodyclose // there is no response
	require.Error(t, err)
}
