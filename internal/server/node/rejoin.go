package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// rejoinCluster is for a removed node that serves nothing. If a repair removed it, it gets a new ID, and empties
// its directory, whose data the drain has proved to be elsewhere. It returns ErrRestartRequired then, and otherwise ErrRemoved.
// It waits for as long as the leader refuses, because that data may have become the last copy. Without a leader, it restarts.
func (p *process) rejoinCluster(ctx context.Context) error {
	deadline, lastRefusal := time.Now().Add(discoveryTimeout), ""
	for delays := retry.NewNetworkBackoff(); ; {
		view := p.Views.Get()
		newest, _ := view.FindNodeByName(p.Self.Name)
		switch {
		case view.IsRestorePending || newest.Removed && !view.IsReplaced(newest.ID):
			return ErrRemoved
		case newest.ID != p.Self.ID:
			return p.adoptID(newest, view)
		}
		requestContext, cancel := context.WithDeadline(ctx, deadline)
		err := control.NewClient(p.ClientDialer).RejoinNode(requestContext, p.Self, p.heartbeats.Witness.GetReport())
		if cancel(); errors.Is(err, apierror.InvalidArgument) {
			if deadline = time.Now().Add(discoveryTimeout); lastRefusal != err.Error() {
				lastRefusal = err.Error()
				p.Logger.Warn("the node was replaced; it keeps its data, and waits", "cause", lastRefusal)
			}
		}
		if p.Views.Get() == view && (!retry.Sleep(ctx, delays.NextBackOff()) || time.Now().After(deadline)) {
			if ctx.Err() == nil && errors.Is(err, apierror.Unavailable) {
				// A start also finds moved sequencers, and a restore that has ended the replacement.
				p.Logger.Warn("the node was replaced, and has reached no leader; it keeps its data, and restarts", "cause", err)
				return ErrRestartRequired
			}
			return fmt.Errorf("%s was replaced, and cannot rejoin: %w", p.Self.Name, cmp.Or(err, ctx.Err(), context.DeadlineExceeded))
		}
	}
}

// adoptID replaces the state file last, so that a start after a crash finds the former ID, and repeats the rejoin.
func (p *process) adoptID(successor cluster.Node, view *cluster.View) error {
	entries, err := os.ReadDir(p.DataDirectory)
	if err = errors.Join(err, p.checkDirectory(), p.checkOwnerName(view)); err != nil {
		return err
	}
	p.Logger.Warn("the node was replaced; it deletes its data, and rejoins", "former_id", p.Self.ID, "id", successor.ID)
	for _, isOwnerFile := range []bool{false, true} {
		for _, entry := range entries {
			if name := entry.Name(); isNodeData(name) && strings.HasPrefix(name, ownerNamePrefix) == isOwnerFile {
				err = errors.Join(err, removeNodeData(filepath.Join(p.DataDirectory, name)))
			}
		}
		if err = errors.Join(err, disk.SyncDirectory(vfs.Default, p.DataDirectory)); err != nil {
			return err
		}
	}
	state := encodeState(&savedState{successor.ID, *view})
	if err := disk.ReplaceFile(vfs.Default, filepath.Join(p.DataDirectory, stateFileName), state); err != nil {
		return err
	}
	return ErrRestartRequired
}

// isNodeData selects the stores, their renamed predecessors and the node's markers. An operator's other files stay.
func isNodeData(name string) bool {
	stem, _, _ := strings.Cut(name, ".")
	isStore := stem != "" && (slices.Contains(markedDirectories, stem) || slices.Contains(derivedStores, stem))
	return isStore || strings.HasPrefix(name, "undecodable-") || stem == "node" && name != lockFileName && name != stateFileName
}

// removeNodeData keeps a mount point or a symbolic link, and empties the directory behind it.
func removeNodeData(path string) error {
	if _, err := os.Readlink(path); err != nil {
		return removeDerivedFile(vfs.Default, path)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
	return errors.Join(err, disk.SyncDirectory(vfs.Default, path))
}

// listOwners returns the owners that the directory's markers name.
func (p *process) listOwners() (owners []owner) {
	entries, _ := os.ReadDir(p.DataDirectory) // ClaimDirectory and adoptID report an error
	for _, entry := range entries {
		if recorded, isMarker := parseOwnerName(entry.Name()); isMarker {
			owners = append(owners, recorded)
		}
	}
	return owners
}

// checkOwnerName refuses a directory of another node or cluster, which nothing has checked if it lacks a state file.
func (p *process) checkOwnerName(view *cluster.View) error {
	for _, recorded := range p.listOwners() {
		if node, _ := view.FindNode(recorded.node); node.Name != p.Self.Name || recorded.clusterID != view.ClusterID {
			return owner{p.Self.ID, view.ClusterID}.checkMatch(p.DataDirectory, recorded)
		}
	}
	return nil
}

// hasUnlistedOwner reports whether the directory belongs to a node that the view lacks, as after a rejoin and the loss of the state file.
func (p *process) hasUnlistedOwner() bool {
	return slices.ContainsFunc(p.listOwners(), func(recorded owner) bool {
		_, isListed := p.Views.Get().FindNode(recorded.node)
		return !isListed && recorded.clusterID == p.Views.Get().ClusterID
	})
}
