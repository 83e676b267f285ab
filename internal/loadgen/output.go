package loadgen

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

// A worker's files are named outputNamePrefix, the run ID, the worker index and one of these extensions.
const (
	RecordExtension  = ".records"
	ReportExtension  = ".json"
	outputNamePrefix = "bench-"
)

// FindOutputFiles returns the roots that are files, and the workers' files with
// the given extension below the roots that are directories.
func FindOutputFiles(roots []string, extension string) (paths []string, err error) {
	for _, root := range roots {
		initialCount := len(paths)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (path == root || strings.HasPrefix(entry.Name(), outputNamePrefix) && filepath.Ext(path) == extension) {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if len(paths) == initialCount {
			return nil, fmt.Errorf("%s holds no %s*%s file", root, outputNamePrefix, extension)
		}
	}
	return paths, nil
}
