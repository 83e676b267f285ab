package dirsource

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// `git add .` leaves out the edits of a file that has the skip-worktree or the assume-unchanged bit.
// Those bits commonly keep a local password out of a commit, so an import takes the index's version too.

// loadIndexVersions returns the index's version of each of the listing's flagged files that was edited on disk.
func (l *workingTreeListing) loadIndexVersions(ctx context.Context, root *os.Root) (map[string]gitrepo.File, error) {
	if len(l.flaggedFiles) == 0 {
		return nil, nil
	}
	stats, err := loadIndexStats(ctx, l.repository)
	if err != nil {
		return nil, err
	}
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	var editedFiles []gitrepo.File
	for _, indexPath := range slices.Sorted(maps.Keys(l.flaggedFiles)) {
		file := l.flaggedFiles[indexPath]
		info, err := os.Lstat(filepath.Join(root.Name(), file.Path))
		if err != nil || info.IsDir() { // a sparse clone may lack the objects of absent files
			continue
		}
		// The cached stat data decides first, because a clean filter changes the content, and an import runs none.
		hasCachedStat := stats[indexPath] == indexStat{info.ModTime().UnixNano(), uint32(info.Size())}
		if localfs.GetMode(info) != file.Mode || !hasCachedStat && !hasIndexContent(cursor, file) {
			editedFiles = append(editedFiles, file)
		}
	}
	reader, err := l.repository.OpenObjectReader(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	versions := map[string]gitrepo.File{}
	return versions, reader.ReadContents(editedFiles, func(index int, content []byte) {
		file := editedFiles[index]
		file.Size, file.IndexContent = uint64(len(content)), &content
		versions[file.Path] = file
	})
}

// hasIndexContent reports whether the content on disk is that of file.ObjectID, apart from CRLF line endings and Git LFS.
func hasIndexContent(cursor *localfs.Cursor, file gitrepo.File) bool {
	_, content, err := cursor.ReadFile(file.Path)
	format := gitformat.ObjectFormat(len(file.ObjectID))
	return err == nil && (format.ComputeObjectID("blob", content) == file.ObjectID ||
		format.ComputeObjectID("blob", bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))) == file.ObjectID ||
		format.ComputeObjectID("blob", formatLFSPointer(content)) == file.ObjectID)
}

// formatLFSPointer returns what the clean filter of Git LFS makes of content.
func formatLFSPointer(content []byte) []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256(content), len(content))
}

// indexStat is the stat data that git cached when a file on disk last matched its index entry.
type indexStat struct {
	modificationNanoseconds int64
	size                    uint32
}

// loadIndexStats omits an entry that does not parse, and one as new as the index: a later edit may have the same timestamp.
func loadIndexStats(ctx context.Context, repository *gitrepo.Repository) (map[string]indexStat, error) {
	gitDirectory, err := repository.RunGit(ctx, "rev-parse", "--absolute-git-dir")
	if err != nil {
		return nil, err
	}
	indexInfo, err := os.Stat(filepath.Join(gitDirectory, "index"))
	if err != nil {
		return nil, err
	}
	output, err := repository.RunGit(ctx, "ls-files", "-z", "--debug")
	stats := map[string]indexStat{}
	// An entry is its path, a NUL, and five lines: ctime, mtime, device, owner and size.
	for output += "\n"; ; {
		path, remainder, _ := strings.Cut(output, "\x00")
		lines := strings.SplitN(remainder, "\n", 6)
		if len(lines) < 6 {
			return stats, err
		}
		var seconds, nanoseconds int64
		var size uint32
		_, scanErr := fmt.Sscanf(lines[1]+lines[4], " mtime: %d:%d size: %d", &seconds, &nanoseconds, &size)
		if modificationTime := time.Unix(seconds, nanoseconds); scanErr == nil && modificationTime.Before(indexInfo.ModTime()) {
			stats[path] = indexStat{modificationTime.UnixNano(), size}
		}
		output = lines[5]
	}
}
