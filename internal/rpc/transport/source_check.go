package transport

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// A backup that is started elsewhere has the original's credentials, node IDs and history ID, and dials the members that its
// cluster file does not list. Its address does not identify it, because hosts may know one node by different addresses.
// So the receiver asks which process responds at the address that it has for the node.

const (
	// BootHeader carries Dialer.Boot in a node's handshake, and in its response to another node's request for HealthPath.
	BootHeader = "Cutlog-Boot"
	// sourceCopyHeader is present if Dialer.IsUnconfirmedCopy returns true.
	sourceCopyHeader = "Cutlog-Source-Copy"
	// HealthPath is the route at which every running node responds.
	HealthPath = "/healthz"
)

func (d *Dialer) setSourceHeaders(header http.Header) {
	if d.self == 0 {
		return
	}
	self, _ := d.Views.Get().FindNode(d.self)
	header.Set(sourceHeader, strconv.FormatUint(uint64(d.self), 10))
	header.Set(sourceAddressHeader, self.Address)
	header.Set(BootHeader, d.Boot)
	if d.IsUnconfirmedCopy != nil && d.IsUnconfirmedCopy() {
		header.Set(sourceCopyHeader, "true")
	}
}

// RecordSourceAddress records the port that a node announces in request, which must have a node's rights.
func (d *Dialer) RecordSourceAddress(request *http.Request) {
	source, err := strconv.ParseUint(request.Header.Get(sourceHeader), 10, 32)
	// A copy on another port, before or after its restore, would otherwise stand in for an original that is down.
	isCopy := request.Header.Get(sourceCopyHeader) != ""
	sourceHistoryID, ownHistoryID := request.Header.Get(HistoryHeader), d.Views.Get().HistoryID
	if err == nil && !isCopy && (sourceHistoryID == ownHistoryID || sourceHistoryID == "" || ownHistoryID == "") {
		d.recordAnnouncedAddress(cluster.NodeID(source), request.Header.Get(sourceAddressHeader))
	}
}

// checkSource refuses a stream from another process than the one that this node reaches as source.
func (d *Dialer) checkSource(upgrade *http.Request, source cluster.NodeID) error {
	announced, boot := upgrade.Header.Get(sourceAddressHeader), upgrade.Header.Get(BootHeader)
	isCopy := upgrade.Header.Get(sourceCopyHeader) != ""
	d.RecordSourceAddress(upgrade)
	member, isKnown := d.Views.Get().FindNode(source)
	hasOtherAddress := announced != member.Address
	if verifiedBoot, _ := d.verifiedBoots.Load(source); !isKnown || !hasOtherAddress && !isCopy || verifiedBoot == boot {
		return nil
	}
	// The messages of the other roles are useful in one direction too, and none of them changes the Raft log.
	needsResponse, timeout := hasOtherAddress && (isCopy || member.Role == cluster.Sequencer), connectTimeout
	if needsResponse {
		timeout = handshakeTimeout // a slow node must not be refused
	}
	switch respondingBoot, err := d.fetchBoot(upgrade.Context(), source, timeout); {
	case err == nil && respondingBoot == boot:
		d.verifiedBoots.Store(source, boot)
	case err == nil:
		return apierror.New(apierror.Unavailable, "the stream is from %s at %.256q, but another process runs as that node at %s",
			member.Name, announced, member.Address)
	case needsResponse:
		return apierror.New(apierror.Unavailable, "the stream is from %s at %.256q, but that node does not respond at %s: %v",
			member.Name, announced, member.Address, err)
	}
	return nil
}

func (d *Dialer) fetchBoot(ctx context.Context, node cluster.NodeID, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	probe := Request{Method: http.MethodHead, Path: HealthPath, Header: http.Header{"Connection": {"close"}}}
	request, err := d.newNodeRequest(ctx, node, probe)
	if err != nil {
		return "", err
	}
	request.Header.Del(HistoryHeader) // only one of the two nodes may have a history ID
	response, err := d.roundTripAnyPort(request)
	if err != nil {
		return "", err
	}
	return response.Header.Get(BootHeader), response.Body.Close()
}
