package testcluster

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"
)

// Proxy is a process of `cutlog proxy`.
type Proxy struct {
	SocketPath string
	// Server is the value of CUTLOG_SERVER for its clients.
	Server string
	// TokenFile exists if the cluster has credentials.
	TokenFile, LogFile string

	cluster *Cluster
	command *exec.Cmd
}

// StartProxy runs a proxy with token until the test ends.
func (c *Cluster) StartProxy(token string) *Proxy {
	c.t.Helper()
	directory, err := os.MkdirTemp("", "proxy") // the name of a test may exceed the limit on a socket's path
	require.NoError(c.t, err)
	p := &Proxy{SocketPath: filepath.Join(directory, "socket"), LogFile: filepath.Join(directory, "log"), cluster: c}
	if p.Server = "unix:" + p.SocketPath; token != "" {
		p.TokenFile = filepath.Join(directory, "token")
		require.NoError(c.t, os.WriteFile(p.TokenFile, []byte(token), 0o600))
	}
	c.t.Cleanup(func() {
		p.Kill()
		log, _ := os.ReadFile(p.LogFile)
		_ = os.RemoveAll(directory)
		require.NotRegexp(c.t, `(?m)^(panic: |fatal error: |WARNING: DATA RACE)|a route panicked`, string(log))
	})
	p.Start()
	return p
}

// Start returns once the proxy is ready, which needs a gateway.
func (p *Proxy) Start() {
	t, arguments := p.cluster.t, []string{"proxy", "--listen", p.Server}
	t.Helper()
	if p.TokenFile != "" {
		arguments = append(arguments, "--token-file", p.TokenFile)
	}
	log, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	p.command = NewCommandContext(context.Background(), t, Invocation{Arguments: arguments, Environment: p.cluster.GetEnvironment()})
	p.command.Stderr = log
	output, err := p.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, p.command.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	cause, _ := os.ReadFile(p.LogFile)
	require.Equal(t, "ready "+p.Server+"\n", line, "%s", cause)
}

// Kill ends the process with SIGKILL and waits for it.
func (p *Proxy) Kill() {
	if p.command != nil && p.command.Process != nil && p.command.ProcessState == nil {
		_ = p.command.Process.Kill()
		_ = p.command.Wait()
	}
}

// Stop ends the process gracefully, and requires the exit code 0.
func (p *Proxy) Stop() {
	require.NoError(p.cluster.t, p.command.Process.Signal(syscall.SIGTERM))
	require.NoError(p.cluster.t, p.command.Wait())
}

// Pause stops the process, which keeps its connections.
func (p *Proxy) Pause() { require.NoError(p.cluster.t, p.command.Process.Signal(syscall.SIGSTOP)) }

// Resume continues a paused process.
func (p *Proxy) Resume() { require.NoError(p.cluster.t, p.command.Process.Signal(syscall.SIGCONT)) }

// GetEnvironment returns the variables of a client, which has neither a token nor a certificate.
func (p *Proxy) GetEnvironment() []string {
	return []string{"CUTLOG_SERVER=" + p.Server, "CUTLOG_CACHE_DIR=" + filepath.Join(filepath.Dir(p.SocketPath), "cache")}
}

// NewTransport returns a transport that sends a request for any http:// URL to the proxy.
func (p *Proxy) NewTransport() *http.Transport {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", p.SocketPath)
	}}
	p.cluster.t.Cleanup(transport.CloseIdleConnections)
	return transport
}
