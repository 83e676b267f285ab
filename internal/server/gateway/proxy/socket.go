package proxy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"
)

const socketMode = 0o600

// lockedListener holds the lock that makes its process the only proxy at a path.
type lockedListener struct {
	net.Listener
	lock *os.File
}

// Close removes the socket before it releases the lock.
func (l lockedListener) Close() error { return errors.Join(l.Listener.Close(), l.lock.Close()) }

// listenOnSocket replaces the socket of a proxy that was killed, and no other file. Only this user can connect.
func listenOnSocket(path string) (_ net.Listener, err error) {
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, socketMode)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			lock.Close()
		}
	}()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another proxy listens on %s", path)
	} else if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// A chmod after the bind would let another user connect in between.
	defer syscall.Umask(syscall.Umask(0o777 &^ socketMode))
	listener, err := net.Listen("unix", path)
	if errors.Is(err, syscall.EINVAL) {
		return nil, fmt.Errorf("%w; the path has %d bytes, and a socket's may have about 100", err, len(path))
	}
	return lockedListener{listener, lock}, err
}

func removeStaleSocket(path string) error {
	information, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if information.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists, and is not a socket", path)
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		connection.Close()
		return fmt.Errorf("another program listens on %s", path)
	} else if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}
