package node

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const movedNamePrefix = "node.moved-"

// movedNameFormat names an empty file after a node ID and the address that an earlier cluster file gave that node.
// The state file loses that address at the first start with the edited file, and a host may start again before the node has moved.
const movedNameFormat = movedNamePrefix + "%d-%s"

func (p *process) getMovedPath(id cluster.NodeID, address string) string {
	return filepath.Join(p.DataDirectory, fmt.Sprintf(movedNameFormat, id, url.QueryEscape(address)))
}

// restoreFormerAddresses gives the dialer the addresses at which nodes listen until they restart with the edited cluster file.
// The next write of the state file flushes the directory.
func (p *process) restoreFormerAddresses(saved *cluster.View) error {
	names, err := p.FS.List(p.DataDirectory)
	if p.heartbeats.Witness.GetRecord().isCopied() { // the original cluster may still listen at the addresses in a copy
		for _, name := range names {
			if strings.HasPrefix(name, movedNamePrefix) {
				err = errors.Join(err, p.FS.Remove(filepath.Join(p.DataDirectory, name)))
			}
		}
		return err
	}
	addresses := map[cluster.NodeID][]string{}
	for _, former := range saved.ListMovedNodes(p.options.ClusterFile.Nodes) {
		if former.ID != p.Self.ID && !former.Removed {
			addresses[former.ID] = []string{former.Address}
			err = errors.Join(err, os.WriteFile(p.getMovedPath(former.ID, former.Address), nil, 0o600))
		}
	}
	for _, name := range names {
		var former cluster.Node
		if _, err := fmt.Sscanf(name, movedNameFormat, &former.ID, &former.Address); err != nil {
			continue
		}
		if address, err := url.QueryUnescape(former.Address); err == nil && !slices.Contains(addresses[former.ID], address) {
			addresses[former.ID] = append(addresses[former.ID], address)
		}
	}
	for id, formerAddresses := range addresses {
		member, _ := p.Views.Get().FindNode(id)
		p.ClientDialer.SetFormerAddresses(member, formerAddresses, func() {
			for _, address := range formerAddresses {
				_ = p.FS.Remove(p.getMovedPath(id, address)) // the next start tries again
			}
		})
	}
	return err
}
