// Package tcpstats counts the connections and packets of this process. The kernel's own
// totals cover a whole network namespace, so they cannot tell the nodes of one machine apart.
package tcpstats

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

var (
	connectionCount, packetCount atomic.Uint64
	// openConnections has each open *countedConnection as a key.
	openConnections sync.Map
)

// countedConnection adds its packets to packetCount before it closes.
type countedConnection struct {
	*net.TCPConn
	mutex              sync.Mutex
	countedPacketCount uint32
}

func countConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	counted := &countedConnection{TCPConn: connection.(*net.TCPConn)}
	connectionCount.Add(1)
	openConnections.Store(counted, nil)
	return counted, nil
}

func (c *countedConnection) countNewPackets() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count, isKnown := readPacketCount(c.TCPConn); isKnown {
		packetCount.Add(uint64(count - c.countedPacketCount)) // the kernel's counters wrap around
		c.countedPacketCount = count
	}
}

// Close implements net.Conn.
func (c *countedConnection) Close() error {
	c.countNewPackets()
	openConnections.Delete(c)
	return c.TCPConn.Close()
}

// Dialer counts the TCP connections that it dials.
type Dialer net.Dialer

// DialContext is net.Dialer.DialContext for a TCP network.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return countConnection((*net.Dialer)(d).DialContext(ctx, network, address))
}

// Listener counts the connections that a TCP listener accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) { return countConnection(l.Listener.Accept()) }

// GetSocket returns the socket below a connection of a Dialer or a Listener. The caller must still close connection itself.
func GetSocket(connection net.Conn) *net.TCPConn { return connection.(*countedConnection).TCPConn }

// GetConnectionCount returns the number of connections dialed or accepted so far.
func GetConnectionCount() uint64 { return connectionCount.Load() }

// CountPackets returns the number of TCP segments sent and received so far, without those that
// follow a Close. It makes one system call for each open connection. It returns 0 except on Linux.
func CountPackets() uint64 {
	for connection := range openConnections.Range {
		connection.(*countedConnection).countNewPackets()
	}
	return packetCount.Load()
}
