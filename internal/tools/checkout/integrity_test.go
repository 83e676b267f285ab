package checkout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
)

func readAllBuckets(c *Checkout) (buckets map[string]map[string]string, err error) {
	buckets = map[string]map[string]string{}
	err = c.viewState(func(state *transaction) error {
		for _, name := range allBuckets {
			buckets[string(name)] = state.readBucket(name)
			for key := range buckets[string(name)] {
				buckets[string(name)][key] = string(state.Bucket(name).Get([]byte(key)))
			}
		}
		return nil
	})
	return buckets, err
}

func TestFlippedBitInTheStateIsRefusedOrHasNoEffect(t *testing.T) {
	directory := t.TempDir()
	c, err := Create(directory, Settings{Agent: "agent"})
	require.NoError(t, err)
	require.NoError(t, c.updateState(func(state *transaction) (err error) {
		for index := range 200 {
			err = errors.Join(err, state.replaceRecord(fmt.Sprintf("file%03d", index), &record{fileState: fileState{mode: client.ModeFile}}))
		}
		return errors.Join(err, state.putWithheldEntries(map[string]withheldEntry{".env": {}}), state.setConflict("file000", ConflictMarkers))
	}))
	expected, err := readAllBuckets(c)
	require.NoError(t, errors.Join(err, c.root.WriteFile(".env", nil, 0o666), c.Close()))
	statePath := filepath.Join(directory, statedb.Path)
	intact, err := os.ReadFile(statePath)
	require.NoError(t, err)
	file, err := os.OpenFile(statePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset, value := range intact {
		if value == 0 && offset%os.Getpagesize() >= 64 {
			continue
		}
		_, err := file.WriteAt([]byte{value ^ 1<<(offset%7)}, int64(offset))
		require.NoError(t, err)
		if opened, err := Open(directory); err == nil {
			actual, err := readAllBuckets(opened)
			require.NoError(t, errors.Join(err, opened.Close()))
			require.Equal(t, expected, actual, "offset %d", offset)
		} else {
			require.Regexp(t, "is damaged|has format version", err.Error(), "offset %d", offset)
		}
		_, err = file.WriteAt([]byte{value}, int64(offset))
		require.NoError(t, err)
	}
}

func TestCommitToADeletedStateFileFails(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.root.Remove(statedb.Path))
	require.ErrorContains(t, f.updateState(func(*transaction) error { return nil }), "was deleted or replaced")
}
