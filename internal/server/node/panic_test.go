package node

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

const eventVariable = "CUTLOG_TEST_PANIC_EVENT"

type panickingService struct{ Service }

func (panickingService) HandleMessages(protocol.Address, []protocol.Message) {
	panic("broken invariant")
}

func (panickingService) HandleDisconnect(protocol.Address) { panic("broken invariant") }

// requestFailingRoute serves one request with handle, which must abort it, and returns the node's log.
func requestFailingRoute(t *testing.T, handle func(*process)) string {
	var log bytes.Buffer
	p := &process{confirmation: newConfirmation(), Environment: Environment{
		Logger: slog.New(slog.NewTextHandler(&log, nil)), Views: cluster.NewViewHolder(new(cluster.View)), mux: http.NewServeMux(),
	}}
	p.authenticator = auth.NewAuthenticator(nil, p.Views)
	p.service.Store(new(Service(panickingService{})))
	p.mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { handle(p) })
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = p.newHTTPServer(), httpListener{Listener: server.Listener}
	server.Start()
	_, err := server.Client().Get(server.URL) //nolint:bodyclose // there is no response
	require.Error(t, err)
	server.Close()
	return log.String()
}

func TestPanicOfAStateMachineEndsTheProcess(t *testing.T) {
	for name, deliverEvent := range map[string]func(*process){
		"message":    func(p *process) { p.HandleMessages(1, []protocol.Message{new(protocol.QueryHead)}) },
		"disconnect": func(p *process) { p.HandleDisconnect(1) },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(eventVariable) == name {
				requestFailingRoute(t, deliverEvent)
				return
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
			child.Env = append(os.Environ(), eventVariable+"="+name)
			output, err := child.CombinedOutput()
			require.EqualError(t, err, "exit status 2", "%s", output)
			require.Contains(t, string(output), "panic: broken invariant")
		})
	}
}

func TestPanicOfARouteIsLoggedAsAnError(t *testing.T) {
	require.Regexp(t, "level=ERROR .*broken route", requestFailingRoute(t, func(*process) { panic("broken route") }))
	require.Empty(t, requestFailingRoute(t, func(*process) { panic(http.ErrAbortHandler) }))
}
