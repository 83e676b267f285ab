package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// While hosts restart in turn with an edited cluster file, they disagree about a node's port.
// So a node names its own in each handshake and poll.
// If both nodes move, neither dials the right port, so the one that has restarted also tries the port from before the edit.

const sourceAddressHeader = "Cutlog-Source-Address"

// movedPorts holds the addresses of nodes that differ from those in the view.
type movedPorts struct {
	// announcedAddresses maps a node's address in the view to the one that it last gave for itself.
	announcedAddresses sync.Map
	// formerAddresses maps a node's address in the view to its formerAddresses.
	formerAddresses sync.Map
	// connectedAddresses maps the request of each open stream to another port than the view's to that stream's address.
	connectedAddresses sync.Map
	// respondingAddresses maps a node's address in the view to a respondingAddress, if the last request succeeded at another port.
	respondingAddresses sync.Map
}

type respondingAddress struct {
	address    string
	expiryTime time.Time
}

// GetConnectedAddress returns the address at which d has a stream to, or a recent response from, the node that the view lists at address.
// Without either, it returns address.
func (d *Dialer) GetConnectedAddress(address string) string {
	for request, connected := range d.connectedAddresses.Range {
		if request.(*http.Request).URL.Host == address {
			return connected.(string)
		}
	}
	if responding, found := d.respondingAddresses.Load(address); found && time.Now().Before(responding.(respondingAddress).expiryTime) {
		return responding.(respondingAddress).address
	}
	return address
}

// NewNodeDialer returns the dialer of node self, which shares the ports that it learns with d.
func (d *Dialer) NewNodeDialer(self cluster.NodeID) *Dialer {
	tlsConfig := d.tlsConfig
	// An election must not wait for the handshakes of the nodes that wait for its result.
	if node, _ := d.Views.Get().FindNode(self); node.Role == cluster.Sequencer && tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1", OperatorProtocol}
	}
	dialer := NewDialer(d.Views, self, tlsConfig)
	dialer.movedPorts = d.movedPorts
	return dialer
}

// recordAnnouncedAddress ignores an address on another host, which may be a machine that was replaced.
func (d *Dialer) recordAnnouncedAddress(source cluster.NodeID, announced string) {
	if node, _ := d.Views.Get().FindNode(source); d.self != 0 && HaveSameHost(node.Address, announced) {
		d.announcedAddresses.Store(node.Address, announced)
	}
}

// formerAddresses are those that earlier cluster files gave a node. onMoved runs once the node has responded at its current one.
type formerAddresses struct {
	addresses []string
	onMoved   func()
}

// SetFormerAddresses makes d also try addresses for node, until node has responded at its address in the view. It then calls onMoved.
func (d *Dialer) SetFormerAddresses(node cluster.Node, addresses []string, onMoved func()) {
	d.formerAddresses.Store(node.Address, formerAddresses{addresses, onMoved})
}

// listOtherPorts returns the other addresses at which the node with the given address in the view may listen.
// It omits those on another host, which may be a machine that was replaced.
func (d *Dialer) listOtherPorts(address string) (others []string) {
	if announced, found := d.announcedAddresses.Load(address); found {
		others = append(others, announced.(string))
	}
	if former, found := d.formerAddresses.Load(address); found {
		others = append(others, former.(formerAddresses).addresses...)
	}
	return slices.DeleteFunc(slices.Compact(others), func(other string) bool { return other == address || !HaveSameHost(other, address) })
}

// ListKnownAddresses returns address, which the view gives a node, and the other ports at which that node may listen during a port move.
func (d *Dialer) ListKnownAddresses(address string) []string {
	return append([]string{address}, d.listOtherPorts(address)...)
}

// HaveSameHost is false if either address is not of the form HOST:PORT.
func HaveSameHost(address, otherAddress string) bool {
	host, _, err := net.SplitHostPort(address)
	otherHost, _, otherErr := net.SplitHostPort(otherAddress)
	return err == nil && otherErr == nil && host == otherHost
}

// misdirectedError is the refusal of a request by another node than its target.
type misdirectedError struct{ error }

func (e misdirectedError) Unwrap() error { return e.error }

func isWrongPortError(err error) bool {
	_, isMisdirected := errors.AsType[misdirectedError](err)
	return isMisdirected || errors.Is(err, syscall.ECONNREFUSED)
}

// roundTripAnyPort sends request to its URL or, if its target does not listen there, to one of the target's other ports.
func (d *Dialer) roundTripAnyPort(request *http.Request) (*http.Response, error) {
	address := request.URL.Host
	response, err := d.roundTrip(request)
	for _, other := range d.listOtherPorts(address) {
		if !isWrongPortError(err) {
			break
		}
		redirected := request.Clone(request.Context())
		redirected.URL.Host = other
		if redirected.Body, err = request.GetBody(); err != nil {
			break
		}
		if response, err = d.roundTrip(redirected); err == nil {
			d.respondingAddresses.Store(address, respondingAddress{other, time.Now().Add(respondingAddressTTL)})
			return response, nil
		}
	}
	d.respondingAddresses.Delete(address)
	return response, err
}

// dialAnyPort opens a stream at address or, if the target of request does not listen there, at one of its other ports.
func (d *Dialer) dialAnyPort(request *http.Request, address string) (stream, error) {
	upgraded, err := d.dialAddress(request, address)
	if err == nil {
		d.respondingAddresses.Delete(address)
		if former, found := d.formerAddresses.LoadAndDelete(address); found {
			go former.(formerAddresses).onMoved() // it may wait for a disk
		}
	} else if isWrongPortError(err) {
		for _, other := range d.listOtherPorts(address) {
			if upgraded, err := d.dialAddress(request, other); err == nil {
				d.connectedAddresses.Store(request, other)
				context.AfterFunc(request.Context(), func() { d.connectedAddresses.Delete(request) })
				return upgraded, nil
			} else if !isWrongPortError(err) {
				return stream{}, err
			}
		}
	}
	return upgraded, err
}
