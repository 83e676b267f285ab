package cli

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	deliveryTimeout = 15 * time.Second
	// stoppedNodeTimeout is for a node of --assume-stopped, which still gets the revocation in case it runs.
	stoppedNodeTimeout = 2 * time.Second
)

// delivery is the result of sending a revocation to one node.
type delivery struct {
	target           cluster.Node
	isAssumedStopped bool
	// receipt is nil unless target itself has responded. No failure says anything about a node (journal/revocation-confirmations.md).
	receipt *node.RevocationReceipt
}

// deliverRevocation sends a committed revocation to each target, because the leader may not reach a node that clients do.
// A node that is starting or stopped may meanwhile confirm its view with one that had yet to get the
// revocation. So such nodes get it again, until a round finds no further node that runs.
func deliverRevocation(pending []delivery, sendRound func([]delivery)) (final []delivery) {
	for isFirstRound := true; len(pending) > 0; isFirstRound = false {
		sendRound(pending)
		var repeated []delivery
		for _, sent := range pending {
			if sent.receipt == nil && sent.isAssumedStopped || sent.receipt != nil && sent.receipt.IsStarting {
				repeated = append(repeated, sent)
			} else {
				final = append(final, sent)
			}
		}
		if !isFirstRound && len(repeated) == len(pending) {
			return append(final, repeated...)
		}
		pending = repeated
	}
	return final
}

// revocationSender sends the revocation of one token.
type revocationSender struct {
	ctx     context.Context
	dialer  *transport.Dialer
	tokenID string
	// knownAddresses is the union of the receipts' KnownAddresses.
	knownAddresses map[cluster.NodeID][]string
}

// sendRound replaces the receipt of each delivery.
func (s *revocationSender) sendRound(deliveries []delivery) {
	for index := range deliveries {
		deliveries[index].receipt = nil
	}
	// The gateway reaches what this client cannot. A token that revokes itself loses its first connection before the response.
	s.collectReceipts(deliveries, func(target cluster.Node) []string {
		return []string{target.Address, transport.ViaGateway, target.Address}
	})
	// During a port move, only some nodes know where one listens.
	s.collectReceipts(deliveries, func(target cluster.Node) []string {
		return slices.DeleteFunc(slices.Clone(s.knownAddresses[target.ID]), func(address string) bool {
			return address == target.Address || !transport.HaveSameHost(address, target.Address)
		})
	})
}

// collectReceipts tries the addresses of each delivery that has no receipt, in order.
func (s *revocationSender) collectReceipts(deliveries []delivery, listAddresses func(cluster.Node) []string) {
	var requests sync.WaitGroup
	for index := range deliveries {
		requests.Go(func() {
			sent, timeout := &deliveries[index], deliveryTimeout
			if sent.isAssumedStopped {
				timeout = stoppedNodeTimeout
			}
			ctx, cancel := context.WithTimeout(s.ctx, timeout)
			defer cancel()
			for _, address := range listAddresses(sent.target) {
				if sent.receipt == nil {
					sent.receipt = s.requestReceipt(ctx, sent.target.ID, address)
				}
			}
		})
	}
	requests.Wait()
	for _, sent := range deliveries {
		if sent.receipt == nil {
			continue
		}
		for id, addresses := range sent.receipt.KnownAddresses {
			s.knownAddresses[id] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.knownAddresses[id], addresses))))
		}
	}
}

// requestReceipt returns nil unless the node target responds at address.
func (s *revocationSender) requestReceipt(ctx context.Context, target cluster.NodeID, address string) *node.RevocationReceipt {
	request := transport.Request{Method: http.MethodPut, Path: node.RevocationPath + s.tokenID}
	response, err := s.dialer.SendToAddress(ctx, target, address, request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var receipt node.RevocationReceipt
	if json.NewDecoder(response.Body).Decode(&receipt) != nil || receipt.Node != target {
		return nil
	}
	return &receipt
}
