package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// runMembershipChange is runAdminRequest, and then updates the cluster files if the CA file is in the directory that `cluster init` wrote.
func runMembershipChange(command *cobra.Command, flags *clientFlags, request func(context.Context, *transport.Dialer) error) error {
	config, err := flags.getConfig()
	if err != nil {
		return err
	}
	return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
		if err := request(ctx, dialer); err != nil {
			return err
		}
		directory := filepath.Dir(config.CAFile)
		if _, err := os.Stat(filepath.Join(directory, hostsDirectoryName)); err == nil && config.CAFile != "" {
			warnOfOutdatedFiles(command, directory, updateClusterFiles(command, dialer, directory))
		}
		return nil
	})
}

// warnOfOutdatedFiles takes the result of updateClusterFiles, which must not fail a change that has been committed.
func warnOfOutdatedFiles(command *cobra.Command, directory string, err error) {
	if err != nil {
		command.PrintErrf("cutlog: the cluster files in %s may be outdated: %v\n", directory, err)
	}
}

// updateClusterFiles gives the operator's cluster file, and each host's copy of it, the members and the archive of the leader's view.
func updateClusterFiles(command *cobra.Command, dialer *transport.Dialer, directory string) error {
	ctx, cancel := context.WithTimeout(command.Context(), adminRequestTimeout)
	defer cancel()
	if err := control.NewClient(dialer).FetchView(ctx); err != nil {
		return err
	}
	view := dialer.Views.Get()
	file, err := loadOperatorFile(directory, view)
	if err != nil {
		return err
	}
	followed := file.FollowView(view)
	directories, err := listCredentialDirectories(directory, "")
	if err != nil {
		return err
	}
	isChanged := false
	for _, updated := range directories {
		path, current := filepath.Join(updated, clusterfile.Name), *followed
		current.Archive, current.Nodes = cmp.Or(view.ArchiveURL, current.Archive), slices.Clone(current.Nodes)
		if stored, err := clusterfile.Load(path); err == nil {
			if current.CopyAddresses(stored); reflect.DeepEqual(&current, stored) {
				continue
			}
		}
		if err := current.Save(path); err != nil {
			return err
		}
		isChanged = true
	}
	if isChanged {
		command.PrintErrf("updated the cluster files in %s; update your backup of that directory too\n", directory)
	}
	return nil
}

func loadOperatorFile(directory string, view *cluster.View) (*clusterfile.File, error) {
	file, err := clusterfile.Load(filepath.Join(directory, clusterfile.Name))
	if err == nil && file.ClusterID != view.ClusterID {
		err = fmt.Errorf("%s is of cluster %s, but the servers are of cluster %s", directory, file.ClusterID, view.ClusterID)
	}
	return file, err
}
