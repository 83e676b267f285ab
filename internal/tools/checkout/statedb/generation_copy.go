package statedb

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// stampFile exists if the root has accepted generationAttribute. It holds the root's identity, and the inode and timestamps
// of Path after its last commit. It is consulted only without the attribute, because chmod and a killed commit outdate it.
const stampFile = localfs.StateDirectory + "/stamp"

func (d *Database) formatRootIdentity() (string, error) {
	info, err := d.root.Lstat(".")
	if err != nil {
		return "", err
	}
	root := d.root.Name() + "/." // the name may be a symlink
	return fmt.Sprintf("%d %d %x\n", localfs.GetInode(info), localfs.GetBirthTime(d.root, "."), localfs.GetFileHandle(root)), nil
}

// formatStamp returns the two lines of stampFile.
func (d *Database) formatStamp() (rootLine, stateLine string, _ error) {
	rootLine, rootErr := d.formatRootIdentity()
	info, err := d.root.Stat(Path)
	if err := errors.Join(rootErr, err); err != nil {
		return "", "", err
	}
	stateLine = fmt.Sprintf("%016x %016x %016x\n", localfs.GetInode(info), uint64(info.ModTime().UnixNano()), localfs.GetChangeTime(info))
	return rootLine, stateLine, nil
}

func (d *Database) writeStamp() error {
	rootLine, stateLine, err := d.formatStamp()
	if err != nil {
		return err
	} else if d.isStateReplaced {
		stateLine = strings.Repeat("-", len(stateLine)) // later commits must not end the mismatch
	}
	return d.overwriteFile(stampFile, []byte(rootLine+stateLine))
}

// isStampOutdated reports whether stampFile was written in this root, for another Path. A copy of the whole checkout has another root.
func (d *Database) isStampOutdated() bool {
	content, _ := d.root.ReadFile(stampFile)
	rootLine, stateLine, err := d.formatStamp()
	recordedLine, isSameRoot := strings.CutPrefix(string(content), rootLine)
	return err == nil && isSameRoot && !strings.HasPrefix(recordedLine, stateLine)
}

// locateGenerationCopy returns the file that replaces generationAttribute on a file system without extended
// attributes, and its first line. That identifies the root, because a later directory can have the same path.
func (d *Database) locateGenerationCopy() (path, header string, _ error) {
	cacheDirectory, cacheErr := contentcache.GetDefaultDirectory()
	root, rootErr := localfs.ResolveRootName(d.root)
	header, err := d.formatRootIdentity()
	if err := errors.Join(cacheErr, rootErr, err); err != nil {
		return "", "", err
	}
	return fmt.Sprintf("%s/generations/%x", cacheDirectory, sha256.Sum256([]byte(root))), header, nil
}

func (d *Database) writeGenerationCopy(generation string) error {
	err := unix.Setxattr(d.root.Name(), generationAttribute, []byte(generation), 0)
	if err == nil && d.writeStamp() == nil {
		return nil
	}
	_ = d.root.Remove(stampFile) // it is outdated, or absent
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	path, header, err := d.locateGenerationCopy()
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(header+generation), 0o600))
}

// readGenerationCopy returns "" if there is none.
func (d *Database) readGenerationCopy() string {
	var attribute [64]byte
	if length, err := unix.Getxattr(d.root.Name(), generationAttribute, attribute[:]); err == nil {
		return string(attribute[:length])
	}
	if path, header, err := d.locateGenerationCopy(); err == nil {
		content, _ := os.ReadFile(path)
		if generation, hasHeader := strings.CutPrefix(string(content), header); hasHeader {
			return generation
		}
	}
	return ""
}
