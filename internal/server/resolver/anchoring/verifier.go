// Package anchoring compares a resolver's history with the committed cluster.Anchor. It has no I/O of its own.
package anchoring

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// ErrMismatch is wrapped by the error of Verify for a history that has another hash than the anchor.
var ErrMismatch = errors.New("its history differs from the published one")

// History is what a Verifier reads of a resolver's history.
type History interface {
	// GetRange returns the position of the checkpoint from which the history continues, or 0, and its last position.
	GetRange() (base, last uint64)
	// ReadHead takes a position in that range.
	ReadHead(position uint64) (change.Head, error)
}

// Verifier is safe for concurrent use.
type Verifier struct {
	History History
	// cached is the history's own hash at the position of the last anchor that Verify has compared.
	cached atomic.Pointer[cluster.Anchor]
}

// Verify returns nil if the resolver may serve its history. A checkpoint at a later position supersedes the anchor.
func (v *Verifier) Verify(committed cluster.Anchor) error {
	if committed.Position == 0 {
		return nil
	}
	own := v.cached.Load()
	if own == nil || own.Position != committed.Position {
		base, last := v.History.GetRange()
		if base >= committed.Position {
			return nil
		}
		if last < committed.Position {
			return fmt.Errorf("it serves nothing until it has verified its history hash at position %d", committed.Position)
		}
		read, err := v.readAnchor(committed.Position)
		if err != nil {
			return err
		}
		own = &read
		v.cached.Store(own)
	}
	if *own != committed {
		return fmt.Errorf("%w at or before position %d, so it serves nothing; start a resolver that has the published history, "+
			`or see "Split records" in docs/operations.md, and keep this one with `+"`cutlog cluster accept-rebuild %s`",
			ErrMismatch, committed.Position, own.HistoryHash)
	}
	return nil
}

// BuildReport returns cluster.Health.Anchor for a history whose last known change without a running hash is at unhashedPosition.
func (v *Verifier) BuildReport(committed cluster.Anchor, unhashedPosition uint64) (cluster.Anchor, error) {
	refusal := v.Verify(committed)
	if errors.Is(refusal, ErrMismatch) {
		return v.readAnchor(committed.Position)
	}
	base, _ := v.History.GetRange()
	if unhashedPosition <= max(committed.Position, base) {
		return cluster.Anchor{}, nil
	}
	if refusal != nil {
		return cluster.Anchor{}, refusal
	}
	return v.readAnchor(unhashedPosition)
}

func (v *Verifier) readAnchor(position uint64) (cluster.Anchor, error) {
	head, err := v.History.ReadHead(position)
	return cluster.Anchor{Position: head.Position, HistoryHash: head.HistoryHash}, err
}
