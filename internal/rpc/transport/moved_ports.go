package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// While hosts restart in turn with an edited cluster file, they disagree about a node's port. So a node names its own in each handshake.

const sourceAddressHeader = "Cutlog-Source-Address"

// NewNodeDialer returns the dialer of node self, which shares the ports that it learns with d.
func (d *Dialer) NewNodeDialer(self cluster.NodeID) *Dialer {
	dialer := NewDialer(d.Views, self, d.tlsConfig)
	dialer.announcedAddresses = d.announcedAddresses
	return dialer
}

// recordAnnouncedAddress ignores an address on another host, which may be a machine that was replaced.
func (d *Dialer) recordAnnouncedAddress(source cluster.NodeID, announced string) {
	announcedHost, _, err := net.SplitHostPort(announced)
	if err != nil || d.self == 0 {
		return
	}
	node, _ := d.Views.Get().FindNode(source)
	if host, _, _ := net.SplitHostPort(node.Address); host == announcedHost {
		d.announcedAddresses.Store(node.Address, announced)
	}
}

// dialAddress tries the port that the node at address has announced, if nothing listens at address.
func (d *Dialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	connection, err := tcpDialer.DialContext(ctx, "tcp", address)
	if announced, found := d.announcedAddresses.Load(address); found && announced != address && errors.Is(err, syscall.ECONNREFUSED) {
		return tcpDialer.DialContext(ctx, "tcp", announced.(string))
	}
	return connection, err
}
