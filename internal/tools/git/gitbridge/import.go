package gitbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// The defaults of ImportOptions.
const (
	DefaultImportAgent = "import"
	DefaultImportTag   = "import"
	DefaultJobCount    = 8
)

const maxReportedRefusals = 20

// ImportOptions are the parameters of Import.
type ImportOptions struct {
	// Source is a git repository or a plain directory.
	Source string
	// Ref is the commit to import from a repository. The default is HEAD.
	Ref string
	// AsDirectory imports the files on disk even if Source is a repository.
	AsDirectory bool
	// HonorGitignore leaves out a plain directory's ignored files.
	HonorGitignore bool
	// Replace overwrites files that differ from the source, and deletes those that it lacks.
	Replace bool
	// JobCount logs are written in parallel, by the agents Agent-1, Agent-2 and so on, or by Agent if there is one.
	Agent    string
	JobCount int
	// Tag names the position at which the tree is complete.
	Tag string
	// ReportProgress, if set, is called after each change, by one goroutine at a time.
	ReportProgress func(ImportProgress)
}

// ImportProgress counts the source's files and bytes.
type ImportProgress struct {
	FileCount uint64 `json:"files"`
	ByteCount uint64 `json:"bytes"`
	// The done counts include the files that the store held already.
	DoneFileCount uint64 `json:"-"`
	DoneByteCount uint64 `json:"-"`
}

// ImportResult describes a complete import.
type ImportResult struct {
	ImportProgress
	// Commit is empty for a plain directory.
	Commit       string `json:"commit,omitempty"`
	Position     uint64 `json:"position"`
	Tag          string `json:"tag"`
	SavedCount   uint64 `json:"saved"`
	DeletedCount uint64 `json:"deleted"`
	// IsExact means that the tree at Position holds the source and nothing else.
	IsExact bool `json:"exact"`
}

// Import saves a tree, and tags the position at which it is complete. It keeps no
// state of its own: running it again skips the files that the store holds already.
func Import(ctx context.Context, store *client.Client, options ImportOptions) (*ImportResult, error) {
	options.Agent, options.Tag = cmp.Or(options.Agent, DefaultImportAgent), cmp.Or(options.Tag, DefaultImportTag)
	options.JobCount = cmp.Or(options.JobCount, DefaultJobCount)
	if err := control.ValidateTagName(options.Tag); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(options.Source)
	if err != nil {
		return nil, fmt.Errorf("the source must be a local repository or directory: %w", err)
	}
	defer root.Close()
	run := &importRun{store: store, options: options, source: directorySource{root, options.HonorGitignore}, result: ImportResult{Tag: options.Tag}}
	if options.Ref != "" || !options.AsDirectory && isRepository(options.Source) {
		if err := run.selectCommit(ctx); err != nil {
			return nil, err
		}
	}
	if err := run.validateSource(ctx); err != nil {
		return nil, err
	}
	if isImported, err := run.findEarlierImport(ctx); err != nil {
		return nil, err
	} else if !isImported {
		if err := run.saveTree(ctx); err != nil {
			return nil, err
		}
	}
	return &run.result, store.SetTag(ctx, options.Tag, run.result.Position)
}

func (r *importRun) selectCommit(ctx context.Context) error {
	opened, err := openRepository(r.options.Source)
	if err != nil {
		return err
	}
	ref := cmp.Or(r.options.Ref, "HEAD")
	if r.result.Commit, err = opened.resolveCommit(ctx, ref); err == nil && r.result.Commit == "" {
		return fmt.Errorf("%q names no commit in %s; use --ref, or --directory for the files on disk", ref, r.options.Source)
	}
	r.source = commitSource{opened, r.result.Commit}
	return err
}

// validateSource counts the files, and names those that the store would refuse before anything is saved.
func (r *importRun) validateSource(ctx context.Context) error {
	var refusals []error
	var refusalCount int
	var previousPath string
	for file, err := range r.source.listFiles(ctx) {
		if err != nil {
			return err
		}
		header := change.Header{Operations: []change.Operation{{Kind: change.Put, Path: file.path, Mode: file.mode, Size: file.size}}}
		if err = header.Validate(1); err == nil && file.path <= previousPath {
			err = errors.New("the git tree has duplicate or unsorted entries")
		}
		if err != nil {
			if refusalCount++; refusalCount <= maxReportedRefusals {
				refusals = append(refusals, fmt.Errorf("  %s: %w", gitformat.QuotePath(file.path), err))
			}
		}
		previousPath, r.result.FileCount, r.result.ByteCount = file.path, r.result.FileCount+1, r.result.ByteCount+file.size
	}
	if refusalCount > 0 {
		return fmt.Errorf("nothing was imported, because cutlog refuses %d of the files:\n%w", refusalCount, errors.Join(refusals...))
	}
	return nil
}

// findEarlierImport makes a second import of a commit do nothing, whatever agents have saved since.
func (r *importRun) findEarlierImport(ctx context.Context) (isImported bool, err error) {
	if r.result.Commit == "" || r.options.Replace {
		return false, nil
	}
	tags, err := r.store.ListTags(ctx)
	for _, earlier := range parseImportTags(tags) {
		if earlier.commit == r.result.Commit {
			r.result.Position, r.result.IsExact, isImported = earlier.position, earlier.isExact, true
		}
	}
	return isImported, err
}

// listSurplusFiles yields the stored files that the source lacks, by merging the two sorted listings.
func (r *importRun) listSurplusFiles(ctx context.Context) iter.Seq2[sourceFile, error] {
	return func(yield func(sourceFile, error) bool) {
		pullFile, stopPulling := iter.Pull2(r.source.listFiles(ctx))
		defer stopPulling()
		file, sourceErr, hasFile := pullFile()
		for entry, err := range r.existing.ListFiles(ctx, "") {
			for hasFile && sourceErr == nil && file.path < entry.Path {
				file, sourceErr, hasFile = pullFile()
			}
			if err := cmp.Or(err, sourceErr); err != nil {
				yield(sourceFile{}, err)
				return
			}
			if (!hasFile || file.path != entry.Path) && !yield(sourceFile{path: entry.Path}, nil) {
				return
			}
		}
	}
}

// The tag git-COMMIT records an import, so that export finds its parent commit.
const (
	importTagPrefix = "git-"
	// mixedTagSuffix marks a position at which the store also held other files or edits.
	mixedTagSuffix = "-mixed"
)

// importRecord is a commit that is complete at position.
type importRecord struct {
	commit   string
	position uint64
	isExact  bool
}

func (i importRecord) formatTagName() string {
	if i.isExact {
		return importTagPrefix + i.commit
	}
	return importTagPrefix + i.commit + mixedTagSuffix
}

// parseImportTags returns the imports in position order.
func parseImportTags(tags []client.Tag) (imports []importRecord) {
	for _, tag := range tags {
		name, hasPrefix := strings.CutPrefix(tag.Name, importTagPrefix)
		if commit, isMixed := strings.CutSuffix(name, mixedTagSuffix); hasPrefix && gitrules.IsObjectID(commit) {
			imports = append(imports, importRecord{commit, tag.Position, !isMixed})
		}
	}
	slices.SortStableFunc(imports, func(left, right importRecord) int { return cmp.Compare(left.position, right.position) })
	return imports
}
