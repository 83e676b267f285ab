package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// ownerNameFormat names an empty file after a node ID and a cluster ID. No damage
// to a file's content can reach a name, and a full disk still has room for one.
const (
	ownerNameFormat = ownerNamePrefix + "%d-%s"
	ownerNamePrefix = "node.owner-"
)

// owner identifies the node to which a data directory belongs.
type owner struct {
	node      cluster.NodeID
	clusterID string
}

func parseOwnerName(name string) (recorded owner, isMarker bool) {
	_, err := fmt.Sscanf(name, ownerNameFormat, &recorded.node, &recorded.clusterID)
	recorded.clusterID, _ = url.PathUnescape(recorded.clusterID) // a malformed ID matches no cluster
	return recorded, err == nil
}

func (o owner) checkMatch(directory string, recorded owner) error {
	if recorded.clusterID != o.clusterID {
		return fmt.Errorf("data directory %s belongs to cluster %s, but the cluster file is for %s",
			directory, recorded.clusterID, o.clusterID)
	}
	if recorded.node != o.node {
		return fmt.Errorf("data directory %s belongs to node ID %d, but this node has ID %d", directory, recorded.node, o.node)
	}
	return nil
}

// ClaimDirectory durably marks directory as that of one node. It refuses a directory that may hold another's data.
func ClaimDirectory(files vfs.FS, directory, clusterID string, self cluster.NodeID) error {
	claimant := owner{self, clusterID}
	names, err := files.List(directory)
	if err != nil {
		return err
	}
	ownName := fmt.Sprintf(ownerNameFormat, self, url.PathEscape(clusterID))
	for _, name := range names {
		if recorded, isMarker := parseOwnerName(name); isMarker && name != ownName {
			return claimant.checkMatch(directory, recorded)
		}
	}
	if slices.Contains(names, ownName) {
		return nil
	}
	path := filepath.Join(directory, ownName)
	if isOwn, err := claimant.matchesUnmarkedDirectory(directory, names); err != nil {
		return err
	} else if !isOwn {
		return fmt.Errorf("the %s of data directory %s is damaged or missing, so the data may be another node's; "+
			"empty the directory or, if it is certainly this node's, create the empty file %s", stateFileName, directory, path)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return errors.Join(disk.SyncDirectory(files, directory), disk.SyncDirectory(files, filepath.Dir(filepath.Clean(directory))))
}

// matchesUnmarkedDirectory accepts a directory in which no role has run, and one whose
// state file names o. That file may be damaged in other bytes.
func (o owner) matchesUnmarkedDirectory(directory string, names []string) (bool, error) {
	state, err := os.ReadFile(filepath.Join(directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return !slices.Contains(names, "log") && !slices.Contains(names, "index"), nil
	}
	encodedClusterID := append(binary.AppendUvarint(nil, uint64(len(o.clusterID))), o.clusterID...)
	hasNodeID := len(state) > 0 && bytes.HasPrefix(state[1:], binary.AppendUvarint(nil, uint64(o.node)))
	return hasNodeID && bytes.Contains(state, encodedClusterID), err
}
