package checkout

import (
	"errors"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ReadLogPath has the path of each tracked file that was opened for reading in a mount, followed by a NUL.
// The mount appends to it while no command runs, and a save of all edits deletes it.
const ReadLogPath = localfs.StateDirectory + "/reads"

// listAssertedPaths returns the AssertedPaths of options and, with AssertsReads, those of ReadLogPath.
func (c *Checkout) listAssertedPaths(options SaveOptions) ([]string, error) {
	if !options.AssertsReads {
		return options.AssertedPaths, nil
	} else if !c.metadata.IsLazy {
		return nil, errors.New("--assert-read works only in a mount, because a checkout does not see reads; name the files with --assert")
	}
	content, err := c.root.ReadFile(ReadLogPath)
	if err != nil && !localfs.IsAbsent(err) {
		return nil, err
	}
	paths := strings.Split(string(content), "\x00")
	return slices.Concat(options.AssertedPaths, slices.DeleteFunc(paths, func(path string) bool { return path == "" })), nil
}

func (c *Checkout) clearReadLog() error {
	if err := c.root.Remove(ReadLogPath); !localfs.IsAbsent(err) {
		return err
	}
	return nil
}
