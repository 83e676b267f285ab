package cluster

import (
	"net"
	"strings"
)

// NormalizeHost returns the same string for all spellings of one DNS name or IP address.
func NormalizeHost(host string) string {
	if strings.Contains(host, ":") {
		return net.ParseIP(host).String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// IsSameHost reports whether a and b, which passed ValidateHost, name one machine.
func IsSameHost(a, b string) bool { return NormalizeHost(a) == NormalizeHost(b) }

// NormalizeAddress is NormalizeHost for the host:port of a node that passed Validate.
func NormalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(NormalizeHost(host), strings.TrimLeft(port, "0"))
}
