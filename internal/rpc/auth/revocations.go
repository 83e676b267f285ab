package auth

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/durable"
)

// RevocationsDirectory, in a credentials directory, holds one empty file for each revoked token, named by its ID.
// A token that was signed offline is valid as long as the cluster key, so its revocation has to outlive the data too.
const RevocationsDirectory = "revoked-tokens-v1"

// LoadRevocations returns the sorted token IDs that a credentials directory records.
func LoadRevocations(directory string) (tokenIDs []string, err error) {
	entries, err := os.ReadDir(filepath.Join(directory, RevocationsDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if cluster.ValidateTokenID(entry.Name()) == nil {
			tokenIDs = append(tokenIDs, entry.Name())
		}
	}
	return tokenIDs, err
}

// RecordRevocations durably adds token IDs to a credentials directory. Several processes may call it at once.
func RecordRevocations(directory string, tokenIDs []string) error {
	recordedIDs, err := LoadRevocations(directory)
	newIDs := slices.DeleteFunc(slices.Clone(tokenIDs), func(id string) bool {
		_, isRecorded := slices.BinarySearch(recordedIDs, id)
		return isRecorded || cluster.ValidateTokenID(id) != nil
	})
	if err != nil || len(newIDs) == 0 {
		return err
	}
	path := filepath.Join(directory, RevocationsDirectory)
	if err := durable.CreateDirectory(path); err != nil {
		return err
	}
	for _, id := range newIDs {
		if err := os.WriteFile(filepath.Join(path, id), nil, 0o600); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDirectory(path), durable.SyncDirectory(directory))
}
