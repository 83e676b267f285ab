// Package gitimport saves a git commit or a directory in the store, and records its lineage.
package gitimport

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/dirsource"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/storemerge"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// The defaults of Options.
const (
	DefaultAgent    = "import"
	DefaultTag      = protocol.DefaultImportTag
	DefaultJobCount = 8
)

// Options are the parameters of Import.
type Options struct {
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
	// Winner, if set, is protocol.StoreWins or protocol.SourceWins, and resolves the conflicts of a merge.
	Winner string
	// IsDryRun lists the changes in Result.Changes, and saves nothing.
	IsDryRun bool
	// JobCount logs are written in parallel, by the agents Agent-1, Agent-2 and so on, or by Agent if there is one.
	Agent    string
	JobCount int
	// Tag names the position at which the tree is complete.
	Tag string
	// ConnectionFlags, each after a space, end the cutlog commands that an error advises.
	ConnectionFlags string
	// ReportProgress, if set, is called after each merge and each change, by one goroutine at a time.
	ReportProgress func(Progress)
	// MarkProgress is called, by any goroutine, whenever some files have been checked or saved.
	MarkProgress func()
}

// SelectsCommit reports whether the source is a commit, and not the files on disk.
func (o *Options) SelectsCommit() bool {
	return o.Ref != "" || !o.AsDirectory && gitrepo.IsRepository(o.Source)
}

// Progress counts the files and bytes that the import considers: those that a merge writes, or otherwise all of the source's.
type Progress struct {
	FileCount uint64 `json:"files"`
	ByteCount uint64 `json:"bytes"`
	// The done counts include the files that the store held already.
	DoneFileCount uint64 `json:"-"`
	DoneByteCount uint64 `json:"-"`
}

// Result describes a complete import, or what a dry run would do.
type Result struct {
	Progress
	// Commit is empty for a plain directory.
	Commit       string `json:"commit,omitempty"`
	Position     uint64 `json:"position"`
	Tag          string `json:"tag"`
	SavedCount   uint64 `json:"saved"`
	DeletedCount uint64 `json:"deleted"`
	// IsExact means that the tree at Position holds the source and nothing else.
	IsExact bool `json:"exact"`
	// Changes is set only by a dry run.
	Changes []FileChange        `json:"changes,omitempty"`
	Renames []storemerge.Rename `json:"renames,omitempty"`
	// ResolvedConflicts are those that Options.Winner decided.
	ResolvedConflicts []storemerge.Conflict `json:"resolved_conflicts,omitempty"`
	// RemovedEdits are the agents' edits that Options.Replace removed.
	RemovedEdits []RemovedEdit `json:"removed_edits,omitempty"`
	// Warnings say what the import left out.
	Warnings []string `json:"warnings,omitempty"`
}

// FileChange is a put or a deletion.
type FileChange struct {
	Path       string `json:"path"`
	IsDeletion bool   `json:"deleted"`
}

// RemovedEdit is a path whose state an agent saved at Position. If that was collected, it may have been an import, or earlier.
type RemovedEdit struct {
	Path     string `json:"path"`
	Position uint64 `json:"position"`
}

type importRun struct {
	store      *client.Client
	sequencers *control.Client
	options    Options
	source     gitrepo.Source
	// sourceID identifies the source's path on this host. directoryID is sourceID, or "" if the source is a commit.
	sourceID, directoryID string
	// isOutsideSource, if set, selects the stored files that the source does not cover: a sparse directory's, or other repositories'.
	isOutsideSource func(path string) bool
	tags            []client.Tag
	lineage         lineage.Lineage
	retention       client.Retention
	// head is the store before this run. It includes every change of an interrupted run.
	head   client.Snapshot
	writer *changeWriter
	result Result
}

// Import saves a tree, and tags the position at which it is complete. A commit is merged with the store's changes.
// If that conflicts, the error is a *ConflictError. Running Import again finishes an interrupted run.
func Import(ctx context.Context, store *client.Client, sequencers *control.Client, options Options) (*Result, error) {
	options.Agent, options.Tag = cmp.Or(options.Agent, DefaultAgent), cmp.Or(options.Tag, DefaultTag)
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
	run := &importRun{store: store, sequencers: sequencers, options: options, result: Result{Tag: options.Tag}}
	run.writer = &changeWriter{importRun: run, agents: make([]*client.Agent, options.JobCount)}
	defer run.writer.closeAgents(ctx)
	if run.sourceID, err = computeSourceID(options.Source); err != nil {
		return nil, err
	}
	if options.SelectsCommit() {
		err = run.importCommit(ctx)
	} else {
		err = run.importDirectory(ctx, dirsource.NewSource(root, store, options.IncludeIgnored))
	}
	if err != nil {
		return nil, err
	}
	if options.IsDryRun {
		slices.SortFunc(run.result.Changes, func(left, right FileChange) int { return strings.Compare(left.Path, right.Path) })
		return &run.result, nil
	}
	return &run.result, sequencers.PutImportTag(ctx, options.Tag, run.result.Position)
}

func computeSourceID(source string) (string, error) {
	hostName, hostErr := os.Hostname()
	directory, err := localfs.ResolveDirectory(source)
	return lineage.ComputeID(hostName, directory), cmp.Or(hostErr, err)
}

func (r *importRun) addWarning(format string, arguments ...any) {
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(format, arguments...))
}

// loadStoreState fences an interrupted run. It reads the records before the head, so that none is after it.
func (r *importRun) loadStoreState(ctx context.Context) (err error) {
	if err := r.writer.openAgents(ctx); err != nil {
		return err
	}
	if r.tags, err = r.store.ListTags(ctx); err != nil {
		return err
	}
	if r.retention, err = r.store.GetRetention(ctx); err != nil {
		return err
	}
	head, err := r.store.GetHead(ctx)
	r.head, r.lineage = r.store.NewSnapshot(head.Position), lineage.Parse(r.tags, lineage.UnboundedPosition)
	r.result.Position, r.writer.pacer = head.Position, &pacer{jobCount: r.options.JobCount, startPosition: head.Position}
	return err
}

func (r *importRun) formatMessage() string {
	if r.result.Commit != "" {
		return lineage.CommitMessagePrefix + r.result.Commit
	}
	return lineage.DirectoryMessagePrefix + filepath.Base(r.options.Source)
}

// listSurplusFiles yields the deletion of each file of snapshot that the source lacks, by merging the two sorted listings.
func (r *importRun) listSurplusFiles(ctx context.Context, snapshot client.Snapshot) iter.Seq2[gitrepo.File, error] {
	return func(yield func(gitrepo.File, error) bool) {
		if snapshot.Position() == 0 {
			return
		}
		pullFile, stopPulling := iter.Pull2(r.source.ListFiles(ctx))
		defer stopPulling()
		file, sourceErr, hasFile := pullFile()
		for entry, err := range snapshot.ListFiles(ctx, "") {
			for hasFile && sourceErr == nil && file.Path < entry.Path {
				file, sourceErr, hasFile = pullFile()
			}
			if err := cmp.Or(err, sourceErr); err != nil {
				yield(gitrepo.File{}, err)
				return
			}
			isSparse := r.isOutsideSource != nil && r.isOutsideSource(entry.Path)
			if (!hasFile || file.Path != entry.Path) && !isSparse && !yield(gitrepo.File{Path: entry.Path}, nil) {
				return
			}
		}
	}
}
