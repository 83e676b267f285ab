package displaced

import (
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

// Warning says why a local version of Path is preserved, and where.
type Warning struct{ Path, Reason string }

// PreserveFile moves a local version of path from currentPath to the preserved file name, and queues a warning.
func (f *Files) PreserveFile(path, currentPath, name, reason string) error {
	err := errors.Join(localfs.CreateDirectories(f.root, preservedDirectory), localfs.CreateDirectories(f.root, unreportedDirectory))
	if err != nil {
		return err
	}
	if err := f.root.WriteFile(unreportedDirectory+"/"+name, []byte(path+"\x00"+reason), 0o666); err != nil {
		return err
	}
	return f.root.Rename(currentPath, preservedDirectory+"/"+name)
}

// describePreservedFile uses the file's warning, which format version 1 deleted once it was printed.
func (f *Files) describePreservedFile(name string) Warning {
	preservedPath := preservedDirectory + "/" + name
	for _, directory := range []string{unreportedDirectory, reportedDirectory} {
		warning, _ := f.root.ReadFile(directory + "/" + name)
		if path, reason, ok := strings.Cut(string(warning), "\x00"); ok {
			return Warning{path, reason + "; that version is in " + preservedPath}
		}
	}
	return Warning{preservedPath, "it is a local version that could not return to its path"}
}

// IsPreserved reports whether the preserved file name exists.
func (f *Files) IsPreserved(name string) bool {
	_, err := f.root.Lstat(preservedDirectory + "/" + name)
	return !localfs.IsAbsent(err)
}

// describePreservedFiles describes each preserved file whose name is in directory.
func (f *Files) describePreservedFiles(directory string) (preserved []Warning, err error) {
	entries, err := f.listDirectory(directory)
	for _, entry := range entries {
		if f.IsPreserved(entry.Name()) {
			preserved = append(preserved, f.describePreservedFile(entry.Name()))
		}
	}
	return preserved, err
}

// ListUnreportedFiles describes the preserved files until MarkPreservedFilesReported is called.
func (f *Files) ListUnreportedFiles() ([]Warning, error) {
	return f.describePreservedFiles(unreportedDirectory)
}

// ListPreservedFiles describes the local versions that are in the state directory until the user deletes them.
func (f *Files) ListPreservedFiles() ([]Warning, error) {
	return f.describePreservedFiles(preservedDirectory)
}

// MarkPreservedFilesReported must follow the output of the warnings.
func (f *Files) MarkPreservedFilesReported() error {
	entries, err := f.listDirectory(unreportedDirectory)
	for _, entry := range entries {
		name := "/" + entry.Name()
		err = errors.Join(err, localfs.CreateDirectories(f.root, reportedDirectory),
			f.root.Rename(unreportedDirectory+name, reportedDirectory+name))
	}
	return err
}

// PrunePreservedFiles deletes the files that are unedited after uneditedRetention, and the warnings of deleted files.
func (f *Files) PrunePreservedFiles(now time.Time) error {
	warnings, err := f.listDirectory(reportedDirectory)
	for _, warning := range warnings {
		name := warning.Name()
		info, statErr := warning.Info()
		if statErr == nil && now.Sub(info.ModTime()) > uneditedRetention && f.isPreservedFileUnedited(name) {
			err = errors.Join(err, f.root.Remove(preservedDirectory+"/"+name))
		}
		if !f.IsPreserved(name) {
			err = errors.Join(err, f.root.Remove(reportedDirectory+"/"+name))
		}
	}
	return err
}

// isPreservedFileUnedited reports whether name ends with the SHA-256 of the file's content.
func (f *Files) isPreservedFileUnedited(name string) bool {
	_, expectedSHA256, hasHash := strings.Cut(name, "-")
	if !hasHash {
		return false
	}
	actualSHA256, err := f.hashFile(preservedDirectory + "/" + name)
	return err == nil && actualSHA256 == expectedSHA256
}
