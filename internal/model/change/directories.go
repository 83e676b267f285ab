package change

import (
	"slices"
	"strings"
)

// MaxDirectories bounds the distinct directories above the paths of one change. Resolving costs as much for
// a directory as for a file, and every other change waits for it. Stored changes may have more, so Validate ignores it.
const MaxDirectories = 200_000

// CheckDirectoryCount applies MaxDirectories to a new change.
func (h *Header) CheckDirectoryCount() error {
	depthSum := 0
	for index := range h.Operations {
		depthSum += strings.Count(h.Operations[index].Path, "/")
	}
	if depthSum <= MaxDirectories {
		return nil
	}
	paths := make([]string, len(h.Operations))
	for index := range paths {
		paths[index] = h.Operations[index].Path
	}
	slices.Sort(paths)
	var counter DirectoryCounter
	for _, path := range paths {
		counter.AddPath(path)
	}
	return CheckLimit("directory count", counter.count, MaxDirectories)
}

// DirectoryCounter counts the directories above a series of paths: exactly if they are sorted, and otherwise some more than once.
type DirectoryCounter struct {
	previous string
	count    int
}

// AddPath returns the count, including the directories of path.
func (c *DirectoryCounter) AddPath(path string) int {
	sharedLength := 0
	for sharedLength < min(len(path), len(c.previous)) && path[sharedLength] == c.previous[sharedLength] {
		sharedLength++
	}
	c.previous, c.count = path, c.count+strings.Count(path[sharedLength:], "/")
	return c.count
}
