package gitbridge

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// `git add .` leaves out the edits of a file that has the skip-worktree or the assume-unchanged bit.
// Those bits commonly keep a local password out of a commit, so an import takes the index's version too.

// loadIndexVersions returns the index's version of each of the listing's flagged files that differs on disk.
func (l *workingTreeListing) loadIndexVersions(ctx context.Context, root *os.Root) (map[string]sourceFile, error) {
	var files []sourceFile
	for _, file := range l.flaggedFiles {
		// A sparse clone may lack the objects of absent files.
		if info, err := root.Lstat(file.path); err == nil && !info.IsDir() {
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		return nil, nil
	}
	reader, err := l.repository.openObjectReader(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	versions := map[string]sourceFile{}
	return versions, reader.readContents(files, func(index int, content []byte) {
		file := files[index]
		if info, onDisk, err := cursor.ReadFile(file.path); err != nil || localfs.GetMode(info) != file.mode || !bytes.Equal(onDisk, content) {
			file.size, file.indexContent = uint64(len(content)), &content
			versions[file.path] = file
		}
	})
}

func (r *importRun) reportIndexVersions(paths []string) {
	if len(paths) > 0 {
		r.result.Warnings = append(r.result.Warnings, fmt.Sprintf("%d files are marked skip-worktree or assume-unchanged, "+
			"and have the version of git's index; --gitignore=false would include their edits:%s", len(paths), formatPathList(paths)))
	}
}
