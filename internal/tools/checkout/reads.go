package checkout

import (
	"errors"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ReadLogPath has the path of each tracked file that was opened for reading in a mount, followed by a NUL.
// The mount appends to it at any time. If it finds the file gone after an append, it repeats that in a new one.
const ReadLogPath = localfs.StateDirectory + "/reads"

// A save of all edits renames ReadLogPath to movedReadsPath, and merges that into savingReadsPath, which it deletes if it applies.
const (
	movedReadsPath  = ReadLogPath + ".moved"
	savingReadsPath = ReadLogPath + ".saving"
)

// listAssertedPaths returns the AssertedPaths of options and, with AssertsReads, the files that were read.
func (c *Checkout) listAssertedPaths(options SaveOptions) ([]string, error) {
	if !options.AssertsReads {
		return options.AssertedPaths, nil
	} else if !c.metadata.IsLazy {
		return nil, errors.New("--assert-read works only in a mount, because a checkout does not see reads; name the files with --assert")
	}
	paths, err := c.listReadPaths(savingReadsPath, movedReadsPath, ReadLogPath)
	return slices.Concat(options.AssertedPaths, paths), err
}

// listReadPaths returns the distinct paths of the logs. It leaves out an incomplete last path, whose open has not returned.
func (c *Checkout) listReadPaths(logPaths ...string) (paths []string, _ error) {
	for _, logPath := range logPaths {
		content, err := c.root.ReadFile(logPath)
		if err != nil && !localfs.IsAbsent(err) {
			return nil, err
		}
		logged := strings.Split(string(content), "\x00")
		paths = append(paths, logged[:len(logged)-1]...)
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// rotateReadLog separates the reads that precede a save of all edits from those that belong to the next one.
func (c *Checkout) rotateReadLog(options SaveOptions) error {
	if !c.metadata.IsLazy || len(options.Paths) > 0 {
		return nil
	}
	if err := c.mergeMovedReads(); err != nil || !c.hasPath(ReadLogPath) { // a killed save may have left them
		return err
	}
	if err := c.root.Rename(ReadLogPath, movedReadsPath); err != nil {
		return err
	}
	return c.mergeMovedReads()
}

func (c *Checkout) mergeMovedReads() error {
	if !c.hasPath(movedReadsPath) {
		return nil
	} else if !c.hasPath(savingReadsPath) {
		return c.root.Rename(movedReadsPath, savingReadsPath)
	}
	const mergedPath = ReadLogPath + ".merged"
	paths, err := c.listReadPaths(savingReadsPath, movedReadsPath)
	if err == nil {
		err = c.root.WriteFile(mergedPath, []byte(strings.Join(append(paths, ""), "\x00")), 0o666)
	}
	if err == nil {
		err = c.root.Rename(mergedPath, savingReadsPath)
	}
	if err != nil {
		return err
	}
	return c.root.Remove(movedReadsPath)
}

func (c *Checkout) clearReadLog() error {
	if err := c.root.Remove(savingReadsPath); !localfs.IsAbsent(err) {
		return err
	}
	return nil
}
