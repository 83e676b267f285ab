package checkout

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
// of stateFile after its last commit. It is consulted only without the attribute, because chmod and a killed commit outdate it.
const stampFile = localfs.StateDirectory + "/stamp"

func (c *Checkout) formatRootIdentity() (string, error) {
	root, rootErr := resolveDirectory(c.root.Name())
	info, err := c.root.Lstat(".")
	if err := errors.Join(rootErr, err); err != nil {
		return "", err
	}
	return fmt.Sprintf("%d %d %x\n", localfs.GetInode(info), localfs.GetBirthTime(c.root, "."), localfs.GetFileHandle(root)), nil
}

// formatStamp returns the two lines of stampFile.
func (c *Checkout) formatStamp() (rootLine, stateLine string, _ error) {
	rootLine, rootErr := c.formatRootIdentity()
	info, err := c.root.Stat(stateFile)
	if err := errors.Join(rootErr, err); err != nil {
		return "", "", err
	}
	state := computeSignature(info)
	return rootLine, fmt.Sprintf("%016x %016x %016x\n", state.inode, state.modifiedNanoseconds, state.changedNanoseconds), nil
}

func (c *Checkout) writeStamp() error {
	rootLine, stateLine, err := c.formatStamp()
	if err != nil {
		return err
	} else if c.isStateReplaced {
		stateLine = strings.Repeat("-", len(stateLine)) // later commits must not end the mismatch
	}
	return c.overwriteFile(stampFile, []byte(rootLine+stateLine))
}

// isStampOutdated reports whether stampFile was written in this root, for another stateFile. A copy of the whole checkout has another root.
func (c *Checkout) isStampOutdated() bool {
	content, _ := c.root.ReadFile(stampFile)
	rootLine, stateLine, err := c.formatStamp()
	recordedLine, isSameRoot := strings.CutPrefix(string(content), rootLine)
	return err == nil && isSameRoot && !strings.HasPrefix(recordedLine, stateLine)
}

// locateGenerationCopy returns the file that replaces generationAttribute on a file system without extended
// attributes, and its first line. That identifies the root, because a later directory can have the same path.
func (c *Checkout) locateGenerationCopy() (path, header string, _ error) {
	cacheDirectory, cacheErr := contentcache.GetDefaultDirectory()
	root, rootErr := resolveDirectory(c.root.Name())
	header, err := c.formatRootIdentity()
	if err := errors.Join(cacheErr, rootErr, err); err != nil {
		return "", "", err
	}
	return fmt.Sprintf("%s/generations/%x", cacheDirectory, sha256.Sum256([]byte(root))), header, nil
}

func (c *Checkout) writeGenerationCopy(generation string) error {
	err := unix.Setxattr(c.root.Name(), generationAttribute, []byte(generation), 0)
	if err == nil && c.writeStamp() == nil {
		return nil
	}
	_ = c.root.Remove(stampFile) // it is outdated, or absent
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	path, header, err := c.locateGenerationCopy()
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(header+generation), 0o600))
}

// readGenerationCopy returns "" if there is none.
func (c *Checkout) readGenerationCopy() string {
	var attribute [64]byte
	if length, err := unix.Getxattr(c.root.Name(), generationAttribute, attribute[:]); err == nil {
		return string(attribute[:length])
	}
	if path, header, err := c.locateGenerationCopy(); err == nil {
		content, _ := os.ReadFile(path)
		if generation, hasHeader := strings.CutPrefix(string(content), header); hasHeader {
			return generation
		}
	}
	return ""
}
