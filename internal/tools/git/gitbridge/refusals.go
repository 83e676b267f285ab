package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// maxReportedPaths bounds the paths that one error or warning names.
const maxReportedPaths = 20

var (
	errLostConflict    = errors.New("the import is incomplete")
	errUnknownDeletion = errors.New("imported from another commit or stored with one, and absent from the source, " +
		"whose history lacks that commit (in a shallow clone, run `git fetch --unshallow`)")
)

func (r *importRun) describeAmbiguousDeletion() error {
	return fmt.Errorf("imported from another repository, and the source has added and deleted other content at this path "+
		"(delete it with `cutlog rm --force%s` and repeat the import; to keep it, then revert that deletion)", r.options.ConnectionFlags)
}

// refusalList collects the files that keep an import from starting. It is safe for concurrent use.
type refusalList struct {
	mutex sync.Mutex
	count int
	lines []string
}

func (l *refusalList) add(path string, reason error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; l.count <= maxReportedPaths {
		l.lines = append(l.lines, fmt.Sprintf("\n  %s: %v", gitformat.QuotePath(path), reason))
	}
}

// buildError returns nil if the list is empty. causeFormat takes the count.
func (l *refusalList) buildError(causeFormat string) error {
	if l.count == 0 {
		return nil
	}
	slices.Sort(l.lines)
	return fmt.Errorf("nothing was imported, because "+causeFormat+":%s", l.count, strings.Join(l.lines, ""))
}

func (p *importPlan) describeRefusals(ctx context.Context) error {
	cause := "the store differs in %d files; --replace makes the store's tree equal to the source"
	if p.options.Replace {
		cause = "it would discard work on %d files that is in no export in the source; export and merge it first, or add --force"
	}
	if refusal := p.refusals.buildError(cause); refusal != nil {
		tree, err := loadExportedTree(ctx, p.store, p.lineage, p.existing.Position())
		if err != nil {
			return errors.Join(refusal, err)
		}
		if p.options.Replace && p.findResumedPosition() > 0 && tree.unfinished != nil && p.canResumeWithoutReplace(ctx) {
			refusal = fmt.Errorf("%w\nwithout --replace, the interrupted import resumes and keeps later edits", refusal)
		}
		return p.appendRemedy(ctx, refusal, tree.formatExportFlags(), p.describeDroppedReverts())
	}
	return p.describeDroppedReverts()
}

func (p *importPlan) describeDroppedReverts() error {
	refusal := p.droppedReverts.buildError("it would restore changes to %d files that agents reverted after their export; " +
		"git does not merge such a revert from a new branch or after a squash")
	if refusal == nil {
		return nil
	}
	keepRemedy, flags := "commit them in git, and import that commit", "--discard-reverts"
	if p.refusals.count > 0 {
		keepRemedy, flags = keepRemedy+" with --replace", "--replace "+flags
	}
	return fmt.Errorf("%w\nto keep the reverts, %s; `cutlog diff POSITION%s` shows the edits since an export"+
		"\nto discard them, repeat the import with %s", refusal, keepRemedy, p.options.ConnectionFlags, flags)
}

// canResumeWithoutReplace plans the import again. No job may be running.
func (r *importRun) canResumeWithoutReplace(ctx context.Context) bool {
	defer func(options ImportOptions) { r.options = options }(r.options)
	r.options.Replace = false
	plan := r.newPlan()
	return plan.compareTrees(ctx) == nil && plan.refusals.count == 0 && plan.droppedReverts.count == 0
}

func describeLoss(receipt client.Receipt) error {
	if len(receipt.Conflicts) == 0 {
		return fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
	}
	conflict := receipt.Conflicts[0]
	return fmt.Errorf("%w, because %q conflicts (%s) with the change of agent %s at position %d",
		errLostConflict, conflict.Path, conflict.Reason, conflict.Agent, conflict.Position)
}

// appendRemedy names the commands after which the import succeeds. nextRefusal, if set, remains after the export, and has its own remedy.
func (r *importRun) appendRemedy(ctx context.Context, refusal error, exportFlags string, nextRefusal error) error {
	source, isCommit := r.source.(commitSource)
	if !isCommit {
		return fmt.Errorf("%w\ncopy the work that must stay into the directory, and repeat the import with --replace --force", refusal)
	}
	branches, branchesErr := source.listBranches(ctx)
	previous, err := source.resolveCommit(ctx, r.lineage.newest.Commit)
	if branchesErr != nil || err != nil {
		return errors.Join(refusal, branchesErr, err)
	}
	if previous != r.lineage.newest.Commit {
		exportFlags += " --root"
	}
	exportFlags += r.options.ConnectionFlags
	refusal = fmt.Errorf("%w\nto keep the store's work on a branch, run `cutlog export %s --branch %s%s`",
		refusal, gitformat.QuoteShellWord(source.directory), selectUnusedBranch(branches, r.existing.Position()), exportFlags)
	if nextRefusal != nil {
		return errors.Join(refusal, nextRefusal)
	}
	return fmt.Errorf("%w, and repeat the import with --replace", refusal)
}
