// Package rebase merges a change that lost onto the current versions of its files, for the Go client and the gateway.
// It only reads: the agent saves the result as its next change. docs/rebase.md has the rules.
package rebase

import (
	"context"
	"iter"
	"maps"

	"github.com/civet-labs/cutlog/internal/access/fileidentity"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// store is the part of reader.Reader that a rebase uses. ReadEntries omits the versions that do not decode.
type store interface {
	fileidentity.History
	GetRetention(ctx context.Context) (cluster.Retention, error)
	FindChange(ctx context.Context, agent string, sequence uint64) (*change.Published, error)
	StatFilesAt(ctx context.Context, at string, paths []string) (uint64, []change.Entry, error)
	StatFiles(ctx context.Context, position uint64, paths []string) ([]change.Entry, error)
	StatVersion(ctx context.Context, path string, version uint64) (change.Entry, error)
	ReadEntries(ctx context.Context, entries iter.Seq[change.Entry]) iter.Seq2[reader.File, error]
}

// Memory is the budget of a process that rebases for others.
type Memory interface {
	// ReserveContent covers files that are about to be read.
	ReserveContent(ctx context.Context, byteCount int64) (release func(), err error)
	// ReserveMerge covers one merge, of at most GetMergeLimit bytes. Its caller holds a reservation of ReserveContent.
	ReserveMerge(ctx context.Context, byteCount int64) (release func(), err error)
	GetMergeLimit() int64
}

// Change is a change that lost.
type Change struct {
	receipt change.Receipt
	files   []save.File
	// storedPuts has the entry of each put whose content is not in files, by index.
	storedPuts map[int]change.Entry
}

// NewChange returns the change of an agent that still has its files.
func NewChange(receipt change.Receipt, files []save.File) *Change {
	return &Change{receipt: receipt, files: files}
}

// NewStoredChange returns a change of the history, whose content a rebase reads when it needs it.
func NewStoredChange(published *change.Published) *Change {
	lost := &Change{published.Receipt, make([]save.File, len(published.Operations)), maps.Collect(published.ListPuts())}
	for index, operation := range published.Operations {
		lost.files[index] = save.File{
			Kind: operation.Kind, Path: operation.Path, BaseVersion: operation.BaseVersion, BaseSequence: operation.BaseSequence,
			Mode: operation.Mode,
		}
	}
	return lost
}

// CheckReceipt returns the error of a rebase that the receipt alone rules out, or nil.
func (c *Change) CheckReceipt() error {
	if c.receipt.Status != change.StatusConflict {
		return apierror.New(apierror.InvalidArgument, "change %d of agent %s has status %s, and only a conflict can be rebased",
			c.receipt.Sequence, c.receipt.Agent, c.receipt.Status)
	}
	kinds := make(map[string]change.Kind, len(c.files))
	for _, file := range c.files {
		kinds[file.Path] = file.Kind
	}
	var conflicts conflictList
	for _, conflict := range c.receipt.Conflicts {
		if conflict.Reason != change.VersionMismatch {
			conflicts.add(conflict.Path, "it lost with "+conflict.Reason.String())
		} else if kind := kinds[conflict.Path]; kind != change.Put {
			conflicts.add(conflict.Path, mismatchCauses[kind])
		}
	}
	return conflicts.toError(c.receipt)
}

// Options say what a rebase merges onto, and what it returns.
type Options struct {
	// At names the position, as in a read. It must not precede the lost change.
	At string
	// OmitsUnchanged leaves out the operations whose base is still current, for a caller that has them.
	OmitsUnchanged bool
	// Memory is nil if there is no budget.
	Memory Memory
}

// VisitFunc receives the operation that replaces the one at index. It may keep the file's content.
type VisitFunc func(index int, file save.File) error

// Rebase passes the operations of the rebased change to visit, in order, and returns the position of their bases.
// After an error, such as MergeConflict, the caller discards them. The new change must not require the previous one, which lost.
func Rebase(ctx context.Context, source *reader.Reader, lost *Change, options Options, visit VisitFunc) (uint64, error) {
	return rebaseChange(ctx, source.WithRepeatedReads().WithUndecodableSkipped(func(change.Entry, error) {}), lost, options, visit)
}

// run is one rebase.
type run struct {
	*Change
	Options
	store store
	// position is that of the current versions.
	position  uint64
	steps     []step
	conflicts conflictList
}

func rebaseChange(ctx context.Context, source store, lost *Change, options Options, visit VisitFunc) (uint64, error) {
	if err := lost.CheckReceipt(); err != nil {
		return 0, err
	}
	if options.Memory == nil {
		options.Memory = unlimitedMemory{}
	}
	r := &run{Change: lost, Options: options, store: source}
	if err := r.planSteps(ctx); err != nil {
		return 0, err
	}
	if err := r.selectDrivers(ctx); err != nil {
		return 0, err
	}
	if err := r.runSteps(ctx, visit); err != nil {
		return 0, err
	}
	return r.position, r.conflicts.toError(lost.receipt)
}
