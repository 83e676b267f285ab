package checkout

import (
	"io/fs"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const clockFile = localfs.StateDirectory + "/clock"

// signature is file metadata that changes whenever the content or the mode
// does. The zero signature matches no file.
type signature struct {
	inode, size, modifiedNanoseconds, changedNanoseconds uint64
}

func computeSignature(info fs.FileInfo) signature {
	return signature{localfs.GetInode(info), uint64(info.Size()), uint64(info.ModTime().UnixNano()), localfs.GetChangeTime(info)}
}

// discardIfRacy returns the zero signature unless the file system's clock, read
// as now, had passed the file's last change. Timestamps are coarse, so a second
// write in the same tick would leave the signature as it is.
func (s signature) discardIfRacy(now uint64) signature {
	if s.changedNanoseconds >= now {
		return signature{}
	}
	return s
}

// discardUnlessRenamedFrom returns the zero signature unless only a rename, in a later tick, has changed the file since it had previous.
func (s signature) discardUnlessRenamedFrom(previous signature) signature {
	previous.changedNanoseconds = s.changedNanoseconds
	if s != previous || s.modifiedNanoseconds >= s.changedNanoseconds {
		return signature{}
	}
	return s
}

// readFileSystemClock returns the timestamp that a file written now gets. It
// can lag the process's clock, and on a network file system it is the server's.
// It is 0, which makes every signature racy, if timestamps do not show every write or the checkout is not writable.
func (c *Checkout) readFileSystemClock() (uint64, error) {
	if c.database.IsPrivateCopy() {
		return 0, nil
	} else if isTracked, err := localfs.TracksMappedWrites(c.root, clockFile); err != nil || !isTracked {
		return 0, err
	}
	return c.touchClockFile()
}

func (c *Checkout) touchClockFile() (timestamp uint64, _ error) {
	if err := c.root.WriteFile(clockFile, nil, 0o666); err != nil {
		return 0, err
	}
	info, err := c.root.Lstat(clockFile)
	if err != nil {
		return 0, err
	}
	return computeSignature(info).changedNanoseconds, nil
}
