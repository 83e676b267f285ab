package gitbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// The defaults of ImportOptions.
const (
	DefaultImportAgent = "import"
	DefaultImportTag   = protocol.DefaultImportTag
	DefaultJobCount    = 8
)

// ImportOptions are the parameters of Import.
type ImportOptions struct {
	// Source is a git repository or a plain directory.
	Source string
	// Ref is the commit to import from a repository. The default is HEAD.
	Ref string
	// AsDirectory imports the files on disk even if Source is a repository.
	AsDirectory bool
	// IncludeIgnored also imports the files of a directory that git would ignore.
	IncludeIgnored bool
	// Replace overwrites files that differ from the source, and deletes those that it lacks.
	Replace bool
	// Force lets Replace discard work that was not exported.
	Force bool
	// DiscardReverts imports a merged export's change although agents have reverted it, and no commit has that revert.
	DiscardReverts bool
	// JobCount logs are written in parallel, by the agents Agent-1, Agent-2 and so on, or by Agent if there is one.
	Agent    string
	JobCount int
	// Tag names the position at which the tree is complete.
	Tag string
	// ConnectionFlags, each after a space, end the cutlog commands that an error advises.
	ConnectionFlags string
	// ReportProgress, if set, is called after each change, by one goroutine at a time.
	ReportProgress func(ImportProgress)
	// MarkProgress is called, by any goroutine, whenever some files have been checked or saved.
	MarkProgress func()
}

// SelectsCommit reports whether the source is a commit, and not the files on disk.
func (o *ImportOptions) SelectsCommit() bool {
	return o.Ref != "" || !o.AsDirectory && isRepository(o.Source)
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
	// Warnings say what the import left out.
	Warnings []string `json:"warnings,omitempty"`
}

// Import saves a tree, and tags the position at which it is complete.
// Running it again skips the files that the store holds already.
func Import(ctx context.Context, store *client.Client, sequencers *control.Client, options ImportOptions) (*ImportResult, error) {
	options.Agent, options.Tag = cmp.Or(options.Agent, DefaultImportAgent), cmp.Or(options.Tag, DefaultImportTag)
	options.JobCount = cmp.Or(options.JobCount, DefaultJobCount)
	if err := protocol.ValidateTagName(options.Tag); err != nil {
		return nil, err
	}
	if protocol.IsImportRecordName(options.Tag) {
		return nil, fmt.Errorf("tag name %s is reserved for the records of imported commits", options.Tag)
	}
	root, err := os.OpenRoot(options.Source)
	if err != nil {
		return nil, fmt.Errorf("the source must be a local repository or directory: %w", err)
	}
	defer root.Close()
	directory := &directorySource{root: root, store: store, includesIgnored: options.IncludeIgnored}
	directory.indexVersions = map[string]map[string]sourceFile{}
	run := &importRun{store: store, sequencers: sequencers, options: options, source: directory, result: ImportResult{Tag: options.Tag}}
	if run.sourceID, err = computeSourceID(options.Source); err != nil {
		return nil, err
	}
	if !options.SelectsCommit() {
		run.directoryID = run.sourceID
	} else if err := run.selectCommit(ctx); err != nil {
		return nil, err
	}
	if err := run.validateSource(ctx); err != nil {
		return nil, err
	}
	if err := run.reportIgnoredPaths(directory.ignoredPaths); err != nil {
		return nil, err
	}
	run.reportIndexVersions(directory.indexPaths)
	if run.sparsePaths = directory.sparsePaths; len(run.sparsePaths) > 0 {
		run.result.Warnings = append(run.result.Warnings,
			fmt.Sprintf("%d tracked files are outside the sparse working tree, or absent and marked assume-unchanged, "+
				"and stay as the store has them", len(run.sparsePaths)))
	}
	run.sparseCheckouts = directory.sparseCheckouts
	run.result.Warnings = append(run.result.Warnings, run.sparseCheckouts.listWarnings()...)
	if isImported, err := run.findEarlierImport(ctx); err != nil {
		return nil, err
	} else if !isImported {
		if err := run.saveTree(ctx); err != nil {
			return nil, err
		}
	}
	return &run.result, sequencers.PutImportTag(ctx, options.Tag, run.result.Position)
}

func computeSourceID(source string) (string, error) {
	hostName, hostErr := os.Hostname()
	directory, err := resolveDirectory(source)
	return computeID(hostName, directory), cmp.Or(hostErr, err)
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
	reader, err := r.source.openContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	var refusals refusalList
	var previousPath string
	source, isCommit := r.source.(commitSource)
	hasher := newTreeHasher(gitformat.ObjectFormat(len(source.commit)), nil)
	for file, err := range r.source.listFiles(ctx) {
		if err != nil {
			return err
		}
		r.options.MarkProgress()
		header := change.Header{Operations: []change.Operation{{Kind: change.Put, Path: file.path, Mode: file.mode, Size: file.size}}}
		refusal := header.Validate(1)
		if refusal == nil && file.path <= previousPath {
			refusal = errors.New("the git tree has duplicate or unsorted entries")
		}
		// Only reading a file on disk shows that it can be read.
		if refusal == nil && (!isCommit || gitrules.NeedsValidation(file.path, file.mode)) {
			validateContent := func(_ int, content []byte) { refusal = gitrules.ValidateFile(file.path, file.mode, content) }
			if err := reader.readContents([]sourceFile{file}, validateContent); err != nil {
				return fmt.Errorf("nothing was imported: %w", err)
			}
		}
		if isCommit {
			hasher.addFile(file)
		}
		if refusal != nil {
			refusals.add(file.path, refusal)
		}
		previousPath, r.result.FileCount, r.result.ByteCount = file.path, r.result.FileCount+1, r.result.ByteCount+file.size
	}
	if err := refusals.buildError("cutlog refuses %d of the files"); err != nil || !isCommit {
		return err
	}
	return r.checkTreeID(ctx, source, hasher.computeTreeID())
}

func formatPathList(paths []string) (list string) {
	for _, path := range paths[:min(len(paths), maxReportedPaths)] {
		list += "\n  " + gitformat.QuotePath(path)
	}
	return list
}

func (r *importRun) reportIgnoredPaths(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	report := fmt.Sprintf("%d paths are ignored, which --gitignore=false would include:%s", len(paths), formatPathList(paths))
	if r.result.FileCount == 0 {
		return errors.New("nothing was imported, because " + report)
	}
	r.result.Warnings = append(r.result.Warnings, report)
	return nil
}

// findEarlierImport makes a repeated import of a commit do nothing, whatever agents have saved since.
func (r *importRun) findEarlierImport(ctx context.Context) (isImported bool, err error) {
	if r.result.Commit == "" || r.options.Replace {
		return false, nil
	}
	tags, err := r.store.ListTags(ctx)
	current := parseLineage(tags, unboundedPosition)
	if err != nil || current.newest.Commit != r.result.Commit {
		return false, err
	}
	// An unfinished import of which nothing remains, as after a rollback, does not count.
	attempts := slices.DeleteFunc(current.listUnfinished(), func(attempt importAttempt) bool { return attempt.Commit == "" })
	if len(attempts) > 0 {
		head, err := r.store.GetHead(ctx)
		if err != nil {
			return false, err
		}
		// partialEnd is 0 while its first change may be in flight.
		tree, err := loadExportedTree(ctx, r.store, lineage{attempts: attempts}, head.Position)
		if err != nil || tree.isPartial() || tree.partialEnd == 0 {
			return false, err
		}
	}
	r.result.Position, r.result.IsExact = current.newest.Position, isExactImport(current.newest)
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf("commit %s is imported already, so nothing was saved", r.result.Commit))
	return true, nil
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
			isSparse := r.sparsePaths[entry.Path] || r.sparseCheckouts.keepsPath(entry.Path)
			if (!hasFile || file.path != entry.Path) && !isSparse && !yield(sourceFile{path: entry.Path}, nil) {
				return
			}
		}
	}
}
