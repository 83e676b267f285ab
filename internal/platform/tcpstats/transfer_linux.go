// The race detector learns from syscall.Read and syscall.Write that a socket orders its two ends.
//go:build !race

package tcpstats

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time for which a call cannot be preempted.
const maxTransferBytes = 256 << 10

func readSocket(connection *net.TCPConn, buffer []byte) (int, error) {
	count, err := transferBytes(connection, syscall.SYS_READ, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func writeSocket(connection *net.TCPConn, data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = transferBytes(connection, syscall.SYS_WRITE, data[total:])
	}
	return total, err
}

// transferBytes does not tell the runtime of its call, which cannot block. Doing so would wake the
// monitor thread for nearly every message of a quiet connection (journal/burst.md).
func transferBytes(connection *net.TCPConn, call uintptr, buffer []byte) (int, error) {
	socket, err := connection.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	var count uintptr
	var errno syscall.Errno
	transfer := func(descriptor uintptr) bool {
		count, _, errno = syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(min(len(buffer), maxTransferBytes)))
		return errno != syscall.EAGAIN
	}
	operation := "read"
	if call == syscall.SYS_READ {
		err = socket.Read(transfer)
	} else {
		operation, err = "write", socket.Write(transfer)
	}
	if err == nil && errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Source: connection.LocalAddr(), Addr: connection.RemoteAddr(), Err: errno}
	}
	if err != nil {
		return 0, err
	}
	return int(count), nil
}
