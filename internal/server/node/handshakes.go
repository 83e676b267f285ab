package node

import (
	"crypto/tls"
	"runtime"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// limitHandshakes returns a server configuration, for a limitedListener, that computes handshakes on at most half of
// the processors. Thousands of clients that start at once would otherwise delay consensus and saves by seconds.
// A slot is held from a complete ClientHello to the next write, so it never waits for the peer.
func limitHandshakes(config *tls.Config, environment *Environment) *tls.Config {
	slots := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	// Any client may claim to be an operator, so they share one further slot.
	operatorSlots := make(chan struct{}, 1)
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		defer load.Handshakes.ObserveSince(time.Now())
		slots, isOperator := slots, slices.Contains(hello.SupportedProtos, transport.OperatorProtocol)
		if isOperator {
			slots = operatorSlots
		}
		slots <- struct{}{}
		hello.Conn.(*limitedConnection).handshakeSlots.Store(&slots)
		if environment.WaitForHandshakeTurn != nil && !isOperator {
			environment.WaitForHandshakeTurn(hello.Context())
		}
		return config, nil
	}
	return limited
}

func (c *limitedConnection) releaseHandshakeSlot() {
	if slots := c.handshakeSlots.Swap(nil); slots != nil {
		<-*slots
	}
}

// Write implements net.Conn.
func (c *limitedConnection) Write(data []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.coalescer.WriteOrCollect(c.accepted, data)
}
