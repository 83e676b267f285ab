package transport

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// If checkSource refuses a node that gives itself another address, each of the two nodes takes the other for down.
// Either may be the one that gives the status, so both record the cause.

// expectedAddressHeader, in such a refusal, is the address that the receiver has for the source.
const expectedAddressHeader = "Cutlog-Expected-Address"

type addressConflict struct {
	source, receiver                  cluster.NodeID
	announcedAddress, expectedAddress string
	expiryTime                        time.Time
}

// recordInboundResult records refusal, the result of checkSource for upgrade, and reports a conflict in responseHeader.
func (d *Dialer) recordInboundResult(responseHeader http.Header, upgrade *http.Request, source cluster.NodeID, refusal error) {
	member, _ := d.Views.Get().FindNode(source)
	if announced := upgrade.Header.Get(sourceAddressHeader); refusal == nil {
		d.addressConflicts.Delete(source)
	} else if announced != member.Address {
		responseHeader.Set(expectedAddressHeader, member.Address)
		d.addressConflicts.Store(source, addressConflict{source, d.self, announced, member.Address, time.Now().Add(addressConflictTTL)})
	}
}

func (d *Dialer) recordOutboundRefusal(upgrade *http.Request, response *http.Response) {
	target, err := strconv.ParseUint(upgrade.Header.Get(TargetHeader), 10, 32)
	if expected := response.Header.Get(expectedAddressHeader); expected != "" && err == nil {
		receiver, announced := cluster.NodeID(target), upgrade.Header.Get(sourceAddressHeader)
		d.addressConflicts.Store(receiver, addressConflict{d.self, receiver, announced, expected, time.Now().Add(addressConflictTTL)})
	}
}

// DescribeAddressConflict returns "" unless this node and peer have recently refused a stream because they disagree about an address.
func (d *Dialer) DescribeAddressConflict(peer cluster.NodeID) string {
	value, _ := d.addressConflicts.Load(peer)
	conflict, found := value.(addressConflict)
	if !found || time.Now().After(conflict.expiryTime) {
		return ""
	}
	source, _ := d.Views.Get().FindNode(conflict.source)
	receiver, _ := d.Views.Get().FindNode(conflict.receiver)
	return fmt.Sprintf("%s refuses %s, which runs at %.256s, because it expects that node at %.256s; "+
		"unless that process is a rehearsed restore, correct the cluster file that has the wrong address, and restart its host's nodes",
		receiver.Name, source.Name, conflict.announcedAddress, conflict.expectedAddress)
}
