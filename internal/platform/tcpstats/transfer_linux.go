// The race detector learns from syscall.Read and syscall.Write that a socket orders its two ends.
//go:build !race

package tcpstats

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time for which a call cannot be preempted.
const maxTransferBytes = 256 << 10

// transferState has the arguments and results of one direction's system call, which would otherwise be allocated for each.
type transferState struct {
	mutex  sync.Mutex
	socket syscall.RawConn
	// attempt is attemptCall.
	attempt func(descriptor uintptr) bool
	call    uintptr
	buffer  []byte
	count   uintptr
	errno   syscall.Errno
}

func (t *transferState) readSocket(connection systemSocket, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count, err := t.transferBytes(connection, syscall.SYS_READ, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (t *transferState) writeSocket(connection systemSocket, data []byte) (total int, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = t.transferBytes(connection, syscall.SYS_WRITE, data[total:])
	}
	return total, err
}

// attemptCall does not tell the runtime of its call, which cannot block. Doing so would wake the
// monitor thread for nearly every message of a quiet connection (journal/burst.md).
func (t *transferState) attemptCall(descriptor uintptr) (isDone bool) {
	t.count, _, t.errno = syscall.RawSyscall(t.call, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
	return t.errno != syscall.EAGAIN
}

func (t *transferState) transferBytes(connection systemSocket, call uintptr, buffer []byte) (_ int, err error) {
	if t.socket == nil {
		t.socket, err = connection.SyscallConn()
		t.attempt = t.attemptCall
	}
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	t.call, t.buffer = call, buffer[:min(len(buffer), maxTransferBytes)]
	operation := "read"
	if call == syscall.SYS_READ {
		err = t.socket.Read(t.attempt)
	} else {
		operation, err = "write", t.socket.Write(t.attempt)
	}
	if t.buffer = nil; err == nil && t.errno != 0 {
		local := connection.LocalAddr()
		err = &net.OpError{Op: operation, Net: local.Network(), Source: local, Addr: connection.RemoteAddr(), Err: t.errno}
	}
	if err != nil {
		return 0, err
	}
	return int(t.count), nil
}
