package lineage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

const (
	exportRecordDirectory = "cutlog/exports-v1"
	exportRefPrefix       = "refs/cutlog/exports/"
)

// Export says that Commit was made from the tree at Position. A repository may lack the commit.
type Export struct {
	Commit string
	// A record of the store has only a Position. Any other source may be of another cluster: see BelongsTo.
	Trailers
	// HasPrefix means that Commit has only the changes below one directory.
	HasPrefix bool
	// IsRewritten means that Commit only quotes the trailers of the export, as a squash or a cherry-pick does.
	IsRewritten bool
}

// BelongsTo reports whether the export is of the history that ends at snapshot.
func (e Export) BelongsTo(ctx context.Context, store *client.Client, snapshot client.Snapshot) (bool, error) {
	if isInRange := e.Position > 0 && e.Position <= snapshot.Position(); !isInRange || e.HistoryHash == "" {
		return isInRange, nil
	}
	head, err := store.NewSnapshot(e.Position).GetHead(ctx)
	return head.HistoryHash.String() == e.HistoryHash, err
}

// RecordExport records that commit has the tree of trailers: in the store or, with a token that may only read, in the git directory.
func RecordExport(ctx context.Context, sequencers *control.Client, repository *gitrepo.Repository, commit string, trailers Trailers) error {
	record := protocol.ExportRecord{Commit: commit, Position: trailers.Position, HasPrefix: trailers.Prefix != ""}
	err := sequencers.PutImportTag(ctx, record.FormatTagName(), 0)
	if !errors.Is(err, client.ErrPermissionDenied) && !errors.Is(err, client.ErrLimitExceeded) {
		return err
	}
	gitDirectory, err := repository.GetCommonDirectory(ctx)
	if err != nil {
		return err
	}
	directory := filepath.Join(gitDirectory, exportRecordDirectory)
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	// No collection keeps the tree of such an export, so a ref keeps its commit after the branch is deleted.
	name := fmt.Sprintf("%d-%s", trailers.Position, commit)
	if _, err := repository.RunGit(ctx, "update-ref", exportRefPrefix+name, commit); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, name), []byte(trailers.Format()), 0o666)
}

// ListRecordedExports returns the exports that tags and the git directory of repository record.
func ListRecordedExports(ctx context.Context, tags []client.Tag, repository *gitrepo.Repository) (exports []Export, _ error) {
	for _, record := range protocol.ParseExportRecords(tags) {
		exports = append(exports, Export{Commit: record.Commit, Trailers: Trailers{Position: record.Position}, HasPrefix: record.HasPrefix})
	}
	gitDirectory, err := repository.GetCommonDirectory(ctx)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(gitDirectory, exportRecordDirectory)
	records, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, record := range records {
		trailers, err := os.ReadFile(filepath.Join(directory, record.Name()))
		if err != nil {
			return nil, err
		}
		if _, commit, _ := strings.Cut(record.Name(), "-"); gitrules.IsObjectID(commit) {
			exports = append(exports, parseTrailers(commit, trailers, false)...)
		}
	}
	return exports, nil
}

func parseTrailers(commit string, text []byte, isRewritten bool) (exports []Export) {
	for _, match := range copiedTrailersPattern().FindAllSubmatch(text, -1) {
		trailers := newTrailers(match[1:])
		exports = append(exports, Export{commit, trailers, trailers.Prefix != "", isRewritten})
	}
	return exports
}

// ListCommittedExports returns the exports that are named by the trailers of the commits which Repository.ListCommits selects.
// parents has the first parent of each exported commit.
func ListCommittedExports(
	ctx context.Context, repository *gitrepo.Repository, included, excluded []string, options ...string,
) (exports []Export, parents map[string]bool, _ error) {
	commits, err := repository.ListCommits(ctx, included, excluded, append(options, "--grep=Cutlog-Position: ")...)
	if err != nil || len(commits) == 0 {
		return nil, nil, err
	}
	reader, err := repository.OpenObjectReader(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	var commitIDs []string
	for _, commit := range commits {
		commitIDs = append(commitIDs, commit.ID)
	}
	parents = map[string]bool{}
	err = reader.ReadObjects(commitIDs, func(index int, content []byte) {
		exported := ParseExportedCommit(content)
		if exported == nil {
			exports = append(exports, parseTrailers(commitIDs[index], content, true)...)
			return
		}
		exports = append(exports, Export{Commit: commitIDs[index], Trailers: exported.Trailers, HasPrefix: exported.Prefix != ""})
		parents[exported.FirstParent] = true
	})
	return exports, parents, err
}

// ReadPrefix returns the directory to which the export of commit is limited.
func ReadPrefix(ctx context.Context, repository *gitrepo.Repository, commit string) (string, error) {
	content, err := repository.RunGit(ctx, "cat-file", "commit", commit)
	if exported := ParseExportedCommit([]byte(content + "\n")); exported != nil {
		return exported.Prefix, err
	}
	return "", err
}
