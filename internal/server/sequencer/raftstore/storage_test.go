package raftstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestBootstrapRefusesExistingState(t *testing.T) {
	path, rows := filepath.Join(t.TempDir(), "raft"), []protocol.Row{{Key: []byte("key"), Value: []byte("value")}}
	writeRows := func(write func([]protocol.Row) error) error { return write(rows) }
	require.NoError(t, Bootstrap(vfs.Default, path, []cluster.NodeID{1}, writeRows))
	require.ErrorContains(t, Bootstrap(vfs.Default, path, []cluster.NodeID{1}, nil), "already holds")
	storage, err := OpenDiskStorage(DiskConfig{FS: vfs.Default, Directory: path})
	require.NoError(t, err)
	defer storage.Close()
	value, _, err := storage.Get(rows[0].Key)
	require.NoError(t, err)
	require.Equal(t, rows[0].Value, value)
}

func encodeTestFrame(sequence uint64) []byte {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: &sequence, Data: []byte("command")}
	return encodeFrame(nil, sequence, []queuedRecord{{record: &LogRecord{Entries: []*raftpb.Entry{entry}}}})
}

func TestEveryFlippedBitBeforeTheLastFrameIsDamage(t *testing.T) {
	prefix, last := slices.Concat(encodeTestFrame(1), encodeTestFrame(2)), encodeTestFrame(3)
	for bit := range 8 * (len(prefix) + len(last)) {
		data, recovered := slices.Concat(prefix, last, make([]byte, 100)), new(recoveredLog)
		data[bit/8] ^= 1 << (bit % 8)
		if err := recovered.replayFile(1, data); bit/8 < len(prefix) {
			require.ErrorIs(t, err, errDamaged)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 2, recovered.image.GetLastEntry().Index)
		}
	}
}

func TestUnknownVersionIsRefusedAndKept(t *testing.T) {
	data, path := encodeTestFrame(1), t.TempDir()
	data[12]++
	binary.LittleEndian.PutUint32(data[4:], crc32.Checksum(data[8:], castagnoliTable))
	require.NoError(t, os.WriteFile(path+"/log-00000001", data, 0o600))
	_, err := OpenDiskStorage(DiskConfig{FS: vfs.Default, Directory: path})
	require.ErrorContains(t, err, "format version 2")
	require.FileExists(t, path+"/log-00000001")
}

func FuzzReplayLog(f *testing.F) {
	f.Add(encodeTestFrame(2)[frameHeaderBytes:])
	f.Add(bytes.Repeat(frameMagic, 10))
	f.Fuzz(func(t *testing.T, payload []byte) {
		recovered := new(recoveredLog)
		require.NoError(t, recovered.replayFile(1, encodeTestFrame(1)))
		for _, err := range []error{
			recovered.replayFrame(frame{logFormatVersion, 2, payload}, new(logFile)),
			recovered.image.CheckContains(protocol.EntryID{Term: 1, Index: 2}),
		} {
			if err != nil {
				require.ErrorIs(t, err, errDamaged)
			}
		}
	})
}
