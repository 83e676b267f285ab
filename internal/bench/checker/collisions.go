package checker

import (
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// collisionChecker checks the winners of one change's path collisions.
type collisionChecker struct {
	*model
	published *change.Published
	// sortedPaths holds the live files of each named winner, by its position, and the change's own puts at 0.
	sortedPaths map[uint64][]string
}

func (c *collisionChecker) indexPaths() {
	c.sortedPaths = map[uint64][]string{}
	for _, conflict := range c.published.Conflicts {
		c.sortedPaths[conflict.Position] = nil
	}
	for _, operation := range c.published.Operations {
		if operation.Kind == change.Put {
			c.sortedPaths[0] = append(c.sortedPaths[0], operation.Path)
		}
	}
	// A scan of all files is slow, but few changes have collisions.
	for path, file := range c.files {
		if paths, isNamed := c.sortedPaths[file.position]; isNamed && file.exists {
			c.sortedPaths[file.position] = append(paths, path)
		}
	}
	for _, paths := range c.sortedPaths {
		slices.Sort(paths)
	}
}

// isWinner reports whether conflict names a change that put a file
// which is an ancestor or a descendant of conflict.Path. It names no change if
// the other file is in the losing change itself.
func (c *collisionChecker) isWinner(conflict change.Conflict) bool {
	if c.sortedPaths == nil {
		c.indexPaths()
	}
	paths, expectedAgent := c.sortedPaths[conflict.Position], ""
	if conflict.Position != 0 && len(paths) > 0 {
		expectedAgent = conflict.Agent // the writer of a collected version is unknown
		if writer := c.files[paths[0]].writer; writer != nil {
			expectedAgent = writer.name
		}
	}
	index, _ := slices.BinarySearch(paths, conflict.Path+"/")
	isRelated := index < len(paths) && strings.HasPrefix(paths[index], conflict.Path+"/")
	for parent := getParentPath(conflict.Path); parent != "" && !isRelated; parent = getParentPath(parent) {
		_, isRelated = slices.BinarySearch(paths, parent)
	}
	return isRelated && conflict.Agent == expectedAgent
}
