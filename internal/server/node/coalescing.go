package node

import (
	"net"
	"net/http"

	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// CoalesceWrites sends the TLS records of write in one system call.
func (c *limitedConnection) CoalesceWrites(write func() error) error {
	return c.coalescer.Coalesce(c.accepted, write)
}

// ProxyListener accepts the connections of a local proxy from a Unix listener.
type ProxyListener struct{ net.Listener }

// Accept implements net.Listener.
func (l ProxyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &proxyConnection{UnixConnection: tcpstats.UnixConnection{UnixConn: accepted.(*net.UnixConn)}}, nil
}

type proxyConnectionKey struct{}

// proxyConnection can join the header of a response with its body. net/http would send the first 4 KiB alone, and wake the client twice.
type proxyConnection struct {
	tcpstats.UnixConnection
	coalescer transport.WriteCoalescer
}

func (c *proxyConnection) Write(data []byte) (int, error) {
	return c.coalescer.WriteOrCollect(&c.UnixConnection, data)
}

// CoalesceWrites sends the output of write, which is about 64 KiB of the response to request, in one system call.
func CoalesceWrites(request *http.Request, write func() error) error {
	if local, isProxy := request.Context().Value(proxyConnectionKey{}).(*proxyConnection); isProxy {
		return local.coalescer.Coalesce(&local.UnixConnection, write)
	}
	if request.TLS == nil || request.ProtoMajor != 1 {
		return write()
	}
	return getConnection(request).CoalesceWrites(write)
}
