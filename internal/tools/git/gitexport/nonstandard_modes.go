package gitexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// Old trees have file modes such as 100664, which git reads as 100644 or 100755. The store holds the
// normalized mode, and a path list record holds the original one, so that an export has the same tree id.

// scratchDirectory exists only inside fast-import. No stored path has so long a component.
var scratchDirectory = strings.Repeat("x", change.MaxComponentBytes+1)

// importedMode is the nonstandard mode of an imported file.
type importedMode struct {
	entry client.Entry
	octal string
}

// importedModes is keyed by path.
type importedModes map[string]importedMode

// findMode returns "" if entry has its normalized mode. As in git, an edited file does.
func (m importedModes) findMode(entry client.Entry) string {
	if imported, isListed := m[entry.Path]; isListed && lineage.IsSameFile(entry, imported.entry) {
		return imported.octal
	}
	return ""
}

// loadImportedModes returns the modes of the newest import at or before position.
func (r *exportRun) loadImportedModes(ctx context.Context, position uint64) (importedModes, error) {
	record := r.lineage.FindImport(func(record protocol.ImportRecord) bool { return record.Position <= position })
	if modes, isCached := r.modesByImport[record]; isCached || !r.hasTree(record.Position) {
		return modes, nil
	}
	octalModes, err := r.lineage.LoadModes(ctx, r.store, record.Commit)
	if errors.Is(err, client.ErrPositionExpired) {
		octalModes, err = r.readCommittedModes(ctx, record.Commit)
	}
	if err != nil {
		return nil, err
	}
	entries, err := lineage.StatFiles(ctx, r.store.NewSnapshot(record.Position), lineage.ListSortedFiles(octalModes))
	modes := importedModes{}
	for _, entry := range entries {
		if entry.Mode == gitrepo.NormalizeMode(octalModes[entry.Path]) {
			modes[entry.Path] = importedMode{entry, octalModes[entry.Path]}
		}
	}
	r.modesByImport[record] = modes
	return modes, err
}

// readCommittedModes replaces a path list that was collected.
func (r *exportRun) readCommittedModes(ctx context.Context, commit string) (map[string]string, error) {
	if resolved, err := r.ResolveCommit(ctx, commit); err != nil || resolved == "" {
		r.addWarning("obsolete modes become the usual ones, because their list was collected, and the repository lacks commit %s", commit)
		return nil, err
	}
	return gitrepo.Tree{Repository: r.Repository, ID: commit}.ListNonstandardModes(ctx)
}

// loadTipModes returns the nonstandard modes of a branch that descends from no import, or nil if no import recorded any.
// Only such a branch spans imports, which may change a mode and leave the store's tree as it is.
func (r *exportRun) loadTipModes(ctx context.Context, tip string) (map[string]string, error) {
	hasModes := func(record protocol.ImportRecord) bool { return r.lineage.HasModes(record.Commit) }
	if r.lineage.FindImport(hasModes).Commit == "" {
		return nil, nil
	}
	return gitrepo.Tree{Repository: r.Repository, ID: cmp.Or(tip, r.emptyTree)}.ListNonstandardModes(ctx)
}

// advanceModes updates modes, a result of loadTipModes, to position, and returns the files there whose mode that changes.
func (r *exportRun) advanceModes(ctx context.Context, modes map[string]string, position uint64) (changed []client.Entry, _ error) {
	if modes == nil {
		return nil, nil
	}
	imported, err := r.loadImportedModes(ctx, position)
	if err != nil {
		return nil, err
	}
	files := slices.Concat(lineage.ListSortedFiles(modes), lineage.ListSortedFiles(imported))
	entries, err := lineage.StatFiles(ctx, r.store.NewSnapshot(position), files)
	for _, entry := range entries {
		if restored, isRestored := r.tree.Restored[entry.Path]; isRestored && position == r.options.Position {
			entry = restored
		}
		mode := imported.findMode(entry)
		if entry.Version != 0 && mode != modes[entry.Path] && !r.isExcluded(entry.Path) {
			changed = append(changed, entry)
		}
		modes[entry.Path] = mode
	}
	return changed, err
}

// modeOverride gives a file in the commit that is being written a nonstandard mode.
type modeOverride struct {
	path, mode, blobID string
}

// writeModeOverrides renames the files out of a prepared tree: fast-import refuses such a mode in a command, but keeps it in a rename.
func (r *exportRun) writeModeOverrides(ctx context.Context, stream io.Writer, overrides []modeOverride) error {
	if len(overrides) == 0 {
		return nil
	}
	writer, err := r.StartGit(ctx, "mktree", "--missing")
	if err != nil {
		return err
	}
	for index, override := range overrides {
		fmt.Fprintf(writer.Stdin, "%s blob %s\t%d\n", override.mode, override.blobID, index) // WaitForExit reports a dead process
	}
	treeID, err := writer.WaitForExit()
	if err != nil {
		return err
	}
	fmt.Fprintf(stream, "M 040000 %s %s\n", treeID, scratchDirectory)
	for index, override := range overrides {
		fmt.Fprintf(stream, "R %s/%d %s\n", scratchDirectory, index, gitformat.QuotePath(override.path))
	}
	return nil
}
