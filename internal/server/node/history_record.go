package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/platform/durable"
)

// historyRecordName is an empty file beside the cluster file. It outlives the data directories, and tells a later bootstrap
// that its history follows another.
const historyRecordName = "history-started"

// HasHistoryRecord reports whether a node with a cluster file in clusterFileDirectory has ever joined a history.
func HasHistoryRecord(clusterFileDirectory string) (bool, error) {
	_, err := os.Stat(filepath.Join(clusterFileDirectory, historyRecordName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func writeHistoryRecord(clusterFileDirectory string) error {
	if exists, err := HasHistoryRecord(clusterFileDirectory); exists || err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(clusterFileDirectory, historyRecordName), nil, 0o600); err != nil {
		return err
	}
	return durable.SyncDirectory(clusterFileDirectory)
}
