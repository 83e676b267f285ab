package node

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// historyNamePrefix, followed by the history ID, names an empty file, for the reasons given at ownerNameFormat.
const historyNamePrefix = "node.history-"

// markedDirectories are a data directory and the stores in it. Each has a marker, because each can be copied alone.
var markedDirectories = []string{".", "raft", "log", "index", "resolver", "slots"}

// historyMarker is a file that names a history. Its path is relative to the data directory.
type historyMarker struct{ path, historyID string }

// isAbsentStore accepts a store that the role does not have, and a damaged one, which the role repairs or refuses.
func isAbsentStore(marked string, err error) bool {
	return errors.Is(err, fs.ErrNotExist) || marked != "." && disk.IsDamageError(err)
}

func listHistoryMarkers(directory string) (markers []historyMarker, _ error) {
	for _, marked := range markedDirectories {
		entries, err := os.ReadDir(filepath.Join(directory, marked))
		if err != nil && !isAbsentStore(marked, err) {
			return nil, err
		}
		for _, entry := range entries {
			if escaped, found := strings.CutPrefix(entry.Name(), historyNamePrefix); found {
				historyID, err := url.PathUnescape(escaped)
				if err != nil {
					return nil, err
				}
				markers = append(markers, historyMarker{filepath.Join(marked, entry.Name()), historyID})
			}
		}
	}
	return markers, nil
}

// loadHistoryID returns "" if no file of directory names a history, and an error if two name different ones.
func loadHistoryID(directory string) (string, error) {
	markers, err := listHistoryMarkers(directory)
	if saved, _ := loadState(directory); saved != nil && saved.View.HistoryID != "" { // establishIdentity reports an error
		markers = append(markers, historyMarker{stateFileName, saved.View.HistoryID})
	}
	if err != nil || len(markers) == 0 {
		return "", err
	}
	first := markers[0]
	for _, other := range markers {
		if other.historyID != first.historyID {
			return "", fmt.Errorf("data directory %s holds files of several histories: %s names %s, and %s names %s; "+
				"empty the directory, and restore a copy only into an empty one", directory, first.path, first.historyID, other.path, other.historyID)
		}
	}
	return first.historyID, nil
}

// saveHistoryID keeps the data in directory out of any other history, even if the state file is lost.
func saveHistoryID(files vfs.FS, directory, historyID string) error {
	markers, err := listHistoryMarkers(directory)
	if err != nil || historyID == "" {
		return err
	}
	for _, marked := range markedDirectories {
		path := filepath.Join(marked, historyNamePrefix+url.PathEscape(historyID))
		if slices.Contains(markers, historyMarker{path, historyID}) {
			continue
		}
		if err = os.WriteFile(filepath.Join(directory, path), nil, 0o600); err == nil {
			err = disk.SyncDirectory(files, filepath.Join(directory, marked))
		}
		if err != nil && !isAbsentStore(marked, err) {
			return err
		}
	}
	return nil
}

func removeHistoryMarkers(files vfs.FS, directory string) error {
	markers, err := listHistoryMarkers(directory)
	for _, marker := range markers {
		path := filepath.Join(directory, marker.path)
		err = errors.Join(err, os.Remove(path), disk.SyncDirectory(files, filepath.Dir(path)))
	}
	return err
}
