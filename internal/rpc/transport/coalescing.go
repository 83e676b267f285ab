package transport

import (
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	maxRecordBytes = 16 << 10
	// maxCoalescedBytes bounds the memory that a write to a slow peer holds.
	maxCoalescedBytes = 128 << 10
)

// WriteCoalescer joins the records of a TLS write. crypto/tls makes a system call, and so at least one packet, for each
// 16 KiB (journal/gateway-cpu.md, journal/campaign-tuning.md). The connection below TLS passes its writes through it.
type WriteCoalescer struct {
	isActive atomic.Bool
	// mutex orders the records of another goroutine, such as an alert.
	mutex   sync.Mutex
	records *[]byte
}

var recordsPool = sync.Pool{New: func() any { return new([]byte) }}

// WriteOrCollect writes data to socket, unless Coalesce is running.
func (c *WriteCoalescer) WriteOrCollect(socket net.Conn, data []byte) (int, error) {
	if c.isActive.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.records != nil {
			*c.records = append(*c.records, data...)
			return len(data), nil
		}
	}
	return socket.Write(data)
}

// Coalesce sends the records of write to socket in one system call. Only one goroutine may call it at a time.
func (c *WriteCoalescer) Coalesce(socket net.Conn, write func() error) error {
	records := recordsPool.Get().(*[]byte)
	defer recordsPool.Put(records)
	c.mutex.Lock()
	c.records, *records = records, (*records)[:0]
	c.isActive.Store(true)
	c.mutex.Unlock()

	err := write()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sendError error
	if len(*records) > 0 {
		_, sendError = socket.Write(*records)
	}
	c.records = nil
	if c.isActive.Store(false); sendError != nil {
		socket.Close() // TLS has not seen the error
	}
	return cmp.Or(err, sendError)
}

// coalescingSocket is a connection below TLS that has a WriteCoalescer.
type coalescingSocket interface {
	CoalesceWrites(write func() error) error
}

// dialedSocket is the coalescingSocket of an outbound stream.
type dialedSocket struct {
	net.Conn
	coalescer WriteCoalescer
}

func (s *dialedSocket) Write(data []byte) (int, error) {
	return s.coalescer.WriteOrCollect(s.Conn, data)
}

func (s *dialedSocket) CoalesceWrites(write func() error) error {
	return s.coalescer.Coalesce(s.Conn, write)
}

func (s *dialedSocket) SyscallConn() (syscall.RawConn, error) {
	return s.Conn.(syscall.Conn).SyscallConn()
}

// Write implements io.Writer.
func (s stream) Write(data []byte) (writtenCount int, _ error) {
	delayAcknowledgements(s.socket)
	socket, canCoalesce := getSocket(s.Conn).(coalescingSocket)
	if _, usesTLS := s.Conn.(*tls.Conn); !usesTLS || !canCoalesce || len(data) <= maxRecordBytes {
		return s.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, maxCoalescedBytes) {
		err := socket.CoalesceWrites(func() error {
			_, err := s.Conn.Write(chunk)
			return err
		})
		if err != nil {
			return writtenCount, err
		}
		writtenCount += len(chunk)
	}
	return writtenCount, nil
}
