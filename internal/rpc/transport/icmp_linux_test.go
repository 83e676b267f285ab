package transport

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestICMPErrorIsDistinguishedFromAReset(t *testing.T) {
	_, err := DialWithICMPCheck(t.Context(), "127.0.0.1:1", time.Minute)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	// Without a firewall, only a datagram to a closed port causes an ICMP error.
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_RECVERR, 1))
	require.False(t, hasQueuedError(descriptor))
	require.NoError(t, unix.Sendto(descriptor, []byte{0}, 0, &unix.SockaddrInet4{Port: 1, Addr: [4]byte{127, 0, 0, 1}}))
	require.Eventually(t, func() bool { return hasQueuedError(descriptor) }, time.Minute, time.Millisecond)
}
