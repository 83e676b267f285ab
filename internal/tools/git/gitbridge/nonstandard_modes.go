package gitbridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// Old trees have file modes such as 100664, which git reads as 100644 or 100755. The store holds the
// normalized mode, and a path list record holds the original one, so that an export has the same tree id.

var regularModePattern = regexp.MustCompile(`^100[0-7]{3}$`)

// scratchDirectory exists only inside fast-import. No stored path has so long a component.
var scratchDirectory = strings.Repeat("x", change.MaxComponentBytes+1)

// normalizeMode takes a match of regularModePattern. Git reads only the owner's execute bit.
func normalizeMode(octal string) client.Mode {
	if octal[3]&1 == 1 {
		return client.ModeExecutable
	}
	return client.ModeFile
}

// listNonstandardModes maps paths to octal modes. It parses the tree objects, because git's commands print normalized modes.
func (s commitSource) listNonstandardModes(ctx context.Context) (map[string]string, error) {
	reader, err := s.openObjectReader(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	modes, idBytes := map[string]string{}, len(s.commit)/2
	treeIDs, prefixes := []string{s.commit + "^{tree}"}, []string{""}
	for len(treeIDs) > 0 {
		var subtreeIDs, subtreePrefixes []string
		err := reader.readObjects(treeIDs, func(index int, content []byte) {
			// An entry is "MODE NAME\x00RAW_ID".
			for entry, rest, _ := bytes.Cut(content, []byte{0}); len(rest) >= idBytes; entry, rest, _ = bytes.Cut(rest[idBytes:], []byte{0}) {
				mode, name, _ := strings.Cut(string(entry), " ")
				if strings.TrimLeft(mode, "0") == "40000" {
					subtreeIDs = append(subtreeIDs, hex.EncodeToString(rest[:idBytes]))
					subtreePrefixes = append(subtreePrefixes, prefixes[index]+name+"/")
				} else if regularModePattern.MatchString(mode) && mode != gitformat.FormatMode(normalizeMode(mode)) {
					modes[prefixes[index]+name] = mode
				}
			}
		})
		if err != nil {
			return nil, err
		}
		treeIDs, prefixes = subtreeIDs, subtreePrefixes
	}
	return modes, nil
}

// checkTreeID finds the nonstandard modes if normalizedID is not the source's tree id, and warns if they do not explain that.
func (r *importRun) checkTreeID(ctx context.Context, source commitSource, normalizedID string) error {
	treeID, err := source.describeObject(ctx, source.commit+"^{tree}", "%(objectname)")
	if err != nil || treeID == normalizedID {
		return err
	}
	if r.nonstandardModes, err = source.listNonstandardModes(ctx); err != nil {
		return err
	}
	hasher := newTreeHasher(gitformat.ObjectFormat(len(source.commit)), r.nonstandardModes)
	for file, err := range source.listFiles(ctx) {
		if err != nil {
			return err
		}
		r.options.MarkProgress()
		hasher.addFile(file)
	}
	if exportedID := hasher.computeTreeID(); exportedID != treeID {
		r.result.Warnings = append(r.result.Warnings, fmt.Sprintf("tree %s has an empty directory or a malformed mode, such as 040000, "+
			"which the store cannot hold; an export of the same files has tree %s", treeID, exportedID))
	}
	return nil
}

func (r *importRun) recordNonstandardModes(ctx context.Context) error {
	filesByMode := map[string][]sourceFile{}
	for _, file := range listSortedFiles(r.nonstandardModes) {
		mode := r.nonstandardModes[file.path]
		filesByMode[mode] = append(filesByMode[mode], file)
	}
	for _, record := range r.lineage.pathLists[r.result.Commit] {
		delete(filesByMode, record.Kind)
	}
	for mode, files := range filesByMode {
		if err := r.recordPathList(ctx, mode, files); err != nil {
			return err
		}
	}
	return nil
}

// importedMode is the nonstandard mode of an imported file.
type importedMode struct {
	entry client.Entry
	octal string
}

// importedModes is keyed by path.
type importedModes map[string]importedMode

// findMode returns "" if entry has its normalized mode. As in git, an edited file does.
func (m importedModes) findMode(entry client.Entry) string {
	if imported, isListed := m[entry.Path]; isListed && isSameFile(entry, imported.entry) {
		return imported.octal
	}
	return ""
}

// loadImportedModes returns the modes of the newest import at or before position.
func (r *exportRun) loadImportedModes(ctx context.Context, position uint64) (importedModes, error) {
	record := r.lineage.findImport(func(record protocol.ImportRecord) bool { return record.Position <= position })
	if modes, isCached := r.modesByImport[record]; isCached {
		return modes, nil
	}
	octalModes, err := r.lineage.loadPathLists(ctx, r.store, record.Commit, regularModePattern.MatchString)
	if err != nil {
		return nil, err
	}
	entries, err := statFiles(ctx, r.store.NewSnapshot(record.Position), listSortedFiles(octalModes))
	modes := importedModes{}
	for _, entry := range entries {
		if entry.Mode == normalizeMode(octalModes[entry.Path]) {
			modes[entry.Path] = importedMode{entry, octalModes[entry.Path]}
		}
	}
	r.modesByImport[record] = modes
	return modes, err
}

func listSortedFiles[Value any](valuesByPath map[string]Value) (files []sourceFile) {
	for _, path := range slices.Sorted(maps.Keys(valuesByPath)) {
		files = append(files, sourceFile{path: path})
	}
	return files
}

// loadTipModes returns the nonstandard modes of a branch that descends from no import, or nil if no import recorded any.
// Only such a branch spans imports, which may change a mode and leave the store's tree as it is.
func (r *exportRun) loadTipModes(ctx context.Context, tip string) (map[string]string, error) {
	isModeList := func(record protocol.PathListRecord) bool { return !isAbsentKind(record.Kind) }
	hasModes := func(record protocol.ImportRecord) bool {
		return slices.ContainsFunc(r.lineage.pathLists[record.Commit], isModeList)
	}
	if r.lineage.findImport(hasModes).Commit == "" {
		return nil, nil
	}
	return commitSource{r.repository, cmp.Or(tip, r.emptyTree)}.listNonstandardModes(ctx)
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
	entries, err := statFiles(ctx, r.store.NewSnapshot(position), slices.Concat(listSortedFiles(modes), listSortedFiles(imported)))
	for _, entry := range entries {
		if restored, isRestored := r.tree.restored[entry.Path]; isRestored && position == r.options.Position {
			entry = restored
		}
		mode := imported.findMode(entry)
		if entry.Version != 0 && mode != modes[entry.Path] {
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
	writer, err := r.startGit(ctx, "mktree", "--missing")
	if err != nil {
		return err
	}
	for index, override := range overrides {
		fmt.Fprintf(writer.stdin, "%s blob %s\t%d\n", override.mode, override.blobID, index) // waitForExit reports a dead process
	}
	treeID, err := writer.waitForExit()
	if err != nil {
		return err
	}
	fmt.Fprintf(stream, "M 040000 %s %s\n", treeID, scratchDirectory)
	for index, override := range overrides {
		fmt.Fprintf(stream, "R %s/%d %s\n", scratchDirectory, index, gitformat.QuotePath(override.path))
	}
	return nil
}
