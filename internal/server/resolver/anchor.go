package resolver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver/anchoring"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

var errAnchored = errors.New("an anchor has been committed beyond the resolver's position")

// anchoredHistory implements anchoring.History.
type anchoredHistory struct{ *store.Store }

func (h anchoredHistory) GetRange() (base, last uint64) {
	return h.GetBase().Position, h.GetLastBounds().Through.Position
}

// verifyAnchor returns nil if the instance may serve its history.
func (r *instance) verifyAnchor() error {
	err := r.anchorVerifier.Verify(r.environment.Views.Get().Anchor)
	r.stopIfDamaged(err)
	return err
}

// publishAnchoredChanges takes the headers through anchorPosition from any replica, because verifyAnchor withholds the result.
func (r *instance) publishAnchoredChanges(changes []ordering.Change, anchorPosition uint64) {
	if anchorPosition != r.startAnchorPosition {
		r.stop(errAnchored) // that ends the streams which began before the anchor
		return
	}
	count := min(uint64(len(changes)), anchorPosition+1-changes[0].Position)
	r.verifier.waitReason.Store(nil)
	r.publishChanges(changes[:count])
	if count < uint64(len(changes)) {
		r.restartMachine()
	} else {
		r.stepMachine(func(time.Duration) { r.hasUnverifiedChanges = false })
	}
}

// findLastUnhashed returns the last position of source without a running hash, or 0.
func findLastUnhashed(source *block.Block) uint64 {
	for index := len(source.Records) - 1; index >= 0; index-- {
		if source.Records[index].RecordHash == 0 {
			return source.GetPosition(index)
		}
	}
	return 0
}

// scanForUnhashed returns the last stored position without a running hash, or 0.
func (r *instance) scanForUnhashed() (uint64, error) {
	request := protocol.ReadBlocks{From: r.store.GetBase().Position + 1, To: r.store.GetLastBounds().Through.Position, NewestFirst: true}
	for !request.IsEmpty() && r.lifetime.Err() == nil {
		blocks, err := r.store.ReadBlocks(&request, blockPageBytes)
		if err != nil {
			return 0, err
		}
		for _, encoded := range blocks {
			decoded, err := block.Decode(encoded.Data)
			if err != nil {
				return 0, fmt.Errorf("%w: %w", store.ErrDamaged, err)
			}
			if position := findLastUnhashed(decoded); position != 0 {
				return position, nil
			}
			request.To = decoded.After.Position
		}
	}
	return 0, nil
}

// reportAnchor keeps anchorReport current. The stored history is scanned only until the upgrade has committed an anchor.
func (r *instance) reportAnchor() {
	var storedPosition uint64
	isScanned := false
	node.RunPeriodically(r.lifetime, node.HeartbeatInterval, func() {
		view := r.environment.Views.Get()
		if !r.getStatus().HasCaughtUp {
			return
		}
		if !isScanned && view.BootstrapVersion == 0 && view.Anchor.Position == 0 {
			position, err := r.scanForUnhashed()
			r.stopIfDamaged(err)
			storedPosition, isScanned = position, err == nil
		}
		report, err := r.anchorVerifier.BuildReport(view.Anchor, max(storedPosition, r.lastUnhashedPosition.Load()))
		r.stopIfDamaged(err)
		if err == nil {
			r.anchorReport.Store(&report)
		}
	})
}

// discardRefusedHistory starts a rebuild if the history contradicts the anchor, and one of peers has the published one.
func (r *instance) discardRefusedHistory(peers []peer) {
	if !errors.Is(r.verifyAnchor(), anchoring.ErrMismatch) {
		return
	}
	anchor := r.environment.Views.Get().Anchor
	hasAnchorHash := func(other peer) bool { return other.state.HistoryHash == anchor.HistoryHash }
	if slices.ContainsFunc(r.queryPeers(peers, anchor.Position), hasAnchorHash) {
		r.stop(fmt.Errorf("%w: it contradicts the anchor at position %d", store.ErrDamaged, anchor.Position))
	}
}
