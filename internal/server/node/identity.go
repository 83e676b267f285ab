package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	discoveryTimeout = 30 * time.Second
	// A node that was just added may be missing from the first views that it fetches.
	maxDiscoveryResponses = 10
)

// establishIdentity sets p.Self, and refuses another node's data directory.
func (p *process) establishIdentity(ctx context.Context) error {
	saved, err := loadState(p.DataDirectory)
	if errors.Is(err, errDamagedState) {
		p.Logger.Warn("replacing a damaged state file", "error", err)
	} else if err != nil {
		return err
	}
	if saved != nil {
		claimant := owner{saved.Node, p.Views.Get().ClusterID} // the node's own ID is not known yet
		if err := claimant.checkMatch(p.DataDirectory, owner{saved.Node, saved.View.ClusterID}); err != nil {
			return err
		}
		if !p.isRemovalSuperseded(ctx, saved) {
			p.Views.Update(&saved.View)
		} else if _, isListed := p.Views.Get().FindNodeByName(p.options.Name); !isListed {
			return errors.New(p.describeSupersededHistory()) // a listed node runs, and says the same on /readyz
		}
	}
	if p.Self, err = p.findSelf(ctx); err != nil {
		return err
	}
	if err := cluster.CheckClusterVersion(p.Views.Get().ClusterVersion); err != nil {
		return err
	}
	if saved != nil {
		if former, _ := p.Views.Get().FindNode(saved.Node); former.Name == p.Self.Name {
			p.Self = former // a rejoin was interrupted
		}
	}
	switch {
	case saved != nil && saved.Node != p.Self.ID:
		return fmt.Errorf("data directory %s belongs to node ID %d, but %s has ID %d", p.DataDirectory, saved.Node, p.Self.Name, p.Self.ID)
	case p.Self.Removed:
		return p.rejoinCluster(ctx)
	}
	if err := p.storeEmptyOrigin(); err != nil {
		return err
	}
	if err = ClaimDirectory(p.FS, p.DataDirectory, p.Views.Get().ClusterID, p.Self.ID); err != nil {
		return err
	}
	if saved != nil {
		if err := p.restoreFormerAddresses(&saved.View); err != nil {
			p.Logger.Warn("cannot keep the former addresses of moved nodes", "error", err)
		}
		return nil
	}
	if err := p.saveState(p.Views.Get()); !disk.IsFullError(err) {
		return err
	}
	return nil // watchViews saves it when there is space
}

// findSelf asks the cluster if neither the cluster file nor the saved view has the node.
func (p *process) findSelf(ctx context.Context) (cluster.Node, error) {
	name := p.options.Name
	if self, found := p.Views.Get().FindNodeByName(name); found && !p.hasUnlistedOwner() {
		return self, nil
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	for delays, responseCount := retry.NewNetworkBackoff(), 0; ; {
		poll := p.ClientDialer.PollViews(ctx)
		if !poll.IsConfirmed {
			p.pollMembersKnownToSiblings(ctx)
		}
		// If the owner stays unlisted, ClaimDirectory refuses the directory.
		self, found := p.Views.Get().FindNodeByName(name)
		if found && (!p.hasUnlistedOwner() || responseCount == maxDiscoveryResponses-1 || ctx.Err() != nil) {
			return self, nil
		}
		if p.Views.Get().Version > 0 && len(poll.Responders) > 0 {
			responseCount++
		}
		switch {
		case responseCount == maxDiscoveryResponses:
			return cluster.Node{}, fmt.Errorf("node %q is neither in the cluster file nor a member; add it with `cutlog node add`", name)
		case ctx.Err() != nil:
			return cluster.Node{}, fmt.Errorf("node %q is not in the cluster file, and the cluster did not respond; "+
				"if every node in the file was replaced, give one of them a current member's address: %w", name, cmp.Or(poll.Err, ctx.Err()))
		}
		time.Sleep(delays.NextBackOff())
	}
}

// pollMembersKnownToSiblings takes addresses from this host's other data directories or its record of the membership, because
// every node of the cluster file may have been replaced. Those may be stale, so they give nothing but addresses.
func (p *process) pollMembersKnownToSiblings(ctx context.Context) {
	views := cluster.NewNodeViewHolder(p.options.ClusterFile)
	RestoreViews(filepath.Dir(filepath.Clean(p.DataDirectory)), views)
	if views.Get().Version > p.Views.Get().Version {
		p.ClientDialer.PollMembers(ctx, views.Get())
	} else if p.options.RecordedMembers != nil {
		p.ClientDialer.PollMembers(ctx, p.options.RecordedMembers)
	}
}

// saveState is not safe for concurrent use.
func (p *process) saveState(view *cluster.View) error {
	if err := p.checkDirectory(); err != nil { // the markers bypass p.FS
		return err
	}
	if err := saveHistoryID(p.FS, p.DataDirectory, view.HistoryID); err != nil {
		return err
	}
	return disk.ReplaceFile(p.FS, filepath.Join(p.DataDirectory, stateFileName), encodeState(&savedState{p.Self.ID, *view}))
}

func (p *process) watchViews(ctx context.Context, stop context.CancelCauseFunc) {
	p.Views.Follow(ctx, func(view *cluster.View) {
		err := cluster.CheckClusterVersion(view.ClusterVersion)
		if err != nil {
			stop(err)
			return
		}
		self, _ := view.FindNode(p.Self.ID)
		// A pending restore may discard the removal. The supervisor then starts the node again.
		if view.Version > 0 && (!self.Removed || !view.IsRestorePending) {
			if err = p.saveState(view); err != nil {
				p.Logger.Warn("cannot save the cluster view", "error", err)
			}
		}
		if directory := p.options.ClusterFileDirectory; directory != "" && view.HistoryID != "" {
			if err := writeHistoryRecord(directory); err != nil {
				p.Logger.Warn("cannot record the history beside the cluster file", "error", err)
			}
		}
		if credentials := p.options.Credentials; credentials != nil {
			if err := auth.RecordRevocations(credentials.Directory, view.RevokedTokens); err != nil {
				p.Logger.Warn("cannot record the revoked tokens with the host's credentials", "error", err)
			}
		}
		if self.Removed {
			stop(ErrRemoved)
		}
		for disk.IsFullError(err) && p.Views.Get() == view {
			if time.Sleep(diskSampleInterval); ctx.Err() != nil {
				return
			}
			err = p.saveState(view)
		}
	})
}
