package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// maxSyncTimes bounds the metadata. The files of a forgotten sync get the time of a later one, which at worst rebuilds them.
const maxSyncTimes = 256

// SyncTime is when a lazy checkout reached a position.
type SyncTime struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// SyncTimes are the syncs since the last one that moved backwards, in ascending order.
type SyncTimes []SyncTime

func (s SyncTimes) addSync(position uint64) SyncTimes {
	switch {
	case len(s) > 0 && position == s[len(s)-1].Position:
		return s
	case len(s) > 0 && position < s[len(s)-1].Position:
		s = nil // any file may have returned to an older version
	}
	return append(slices.Clone(s[max(len(s)+1-maxSyncTimes, 0):]), SyncTime{position, time.Now()})
}

// FindModificationTime returns the time of the sync that brought version, or else that of the last sync.
func (s SyncTimes) FindModificationTime(version uint64) time.Time {
	if len(s) == 0 {
		return time.Unix(0, 0)
	}
	index, _ := slices.BinarySearchFunc(s, version, func(synced SyncTime, version uint64) int { return cmp.Compare(synced.Position, version) })
	return s[min(index, len(s)-1)].Time
}

// Overlay says which stored paths a mount shows where its backing directory has nothing.
type Overlay struct {
	Position  uint64
	SyncTimes SyncTimes
	// ClaimedDirectories is true for each stored directory that has no lazy file.
	ClaimedFiles, ClaimedDirectories map[string]bool
}

func newOverlay() *Overlay {
	return &Overlay{ClaimedFiles: map[string]bool{}, ClaimedDirectories: map[string]bool{}}
}

// IsLazy reports whether entry, which may be nil, is a lazy file or a directory that has one.
func (o *Overlay) IsLazy(entry *client.DirectoryEntry) bool {
	return entry != nil && (entry.IsDirectory && !o.ClaimedDirectories[entry.Path] || !entry.IsDirectory && !o.ClaimedFiles[entry.Path])
}

// AddChanges applies the result of ApplyClaim.
func (o *Overlay) AddChanges(changed *Overlay) {
	maps.Copy(o.ClaimedFiles, changed.ClaimedFiles)
	maps.Copy(o.ClaimedDirectories, changed.ClaimedDirectories)
}

// OpenLazy opens the lazy checkout at directory itself, for the process that mounts it.
// It fails with ErrNoCheckout if Create has not finished.
func OpenLazy(directory string) (*Checkout, error) {
	if _, err := os.Lstat(filepath.Join(directory, statedb.Path)); localfs.IsAbsent(err) {
		return nil, ErrNoCheckout
	}
	checkout, err := openRoot(directory, openSharedDatabase)
	if errors.Is(err, errNoMetadata) {
		return nil, ErrNoCheckout
	} else if err == nil && !checkout.metadata.IsLazy {
		return nil, errors.Join(fmt.Errorf("%s is not the backing directory of a mount", directory), checkout.Close())
	}
	return checkout, err
}

// HasSynced reports whether a lazy checkout has finished a sync.
func (c *Checkout) HasSynced() bool { return len(c.metadata.SyncTimes) > 0 }

// LoadOverlay reads the Overlay of a lazy checkout.
func (c *Checkout) LoadOverlay() (*Overlay, error) {
	overlay := newOverlay()
	overlay.Position, overlay.SyncTimes = c.GetPosition(), c.metadata.SyncTimes
	return overlay, c.viewState(func(state *transaction) error {
		for key, value := range state.readBucket(storedDirectoriesBucket) {
			overlay.ClaimedDirectories[strings.TrimSuffix(key, "/")] = value == directoryIsClaimed
		}
		addFile := func(path, _ []byte) error { overlay.ClaimedFiles[string(path)] = true; return nil }
		return errors.Join(state.records.ForEach(addFile), state.Bucket(unalignedBucket).ForEach(addFile))
	})
}
