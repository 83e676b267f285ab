package checkout

import (
	"errors"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	// preservedDirectory holds the edits that cannot return to their path. Nothing empties it.
	preservedDirectory = localfs.StateDirectory + "/preserved"
	// unreportedDirectory holds the warning for each preserved file until it has been
	// printed, so that it survives a sync that is killed or fails.
	unreportedDirectory = localfs.StateDirectory + "/unreported"
)

// preserveFile moves a local version of path from currentPath to preservedPath, and queues a warning.
func (r *syncRun) preserveFile(path, currentPath, preservedPath, reason string) error {
	if err := errors.Join(r.root.MkdirAll(preservedDirectory, 0o777), r.root.MkdirAll(unreportedDirectory, 0o777)); err != nil {
		return err
	}
	warningPath := unreportedDirectory + strings.TrimPrefix(preservedPath, preservedDirectory)
	if err := r.root.WriteFile(warningPath, []byte(path+"\x00"+reason), 0o666); err != nil {
		return err
	}
	return r.root.Rename(currentPath, preservedPath)
}

// listUnreportedFiles returns the queued warnings whose preserved file exists.
func (r *syncRun) listUnreportedFiles() (preserved []Omission, err error) {
	entries, err := r.listDirectory(unreportedDirectory)
	for _, entry := range entries {
		name := entry.Name()
		preservedPath := preservedDirectory + "/" + name
		if _, err := r.root.Lstat(preservedPath); localfs.IsAbsent(err) {
			continue
		}
		warning, err := r.root.ReadFile(unreportedDirectory + "/" + name)
		if err != nil {
			return nil, err
		}
		path, reason, _ := strings.Cut(string(warning), "\x00")
		preserved = append(preserved, Omission{path, reason + "; that version is in " + preservedPath})
	}
	return preserved, err
}

// MarkPreservedFilesReported stops later syncs from repeating SyncResult.Preserved.
func (c *Checkout) MarkPreservedFilesReported() error { return c.root.RemoveAll(unreportedDirectory) }
