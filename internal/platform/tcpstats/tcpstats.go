// Package tcpstats counts the connections and traffic of this process. The kernel's own
// totals cover a whole network namespace, so they cannot tell the nodes of one machine apart.
package tcpstats

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

var (
	connectionCount, writeCount, packetCount, sentBytes, receivedBytes atomic.Uint64
	// openConnections has each open *countedConnection as a key.
	openConnections sync.Map
	openCount       atomic.Int64
)

// socketCounts are the kernel's counters of one socket.
type socketCounts struct {
	packetCount              uint32
	sentBytes, receivedBytes uint64
}

// countedConnection adds its socketCounts to the totals before it closes.
type countedConnection struct {
	*net.TCPConn
	input, output transferState

	mutex   sync.Mutex
	counted socketCounts
}

func countConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	counted := &countedConnection{TCPConn: connection.(*net.TCPConn)}
	connectionCount.Add(1)
	openCount.Add(1)
	openConnections.Store(counted, nil)
	return counted, nil
}

func (c *countedConnection) countNewTraffic() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if counts, isKnown := readSocketCounts(c.TCPConn); isKnown {
		packetCount.Add(uint64(counts.packetCount - c.counted.packetCount)) // the kernel's counters wrap around
		sentBytes.Add(counts.sentBytes - c.counted.sentBytes)
		receivedBytes.Add(counts.receivedBytes - c.counted.receivedBytes)
		c.counted = counts
	}
}

// Write implements net.Conn.
func (c *countedConnection) Write(data []byte) (int, error) {
	writeCount.Add(1)
	return c.output.writeSocket(c.TCPConn, data)
}

// Read implements net.Conn.
func (c *countedConnection) Read(buffer []byte) (int, error) {
	return c.input.readSocket(c.TCPConn, buffer)
}

// Close implements net.Conn.
func (c *countedConnection) Close() error {
	c.countNewTraffic()
	if _, wasOpen := openConnections.LoadAndDelete(c); wasOpen {
		openCount.Add(-1)
	}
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

// CountOpenConnections returns the number of open connections, dialed or accepted.
func CountOpenConnections() int { return int(openCount.Load()) }

// Totals are counts since the start of the process. Packets and bytes need Linux, and omit what follows a Close.
type Totals struct {
	ConnectionCount, WriteCount uint64
	// PacketCount covers both directions.
	PacketCount, SentBytes, ReceivedBytes uint64
}

// ReadTotals makes one system call for each open connection.
func ReadTotals() Totals {
	for connection := range openConnections.Range {
		connection.(*countedConnection).countNewTraffic()
	}
	return Totals{connectionCount.Load(), writeCount.Load(), packetCount.Load(), sentBytes.Load(), receivedBytes.Load()}
}
