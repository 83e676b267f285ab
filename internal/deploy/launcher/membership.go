package launcher

import (
	"cmp"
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

// A new history begins with empty data directories. If the cluster file is outdated, that history would wait for a removed voter,
// or lack the added nodes. So the supervisor records the membership beside the file, and the next bootstrap makes it the cluster file.

// getMembershipPath depends on all of file but its addresses, so a record never overrides a membership that the operator has edited.
func getMembershipPath(clusterFilePath string, file *clusterfile.File) string {
	digest := sha256.New()
	for _, member := range file.Nodes {
		fmt.Fprintln(digest, file.ClusterID, member.ID, member.Name, member.Role, member.Host, member.Shard, member.Spare)
	}
	return filepath.Join(filepath.Dir(clusterFilePath), fmt.Sprintf("membership-%x.toml", digest.Sum(nil)[:8]))
}

// recordMembership keeps no record while file is current.
func recordMembership(clusterFilePath string, file *clusterfile.File, view *cluster.View) error {
	if view.Version == 0 {
		return nil // a supervisor that starts on emptied directories must keep the record for the bootstrap
	}
	followed, path := file.FollowView(view), getMembershipPath(clusterFilePath, file)
	current := *followed
	if current.Archive = cmp.Or(file.Archive, view.ArchiveURL); followed == file && current.Archive == file.Archive {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil // on a read-only file system, os.Remove would fail with EROFS
		}
		return os.Remove(path) // a restore has undone the changes
	}
	return current.Save(path)
}

// LoadMembership returns the membership that is recorded beside file, or else file itself.
func LoadMembership(clusterFilePath string, file *clusterfile.File) (*clusterfile.File, error) {
	recorded, err := clusterfile.Load(getMembershipPath(clusterFilePath, file))
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return nil, err
	}
	recorded.CopyAddresses(file)
	recorded.Archive = cmp.Or(file.Archive, recorded.Archive)
	return recorded, nil
}

// ListRecordedMembers returns further addresses for a host with an empty disk, because every node of file may have been replaced.
// It returns nil if there is no intact record.
func ListRecordedMembers(clusterFilePath string, file *clusterfile.File) *cluster.View {
	if recorded, err := LoadMembership(clusterFilePath, file); err == nil && recorded != file {
		return recorded.GetView()
	}
	return nil
}

// RunOnHost is Run with the membership that is recorded beside b.File, if there is one. isFileReplaced means that it replaced the file.
func (b Bootstrap) RunOnHost(ctx context.Context, clusterFilePath string) (names []string, isFileReplaced bool, err error) {
	original := b.File
	if b.File, err = LoadMembership(clusterFilePath, original); err != nil {
		return nil, false, err
	}
	isOnHost := func(member cluster.Node) bool { return cluster.IsSameHost(member.Host, b.Host) }
	if !slices.ContainsFunc(b.File.GetView().Nodes, isOnHost) {
		return nil, false, fmt.Errorf("%s places no node on host %q; a host that is added later, or was removed, needs no bootstrap",
			clusterFilePath, b.Host)
	}
	if names, err = b.Run(ctx); err != nil || b.File == original {
		return names, false, err
	}
	if err := b.File.Save(clusterFilePath); err != nil {
		return nil, false, err
	}
	return names, true, os.Remove(getMembershipPath(clusterFilePath, original))
}
