package launcher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// A new history begins with empty data directories. If the cluster file lists a voter or a host that was removed, that history
// would wait for it. So the supervisor records the membership beside the file, and the next bootstrap makes it the cluster file.

// getMembershipPath depends on all of file but its addresses, so a record never overrides a membership that the operator has edited.
func getMembershipPath(clusterFilePath string, file *clusterfile.File) string {
	digest := sha256.New()
	for _, member := range file.Nodes {
		fmt.Fprintln(digest, file.ClusterID, member.ID, member.Name, member.Role, member.Host, member.Shard, member.Spare)
	}
	return filepath.Join(filepath.Dir(clusterFilePath), fmt.Sprintf("membership-%x.toml", digest.Sum(nil)[:8]))
}

// recordMembership keeps no record while view has every voter and host of file.
func recordMembership(clusterFilePath string, file *clusterfile.File, view *cluster.View) error {
	if view.Version == 0 {
		return nil // a supervisor that starts on emptied directories must keep the record for the bootstrap
	}
	current, path := *file, getMembershipPath(clusterFilePath, file)
	current.Nodes = nil
	names, hosts := map[string]bool{}, map[string]bool{}
	for _, member := range view.Nodes {
		if member.Removed || view.IsDraining(member.ID) {
			continue
		}
		names[member.Name], hosts[member.Host] = true, true
		shard, _ := view.FindShardOf(member.ID)
		current.Nodes = append(current.Nodes, clusterfile.Node{
			ID: member.ID, Name: member.Name, Role: member.Role, Address: member.Address, Host: member.Host, Zone: member.Zone,
			Shard: shard.ID, Spare: view.IsReserve(member),
		})
	}
	if !slices.ContainsFunc(file.Nodes, func(member clusterfile.Node) bool {
		return !hosts[member.Host] || member.Role == cluster.Sequencer && !member.Spare && !names[member.Name]
	}) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil // on a read-only file system, os.Remove would fail with EROFS
		}
		return os.Remove(path) // a restore has undone the removals
	}
	return current.Save(path)
}

// RunOnHost is Run with the membership that is recorded beside b.File, if there is one. isFileReplaced means that it replaced the file.
func (b Bootstrap) RunOnHost(ctx context.Context, clusterFilePath string) (names []string, isFileReplaced bool, err error) {
	membershipPath := getMembershipPath(clusterFilePath, b.File)
	recorded, err := clusterfile.Load(membershipPath)
	if err == nil {
		copyAddresses(recorded, b.File.GetView())
		recorded.Archive, b.File = b.File.Archive, recorded
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	isOnHost := func(member cluster.Node) bool { return cluster.IsSameHost(member.Host, b.Host) }
	if !slices.ContainsFunc(b.File.GetView().Nodes, isOnHost) {
		return nil, false, fmt.Errorf("%s places no node on host %q; a host that is added later, or was removed, needs no bootstrap",
			clusterFilePath, b.Host)
	}
	if names, err = b.Run(ctx); err != nil || recorded == nil {
		return names, false, err
	}
	if err := b.File.Save(clusterFilePath); err != nil {
		return nil, false, err
	}
	return names, true, os.Remove(membershipPath)
}

func copyAddresses(destination *clusterfile.File, source *cluster.View) {
	for index, member := range destination.Nodes {
		if listed, found := source.FindNode(member.ID); found && listed.Name == member.Name {
			destination.Nodes[index].Address = listed.Address
		}
	}
}
