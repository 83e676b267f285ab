package store

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

func TestCorruptFileSystemMetadataIsDamage(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG} {
		opened, err := openWithFile(t, snapshotName, makeFileHeader())
		require.NoError(t, err)
		opened.options.FS = disktest.FailReads(opened.options.FS, cause, func(string, int64) bool { return true })
		_, err = opened.ReadSnapshot(t.Context())
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestStoreWithACorruptInodeIsDiscarded(t *testing.T) {
	opened, err := openWithFile(t, snapshotName, makeFileHeader())
	require.NoError(t, err)
	options := opened.options
	options.FS = disktest.CorruptInode(options.FS, opened.getPath(snapshotName))
	require.NoError(t, Discard(options))
	_, err = Open(options)
	require.NoError(t, err)
}
