package transport

import "io"

// ProgressReader calls OnRead before each read, so that a watchdog can tell a stalled body from a long one.
type ProgressReader struct {
	Reader io.Reader
	OnRead func()
}

// Read implements io.Reader.
func (r ProgressReader) Read(buffer []byte) (int, error) {
	r.OnRead()
	return r.Reader.Read(buffer)
}
