// Package pathset has operations on sets of slash-separated paths, and formats them for messages.
package pathset

import (
	"fmt"
	"path"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// MaxReportedPaths bounds the paths that one error or warning names.
const MaxReportedPaths = 20

// AddAncestors adds the directories above filePath to directories.
func AddAncestors(directories map[string]bool, filePath string) {
	for directory := path.Dir(filePath); directory != "." && !directories[directory]; directory = path.Dir(directory) {
		directories[directory] = true
	}
}

// HasCollision reports whether filePath is one of directories, or is below one of files.
func HasCollision(filePath string, files, directories map[string]bool) bool {
	for index := range len(filePath) {
		if filePath[index] == '/' && files[filePath[:index]] {
			return true
		}
	}
	return directories[filePath]
}

// FormatList starts an indented line for each of the first MaxReportedPaths paths.
func FormatList(paths []string) string {
	var list strings.Builder
	for _, path := range paths[:min(len(paths), MaxReportedPaths)] {
		fmt.Fprintf(&list, "\n  %s", gitformat.QuotePath(path))
	}
	return list.String()
}
