package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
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
		p.Views.Update(&saved.View)
	}
	var found bool
	p.Self, found = p.Views.Get().FindNodeByName(p.options.Name)
	// A node that was just added may be missing from the first view that is fetched.
	for attempt := 0; !found && attempt < 10; attempt++ {
		time.Sleep(transport.GetBackoff(attempt))
		if err := p.ClientDialer.FetchView(ctx); err != nil {
			return fmt.Errorf("node %q is not in the cluster file, and the cluster did not answer: %w", p.options.Name, err)
		}
		p.Self, found = p.Views.Get().FindNodeByName(p.options.Name)
	}
	switch {
	case !found:
		return fmt.Errorf("node %q is neither in the cluster file nor a member; add it with `cutlog node add`", p.options.Name)
	case saved != nil && saved.Node != p.Self.ID:
		return fmt.Errorf("data directory %s belongs to node ID %d, but %s has ID %d", p.DataDirectory, saved.Node, p.Self.Name, p.Self.ID)
	case p.Self.Removed:
		return ErrRemoved
	}
	if err = ClaimDirectory(p.FS, p.DataDirectory, p.Views.Get().ClusterID, p.Self.ID); err != nil || saved != nil {
		return err
	}
	if err := p.saveState(p.Views.Get()); !disk.IsFullError(err) {
		return err
	}
	return nil // watchViews saves it when there is space
}

func (p *process) saveState(view *cluster.View) error {
	return disk.ReplaceFile(p.FS, filepath.Join(p.DataDirectory, stateFileName), encodeState(&savedState{p.Self.ID, *view}))
}

func (p *process) watchViews(ctx context.Context, stop context.CancelCauseFunc) {
	p.Views.Follow(ctx, func(view *cluster.View) {
		var err error
		if view.Version > 0 {
			if err = p.saveState(view); err != nil {
				p.Logger.Warn("cannot save the cluster view", "error", err)
			}
		}
		if self, _ := view.FindNode(p.Self.ID); self.Removed {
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
