package node

import "net/http"

// CoalesceWrites sends the TLS records of write in one system call.
func (c *limitedConnection) CoalesceWrites(write func() error) error {
	return c.coalescer.Coalesce(c.accepted, write)
}

// CoalesceWrites sends the TLS records of write, which is about 64 KiB of the response to request, in one system call.
func CoalesceWrites(request *http.Request, write func() error) error {
	if request.TLS == nil || request.ProtoMajor != 1 {
		return write()
	}
	return getConnection(request).CoalesceWrites(write)
}
