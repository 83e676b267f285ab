package reconcile

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// A token that was signed offline outlives a history, and so must its revocation. Each host records the revocations that
// it has seen beside its credentials, and its nodes report those that the view lacks, as after a bootstrap or a restore.

// RevocationList has the sorted token IDs that some host records as revoked, and that the view may lack. It outlives a term.
type RevocationList struct {
	*controller.Environment
	tokenIDs []string
}

// NewRevocationList takes the token IDs that this host records.
func NewRevocationList(env *controller.Environment, tokenIDs []string) *RevocationList {
	return &RevocationList{env, tokenIDs}
}

// AddTokenIDs takes those that a heartbeat reports.
func (l *RevocationList) AddTokenIDs(tokenIDs []string) {
	if len(tokenIDs) > 0 {
		l.tokenIDs = controller.MergeSorted(l.tokenIDs, tokenIDs)
	}
}

// ListMissingRevocations returns the recorded token IDs that the view lacks and has room for.
func (l *RevocationList) ListMissingRevocations() []string {
	if len(l.tokenIDs) == 0 {
		return nil
	}
	l.tokenIDs = l.State.View.ListUnrevokedTokens(l.tokenIDs)
	capacity := max(protocol.MaxRevokedTokenCount-len(l.State.View.RevokedTokens), 0)
	return l.tokenIDs[:min(len(l.tokenIDs), capacity)]
}

// ProposeRevocations adds the missing revocations to the view.
func (c *Controller) ProposeRevocations() (isProposed bool) {
	if missing := c.revocations.ListMissingRevocations(); len(missing) > 0 {
		view := c.State.CloneNextView()
		view.RevokedTokens = slices.Concat(view.RevokedTokens, missing)
		return c.Proposer.proposeStep(view)
	}
	return false
}
