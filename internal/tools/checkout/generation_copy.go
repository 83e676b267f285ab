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

// locateGenerationCopy returns the file that replaces generationAttribute on a file system without extended
// attributes, and its first line. That identifies the root, because a later directory can have the same path.
func (c *Checkout) locateGenerationCopy() (path, header string, _ error) {
	cacheDirectory, cacheErr := contentcache.GetDefaultDirectory()
	root, rootErr := resolveDirectory(c.root.Name())
	info, err := c.root.Lstat(".")
	if err := errors.Join(cacheErr, rootErr, err); err != nil {
		return "", "", err
	}
	header = fmt.Sprintf("%d %d %x\n", localfs.GetInode(info), localfs.GetBirthTime(c.root, "."), localfs.GetFileHandle(root))
	return fmt.Sprintf("%s/generations/%x", cacheDirectory, sha256.Sum256([]byte(root))), header, nil
}

func (c *Checkout) writeGenerationCopy(generation string) error {
	if err := unix.Setxattr(c.root.Name(), generationAttribute, []byte(generation), 0); !errors.Is(err, errors.ErrUnsupported) {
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
