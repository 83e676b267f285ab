package node

import (
	"cmp"
	"net/http"
	"sync"
	"sync/atomic"
)

// writeCoalescer collects the records of one TLS write. crypto/tls makes a system call for each 16 KiB (journal/gateway-cpu.md).
type writeCoalescer struct {
	isActive atomic.Bool
	// mutex orders the records of another goroutine, such as an alert.
	mutex   sync.Mutex
	records *[]byte
}

var recordsPool = sync.Pool{New: func() any { return new(make([]byte, 0, 72<<10)) }}

func (c *limitedConnection) writeOrCoalesce(data []byte) (int, error) {
	if c.coalescer.isActive.Load() {
		c.coalescer.mutex.Lock()
		defer c.coalescer.mutex.Unlock()
		if records := c.coalescer.records; records != nil {
			*records = append(*records, data...)
			return len(data), nil
		}
	}
	return c.TCPConn.Write(data)
}

// CoalesceWrites sends the TLS records of write, which is about 64 KiB of the response to request, in one system call.
func CoalesceWrites(request *http.Request, write func() error) error {
	if request.TLS == nil || request.ProtoMajor != 1 {
		return write()
	}
	connection := getConnection(request)
	coalescer, records := &connection.coalescer, recordsPool.Get().(*[]byte)
	defer recordsPool.Put(records)
	coalescer.mutex.Lock()
	coalescer.records, *records = records, (*records)[:0]
	coalescer.isActive.Store(true)
	coalescer.mutex.Unlock()

	err := write()

	coalescer.mutex.Lock()
	defer coalescer.mutex.Unlock()
	var sendError error
	if len(*records) > 0 {
		_, sendError = connection.TCPConn.Write(*records)
	}
	coalescer.records = nil
	if coalescer.isActive.Store(false); sendError != nil {
		connection.Close() // TLS and HTTP have not seen the error
	}
	return cmp.Or(err, sendError)
}
