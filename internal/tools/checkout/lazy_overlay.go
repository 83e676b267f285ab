package checkout

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// maxSyncTimes bounds the metadata, which each transaction writes.
const maxSyncTimes = 256

// earlierSyncsPrefix and a position, in 8 big-endian bytes, are the key in metadataBucket of SyncTimes that have left the metadata.
const earlierSyncsPrefix = "sync_times/"

// SyncTime is when a lazy checkout reached a position.
type SyncTime struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// SyncTimes are the syncs since the last one that moved backwards, in ascending order.
type SyncTimes []SyncTime

func (t *transaction) addSyncTime(position uint64) (err error) {
	switch count := len(t.SyncTimes); {
	case count > 0 && position == t.SyncTimes[count-1].Position:
		return nil
	case count > 0 && position < t.SyncTimes[count-1].Position:
		t.SyncTimes = nil // any file may have returned to an older version
		for key := range t.readBucket(metadataBucket) {
			if strings.HasPrefix(key, earlierSyncsPrefix) {
				err = errors.Join(err, t.Bucket(metadataBucket).Delete([]byte(key)))
			}
		}
	case count >= maxSyncTimes:
		var encoded []byte
		for _, synced := range t.SyncTimes {
			encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, synced.Position), uint64(synced.Time.UnixNano()))
		}
		err = t.Bucket(metadataBucket).Put(append([]byte(earlierSyncsPrefix), encoded[:8]...), encoded)
		t.SyncTimes = nil
	}
	t.SyncTimes = append(slices.Clone(t.SyncTimes), SyncTime{position, time.Now()})
	return err
}

func (t *transaction) listSyncTimes() (times SyncTimes) {
	cursor, prefix := t.Bucket(metadataBucket).Cursor(), []byte(earlierSyncsPrefix)
	for key, value := cursor.Seek(prefix); bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
		for ; len(value) >= 16; value = value[16:] {
			times = append(times, SyncTime{binary.BigEndian.Uint64(value), time.Unix(0, int64(binary.BigEndian.Uint64(value[8:])))})
		}
	}
	return append(times, t.SyncTimes...)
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
	// ClaimedFiles has the base of each claimed path.
	ClaimedFiles map[string]Base
	// ClaimedDirectories is true for each stored directory that has no lazy file.
	ClaimedDirectories map[string]bool
}

// Base is the stored version that a local file derives from. It is zero for none.
type Base struct {
	state   fileState
	version uint64
}

// GetEntryBase returns the base of a file that derives from entry.
func GetEntryBase(entry *client.Entry) Base { return Base{getEntryState(entry), entry.Version} }

// GetVersion returns 0 for none.
func (b Base) GetVersion() uint64 { return b.version }

// IsClaimed reports whether the stored file at path, if there is one, is hidden.
func (o *Overlay) IsClaimed(path string) bool {
	_, isClaimed := o.ClaimedFiles[path]
	return isClaimed
}

// ResetBase records that the local file at path derives from base, so that a save loses and the next sync merges.
// Neither the outcome of a pending save nor the recovery of a killed sync then advances the base.
func (c *Checkout) ResetBase(path string, base Base) error {
	key, reset := []byte(path), record{fileState: base.state, version: base.version}
	return c.updateState(func(state *transaction) error {
		err := errors.Join(state.replaceRecord(path, &reset), state.markUnaligned(path), state.Bucket(savingBucket).Delete(key))
		encoded := state.Bucket(stagedBucket).Get(key)
		if err != nil || encoded == nil {
			return err
		}
		var committed intent
		if err := codec.Decode(bytes.Clone(encoded), &committed); err != nil {
			return err
		}
		committed.record, committed.conflict = reset, ""
		return state.Bucket(stagedBucket).Put(key, codec.Append(nil, &committed))
	})
}

// reloadBases gives edits the bases that a ResetBase may have set since their scan, and returns the versions.
// Outside a mount it returns nil. The files have to be read in the same step.
func (c *Checkout) reloadBases(edits []LocalChange) (map[string]uint64, error) {
	if c.mount == nil {
		return nil, nil
	}
	versions := map[string]uint64{}
	return versions, c.viewState(func(state *transaction) (err error) {
		for index := 0; err == nil && index < len(edits); index++ {
			edit := &edits[index]
			edit.base, err = state.getRecord(edit.Path)
			versions[edit.Path] = edit.base.version
		}
		return err
	})
}

func newOverlay() *Overlay {
	return &Overlay{ClaimedFiles: map[string]Base{}, ClaimedDirectories: map[string]bool{}}
}

// IsLazy reports whether entry, which may be nil, is a lazy file or a directory that has one.
func (o *Overlay) IsLazy(entry *client.DirectoryEntry) bool {
	return entry != nil && (entry.IsDirectory && !o.ClaimedDirectories[entry.Path] || !entry.IsDirectory && !o.IsClaimed(entry.Path))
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
	return overlay, c.viewState(func(state *transaction) error {
		overlay.Position, overlay.SyncTimes = c.GetPosition(), state.listSyncTimes()
		for key, value := range state.readBucket(storedDirectoriesBucket) {
			overlay.ClaimedDirectories[strings.TrimSuffix(key, "/")] = value == directoryIsClaimed
		}
		for path := range state.readBucket(unalignedBucket) {
			if state.isClaimed(path) {
				overlay.ClaimedFiles[path] = Base{}
			}
		}
		return state.records.ForEach(func(path, encoded []byte) error {
			base, err := decodeRecord(encoded)
			overlay.ClaimedFiles[string(path)] = Base{base.fileState, base.version}
			return err
		})
	})
}
