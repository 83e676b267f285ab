package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/durable"
)

const (
	lockFileName       = "node.lock"
	stateFileName      = "node.state"
	stateFormatVersion = 1
)

var errDamagedState = errors.New("read error or checksum mismatch")

// savedState ties a data directory to one node, and keeps the newest view, so
// that the node finds sequencers that the cluster file does not list.
// On disk: a format version byte, the fields, and a CRC-32 of both.
type savedState struct {
	Node cluster.NodeID
	View cluster.View
}

func (s *savedState) Code(c *codec.Coder) {
	codec.Uint(c, &s.Node)
	s.View.Code(c)
}

func encodeState(state *savedState) []byte {
	data := codec.Append([]byte{stateFormatVersion}, state)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// loadState returns nil if the directory has no state file.
func loadState(directory string) (*savedState, error) {
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if disk.IsDamageError(err) {
		return nil, fmt.Errorf("%w: %w", errDamagedState, err)
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s: %w", path, errDamagedState)
	}
	if data[0] != stateFormatVersion {
		return nil, fmt.Errorf("%s has format version %d; this release reads version %d", path, data[0], stateFormatVersion)
	}
	var state savedState
	return &state, codec.Decode(data[1:end], &state)
}

// RestoreViews updates views with the view that each node under parentDirectory
// last saved. A missing or unreadable state is skipped; its node reports it.
func RestoreViews(parentDirectory string, views *cluster.ViewHolder) {
	entries, _ := os.ReadDir(parentDirectory)
	var states []*savedState
	for _, entry := range entries {
		if state, err := loadState(filepath.Join(parentDirectory, entry.Name())); err == nil && state != nil {
			states = append(states, state)
		}
	}
	// views keeps the first history ID that it gets, and a removed node may have that of the history before a restore.
	for _, isRemoved := range []bool{false, true} {
		for _, state := range states {
			if slices.ContainsFunc(states, state.isRemovedIn) == isRemoved {
				views.Update(&state.View)
			}
		}
	}
}

// isRemovedIn reports whether the view of other has the removal of the node that saved s.
func (s *savedState) isRemovedIn(other *savedState) bool {
	member, _ := other.View.FindNode(s.Node)
	return member.Removed && other.View.ClusterID == s.View.ClusterID
}

// HasNodeRun is false only if directory has neither of the files that a node creates at its start.
func HasNodeRun(directory string) bool {
	return slices.ContainsFunc([]string{lockFileName, stateFileName}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(directory, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// LockDirectory creates directory and locks it until the returned file is closed.
func LockDirectory(directory string) (*os.File, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		return nil, fmt.Errorf("data directory %s is in use by process %d: %w", directory, FindLockHolder(directory), err)
	}
	return file, nil
}

// FindLockHolder returns the other process that has locked directory, or 0.
// The holder itself must not call it: closing the file would drop its lock.
func FindLockHolder(directory string) int {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
