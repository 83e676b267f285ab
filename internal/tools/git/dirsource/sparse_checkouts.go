package dirsource

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// sparseCheckouts are the checkouts with prefixes in one listing of a directory. Its paths are relative to the import's source.
type sparseCheckouts struct {
	// prefixes maps the directory of each checkout to its prefixes.
	prefixes map[string][]string
	// listedFiles and listedDirectories have the source's paths, from the first such checkout on.
	listedFiles, listedDirectories map[string]bool
}

func newSparseCheckouts() sparseCheckouts {
	return sparseCheckouts{map[string][]string{}, map[string]bool{}, map[string]bool{}}
}

func (s sparseCheckouts) addPrefixes(directoryPath string, prefixes []string) {
	for _, prefix := range prefixes {
		s.prefixes[directoryPath] = append(s.prefixes[directoryPath], localfs.JoinPath(directoryPath, prefix))
	}
}

func (s sparseCheckouts) addListedFile(path string) {
	if len(s.prefixes) > 0 {
		s.listedFiles[path] = true
		pathset.AddAncestors(s.listedDirectories, path)
	}
}

// keepsPath reports whether the stored file at path is outside a checkout's prefixes, and collides with no file of the source.
func (s sparseCheckouts) keepsPath(path string) bool {
	for directoryPath, prefixes := range s.prefixes {
		isInside := slices.ContainsFunc(prefixes, func(prefix string) bool { return change.HasPrefix(path, prefix) })
		if change.HasPrefix(path, directoryPath) && !isInside {
			return !pathset.HasCollision(path, s.listedFiles, s.listedDirectories)
		}
	}
	return false
}

func (s sparseCheckouts) listWarnings() (warnings []string) {
	for _, prefixes := range s.prefixes {
		warnings = append(warnings,
			fmt.Sprintf("stored files that a sparse checkout lacks stay, unless they are in one of its prefixes:%s", pathset.FormatList(prefixes)))
	}
	slices.Sort(warnings)
	return warnings
}
