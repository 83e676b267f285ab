package checkout

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ReadLogPath has a result of AppendRead for each tracked file that was opened for reading in a mount.
// The mount appends to it at any time. If it finds the file gone after an append, it repeats that in a new one.
const ReadLogPath = localfs.StateDirectory + "/reads"

// A save renames ReadLogPath to movedReadsPath, and merges that into savingReadsPath. A save of all edits deletes that if it applies.
const (
	movedReadsPath  = ReadLogPath + ".moved"
	mergedReadsPath = ReadLogPath + ".merged"
	savingReadsPath = ReadLogPath + ".saving"
)

// AppendRead appends an entry of ReadLogPath. The version 0 stands for whichever one the checkout has when it saves.
func AppendRead(log []byte, path string, version uint64) []byte {
	return fmt.Appendf(log, "/%d/%s\x00", version, path)
}

// loadReads maps each path of the logs to the version of its last read. It omits an incomplete last entry, whose open has not returned.
func (c *Checkout) loadReads(logPaths ...string) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for _, logPath := range logPaths {
		content, err := c.root.ReadFile(logPath)
		if err != nil && !localfs.IsAbsent(err) {
			return nil, err
		}
		entries := strings.Split(string(content), "\x00")
		for _, entry := range entries[:len(entries)-1] {
			version, path := "0", entry
			if rest, hasVersion := strings.CutPrefix(entry, "/"); hasVersion {
				version, path, _ = strings.Cut(rest, "/")
			}
			if path != "" {
				versions[path], _ = strconv.ParseUint(version, 10, 64) // a damaged version only weakens the assertion
			}
		}
	}
	return versions, nil
}

// loadAssertedReads returns nothing without SaveOptions.AssertsReads.
func (c *Checkout) loadAssertedReads(options SaveOptions) (map[string]uint64, error) {
	if !options.AssertsReads {
		return nil, nil
	} else if !c.metadata.IsLazy {
		return nil, errors.New("--assert-read works only in a mount, because a checkout does not see reads; name the files with --assert")
	}
	return c.loadReads(savingReadsPath, movedReadsPath, ReadLogPath)
}

// listAssertedPaths returns the AssertedPaths of options and, with AssertsReads, the files that were read.
func (c *Checkout) listAssertedPaths(options SaveOptions) ([]string, error) {
	reads, err := c.loadAssertedReads(options)
	return slices.Concat(options.AssertedPaths, slices.Sorted(maps.Keys(reads))), err
}

// rotateReadLog separates the reads so far from the later ones.
func (c *Checkout) rotateReadLog() error {
	if !c.metadata.IsLazy {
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
	reads, err := c.loadReads(savingReadsPath, movedReadsPath)
	if err == nil {
		err = c.replaceSavingReads(reads)
	}
	if err != nil {
		return err
	}
	return c.root.Remove(movedReadsPath)
}

func (c *Checkout) replaceSavingReads(reads map[string]uint64) error {
	var log []byte
	for path, version := range reads {
		log = AppendRead(log, path, version)
	}
	if err := c.root.WriteFile(mergedReadsPath, log, 0o666); err != nil {
		return err
	}
	return c.root.Rename(mergedReadsPath, savingReadsPath)
}

// updateReadLog follows the outcome of a save of savedPaths.
func (c *Checkout) updateReadLog(options SaveOptions, savedPaths []string, receipt *client.Receipt) error {
	if receipt.Status != client.StatusApplied {
		var paths []string
		for _, conflict := range receipt.Conflicts {
			paths = append(paths, conflict.Path)
		}
		return c.forgetReadVersions(paths)
	}
	if len(options.Paths) == 0 {
		if err := c.root.Remove(savingReadsPath); err != nil && !localfs.IsAbsent(err) {
			return err
		}
	}
	return c.forgetReadVersions(savedPaths)
}

// forgetReadVersions is for the paths whose change the user has made, or is being told about. Their reads then follow the syncs.
func (c *Checkout) forgetReadVersions(paths []string) error {
	if err := c.rotateReadLog(); err != nil {
		return err
	}
	reads, err := c.loadReads(savingReadsPath)
	isChanged := false
	for _, path := range paths {
		if reads[path] != 0 {
			reads[path], isChanged = 0, true
		}
	}
	if !isChanged {
		return err
	}
	return c.replaceSavingReads(reads)
}
