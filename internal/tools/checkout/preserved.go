package checkout

import (
	"encoding/hex"
	"errors"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	// preservedDirectory holds the edits that cannot return to their path. Only the user deletes those.
	preservedDirectory = localfs.StateDirectory + "/preserved"
	// unreportedDirectory holds the warning for each preserved file until it has been
	// printed, so that it survives a sync that is killed or fails.
	unreportedDirectory = localfs.StateDirectory + "/unreported"
	// reportedDirectory holds the warnings that have been printed, for as long as their files exist.
	reportedDirectory = localfs.StateDirectory + "/reported"
	// uneditedRetention is how long a file stays preserved only because it may have a writer, while it equals a stored version.
	uneditedRetention = 24 * time.Hour
)

// preserveFile moves a local version of path from currentPath to preservedPath, and queues a warning.
func (r *syncRun) preserveFile(path, currentPath, preservedPath, reason string) error {
	err := errors.Join(localfs.CreateDirectories(r.root, preservedDirectory), localfs.CreateDirectories(r.root, unreportedDirectory))
	if err != nil {
		return err
	}
	warningPath := unreportedDirectory + strings.TrimPrefix(preservedPath, preservedDirectory)
	if err := r.root.WriteFile(warningPath, []byte(path+"\x00"+reason), 0o666); err != nil {
		return err
	}
	return r.root.Rename(currentPath, preservedPath)
}

// describePreservedFile uses the file's warning, which format version 1 deleted once it was printed.
func (c *Checkout) describePreservedFile(name string) Omission {
	preservedPath := preservedDirectory + "/" + name
	for _, directory := range []string{unreportedDirectory, reportedDirectory} {
		warning, _ := c.root.ReadFile(directory + "/" + name)
		if path, reason, ok := strings.Cut(string(warning), "\x00"); ok {
			return Omission{path, reason + "; that version is in " + preservedPath}
		}
	}
	return Omission{preservedPath, "it is a local version that could not return to its path"}
}

func (c *Checkout) isPreserved(name string) bool {
	_, err := c.root.Lstat(preservedDirectory + "/" + name)
	return !localfs.IsAbsent(err)
}

// describePreservedFiles describes each preserved file whose name is in directory.
func (c *Checkout) describePreservedFiles(directory string) (preserved []Omission, err error) {
	entries, err := c.listDirectory(directory)
	for _, entry := range entries {
		if c.isPreserved(entry.Name()) {
			preserved = append(preserved, c.describePreservedFile(entry.Name()))
		}
	}
	return preserved, err
}

func (c *Checkout) listUnreportedFiles() ([]Omission, error) {
	return c.describePreservedFiles(unreportedDirectory)
}

// ListPreservedFiles describes the local versions that are in the state directory until the user deletes them.
func (c *Checkout) ListPreservedFiles() ([]Omission, error) {
	return c.describePreservedFiles(preservedDirectory)
}

// MarkPreservedFilesReported stops later syncs from repeating SyncResult.Preserved.
func (c *Checkout) MarkPreservedFilesReported() error {
	entries, err := c.listDirectory(unreportedDirectory)
	for _, entry := range entries {
		name := "/" + entry.Name()
		err = errors.Join(err, localfs.CreateDirectories(c.root, reportedDirectory),
			c.root.Rename(unreportedDirectory+name, reportedDirectory+name))
	}
	return err
}

// prunePreservedFiles deletes the files that are unedited after uneditedRetention, and the warnings of deleted files.
func (c *Checkout) prunePreservedFiles(now time.Time) error {
	warnings, err := c.listDirectory(reportedDirectory)
	for _, warning := range warnings {
		name := warning.Name()
		info, statErr := warning.Info()
		if statErr == nil && now.Sub(info.ModTime()) > uneditedRetention && c.isPreservedFileUnedited(name) {
			err = errors.Join(err, c.root.Remove(preservedDirectory+"/"+name))
		}
		if !c.isPreserved(name) {
			err = errors.Join(err, c.root.Remove(reportedDirectory+"/"+name))
		}
	}
	return err
}

// isPreservedFileUnedited reports whether name ends with the SHA-256 of the file's content.
func (c *Checkout) isPreservedFileUnedited(name string) bool {
	_, expectedSHA256, hasHash := strings.Cut(name, "-")
	if !hasHash {
		return false
	}
	found, err := inspectFile(c.root, preservedDirectory+"/"+name, &record{})
	return err == nil && hex.EncodeToString(found.sha256[:]) == expectedSHA256
}
