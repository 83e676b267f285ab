package launcher

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// editStoppedNodes calls edit with the nodes' directories in dataDirectory, while it holds their locks.
func editStoppedNodes(dataDirectory string, edit func([]*node.StoppedDirectory) error) error {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	// With `serve --node`, dataDirectory is the node's own. Otherwise its lock is that of `serve` or `dev`.
	paths := []string{dataDirectory}
	for _, entry := range entries {
		path := filepath.Join(dataDirectory, entry.Name())
		if info, err := os.Stat(path); err == nil && info.IsDir() && node.IsNodeDirectory(path) {
			paths = append(paths, path)
		}
	}
	var directories []*node.StoppedDirectory
	for _, path := range paths {
		lock, err := node.LockDirectory(path)
		if err != nil {
			return fmt.Errorf("stop every node first: %w", err)
		}
		defer lock.Close()
		if !node.IsNodeDirectory(path) {
			continue
		}
		inspected, err := node.InspectDirectory(path)
		if err != nil {
			return err
		}
		directories = append(directories, inspected)
	}
	if len(directories) == 0 {
		return fmt.Errorf("%s holds no node's data; a host without a copy needs no command", dataDirectory)
	}
	return edit(directories)
}

// ConfirmMove declares that the copies in dataDirectory have the last state of their nodes, and returns their number.
func ConfirmMove(dataDirectory string) (copyCount int, err error) {
	err = editStoppedNodes(dataDirectory, func(directories []*node.StoppedDirectory) error {
		for _, directory := range directories {
			if !directory.IsCopy() {
				continue
			}
			if err := directory.ConfirmMove(); err != nil {
				return err
			}
			copyCount++
		}
		return nil
	})
	return copyCount, err
}

// RestoreCopies moves the nodes in dataDirectory to the restored history historyID, which it draws if that is empty, and returns.
// It can be repeated after an interruption.
func RestoreCopies(ctx context.Context, dataDirectory, historyID string) (string, error) {
	err := editStoppedNodes(dataDirectory, func(directories []*node.StoppedDirectory) error {
		members := slices.DeleteFunc(slices.Clone(directories), func(directory *node.StoppedDirectory) bool {
			return slices.ContainsFunc(directories, directory.IsRemovedIn)
		})
		drawnID := findDrawnHistoryID(members)
		if historyID == "" {
			if len(members) == 0 {
				return fmt.Errorf("%s holds only removed nodes; run the command first on a host with a sequencer", dataDirectory)
			}
			var err error
			if historyID, err = drawCheckedHistoryID(members); err != nil {
				return err
			}
			drawnID = historyID
		}
		directories = slices.DeleteFunc(directories, func(directory *node.StoppedDirectory) bool { return directory.HasJoined(historyID) })
		if len(directories) == 0 {
			return fmt.Errorf("the nodes in %s have run in history %s already; without --history, the command begins another",
				dataDirectory, historyID)
		}
		// A node that was removed in an earlier history never starts again.
		directories = slices.DeleteFunc(directories, func(directory *node.StoppedDirectory) bool {
			return !slices.Contains(members, directory) && directory.CheckRestore(historyID) != nil
		})
		for _, directory := range directories {
			if err := cmp.Or(checkOwnArchive(directory), directory.CheckRestore(historyID)); err != nil {
				return err
			}
		}
		hasDevArchive := func(directory *node.StoppedDirectory) bool { return directory.GetArchiveURL() == archive.DevURL }
		if slices.ContainsFunc(directories, hasDevArchive) {
			store, err := openStore(archive.DevURL, dataDirectory)
			if err != nil {
				return err
			}
			if err := store.ReleaseClaim(ctx); err != nil {
				return err
			}
		}
		for _, directory := range directories {
			if err := directory.BeginRestore(historyID, drawnID); err != nil {
				return fmt.Errorf("restore %s: %w", directory.Path, err)
			}
		}
		return nil
	})
	return historyID, err
}

// drawCheckedHistoryID refuses directories of several histories. It lists them all, because any of them may be the stale one.
func drawCheckedHistoryID(directories []*node.StoppedDirectory) (string, error) {
	historyID := drawHistoryID(directories)
	if !slices.ContainsFunc(directories, func(directory *node.StoppedDirectory) bool { return directory.CheckRestore(historyID) != nil }) {
		return historyID, nil
	}
	var descriptions strings.Builder
	for _, directory := range directories {
		fmt.Fprintf(&descriptions, "\n  %s holds history %q", directory.Path, directory.HistoryID)
	}
	return "", fmt.Errorf("the directories are of several histories; move away those of removed nodes and of other backups, "+
		"and repeat the command:%s", descriptions.String())
}

// listPendingDirectories omits those whose restore another of directories has seen commit.
func listPendingDirectories(directories []*node.StoppedDirectory) []*node.StoppedDirectory {
	return slices.DeleteFunc(slices.Clone(directories), func(directory *node.StoppedDirectory) bool {
		hasJoined := func(other *node.StoppedDirectory) bool { return other.HasJoined(directory.HistoryID) }
		return !directory.IsRestorePending() || slices.ContainsFunc(directories, hasJoined)
	})
}

// findDrawnHistoryID returns the ID that this host has drawn for a pending restore, or "".
func findDrawnHistoryID(directories []*node.StoppedDirectory) string {
	pending := listPendingDirectories(directories)
	if index := slices.IndexFunc(pending, (*node.StoppedDirectory).HasDrawnID); index >= 0 {
		return pending[index].HistoryID
	}
	return ""
}

// drawHistoryID keeps an ID that this host has drawn already, which other hosts may have too.
func drawHistoryID(directories []*node.StoppedDirectory) string {
	if drawnID := findDrawnHistoryID(directories); drawnID != "" {
		return drawnID
	}
	var random [20]byte
	rand.Read(random[:])
	nonce := binary.BigEndian.Uint32(random[:])
	if pending := listPendingDirectories(directories); len(pending) > 0 {
		return cluster.ReplaceHistoryNonce(pending[0].HistoryID, nonce)
	}
	sourceID := ""
	for _, directory := range directories {
		sourceID = cmp.Or(sourceID, directory.HistoryID)
	}
	if sourceID == "" { // the copies are from a release without history IDs
		sourceID = fmt.Sprintf("%x", random[4:])
	}
	return cluster.MakeRestoredHistoryID(sourceID, nonce)
}

// checkOwnArchive refuses an archive that was not copied with the directories: the original's checkpoints have replaced its objects.
func checkOwnArchive(directory *node.StoppedDirectory) error {
	if url := directory.GetArchiveURL(); url != "" && url != archive.DevURL {
		return fmt.Errorf("%s is of a cluster with the archive %[2]s, and lacks what that cluster has trimmed; "+
			"restore from the archive instead, into empty directories: "+
			"`cutlog cluster bootstrap --restore %[3]s --archive NEW_URL`, or `cutlog dev` with the same flags",
			directory.Path, url, gitformat.QuoteShellWord(url))
	}
	return nil
}

// checkCopiedVoters gives the refusal of the start gate before `dev` starts any node.
func checkCopiedVoters(view *cluster.View, dataDirectory string) error {
	var names []string
	voters := view.ListVoters()
	for _, id := range voters {
		voter, _ := view.FindNode(id)
		// The node itself reports an unreadable directory.
		if inspected, err := node.InspectDirectory(filepath.Join(dataDirectory, voter.Name)); err == nil && inspected.IsCopy() {
			names = append(names, voter.Name)
		}
	}
	if len(names) <= len(voters)/2 {
		return nil
	}
	return errors.New(consensus.DescribeCopiedVoters(strings.Join(names, ", "), fmt.Sprintf(" --data-dir %q", dataDirectory)))
}
