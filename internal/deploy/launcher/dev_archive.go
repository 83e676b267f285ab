package launcher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// checkResumedArchive refuses a copy of a cluster whose archive is outside its directory.
// The copy has the original's history ID, so the archive cannot tell them apart.
func checkResumedArchive(view *cluster.View, options DevOptions) error {
	if view.ArchiveURL != "" && options.Archive == clusterfile.NoArchive {
		return errors.New("--archive is none, but the cluster has an archive, which may hold the only copy of its older positions")
	}
	if original := findOriginal(options.DataDirectory, view.ClusterID); original != "" && view.ArchiveURL != "" &&
		view.ArchiveURL != archive.DevURL {
		return fmt.Errorf("%s is a copy of %s, and two clusters cannot share the archive %s; remove one, or clone the cluster with --restore",
			options.DataDirectory, original, view.ArchiveURL)
	}
	return nil
}

// findOriginal returns the directory in which the cluster last ran, if that is another one and still holds the cluster.
func findOriginal(directory, clusterID string) string {
	var processes []NodeProcess
	listing, err := os.ReadFile(filepath.Join(directory, NodesFile))
	if err != nil || json.Unmarshal(listing, &processes) != nil || len(processes) == 0 {
		return ""
	}
	original := filepath.Dir(processes[0].DataDirectory)
	originalInfo, _ := os.Stat(original) // Load reports the same errors
	info, _ := os.Stat(directory)
	file, err := clusterfile.Load(filepath.Join(original, clusterfile.Name))
	if err != nil || file.ClusterID != clusterID || os.SameFile(originalInfo, info) {
		return ""
	}
	return original
}

// setResumedArchive applies options.Archive to a running cluster, or gives it the default if it has no archive.
func (d *DevCluster) setResumedArchive(ctx context.Context, dialer *transport.Dialer, options DevOptions) error {
	ctx, cancel := context.WithTimeout(ctx, waitNoticeInterval)
	defer cancel()
	dialer.PollViews(ctx)
	view, client := dialer.Views.Get(), control.NewClient(dialer)
	switch {
	case options.Archive == clusterfile.NoArchive:
	case options.Archive != "" && options.Archive != view.ArchiveURL:
		return client.SetArchive(ctx, options.Archive)
	case view.ArchiveURL == "" && view.HistoryID != "" && d.File.Archive != clusterfile.NoArchive:
		err := d.renameForeignArchive(ctx, options.DataDirectory, view.HistoryID)
		if err == nil {
			err = client.SetArchive(ctx, archive.DevURL)
		}
		if err != nil {
			d.logger.Warn("the cluster runs without an archive until its next start", "error", err)
		}
	}
	return nil
}

// renameForeignArchive keeps the archive of an earlier bootstrap in the same directory.
func (d *DevCluster) renameForeignArchive(ctx context.Context, directory, historyID string) error {
	store, err := openStore(archive.DevURL, directory)
	if err != nil || !errors.Is(store.CheckHistory(ctx, historyID), archive.ErrForeign) {
		return err
	}
	path := filepath.Join(directory, archive.DevDirectoryName)
	d.logger.Warn("renaming the archive of another history", "new_path", path+"-before-"+historyID)
	return os.Rename(path, path+"-before-"+historyID)
}
