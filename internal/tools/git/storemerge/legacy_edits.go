package storemerge

import (
	"cmp"
	"context"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// Upstream may squash an unrecorded export of an earlier release long after the first import that followed the upgrade.
// So the next imports still compare their changes with the edits that such an export may have had.

// findLegacyRange returns the positions of a repository's last import by an earlier release and of its next import,
// as far as their history remains. The range is empty once maxOlderExports imports have followed.
func (b *Bases) findLegacyRange() (since, through uint64) {
	legacyCount := slices.IndexFunc(b.lineage.Imports, func(record protocol.ImportRecord) bool {
		_, isRecorded := b.lineage.Settlements[record.Commit]
		return isRecorded
	})
	imports := slices.DeleteFunc(slices.Clone(b.ancestors), func(listed ancestor) bool { return listed.record.Commit == "" })
	index := slices.IndexFunc(imports, func(listed ancestor) bool { return slices.Index(b.lineage.Imports, listed.record) >= legacyCount })
	if index <= 0 || len(imports)-index > maxOlderExports {
		return 0, 0
	}
	return max(imports[index-1].position, b.retention.Oldest), imports[index].position
}

// checkLegacyEdits adds a conflict for each path at which the merge repeats an agent's edit from that range, which the store lacks.
func (c unknownExportCheck) checkLegacyEdits(ctx context.Context, since, through uint64) error {
	paths := map[string]bool{}
	for path := range c.changes {
		paths[path] = true
	}
	initialEntries, err := c.merger.statPaths(ctx, c.merger.store.NewSnapshot(since), paths)
	if err != nil {
		return err
	}
	reader, err := c.merger.OpenObjectReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	for _, initial := range initialEntries {
		versions, err := c.listAgentVersions(ctx, pastVersion{initial, since}, through)
		if err == nil && len(versions) > 1 {
			err = c.checkEdits(ctx, reader, versions)
		}
		if err != nil {
			return err
		}
		c.merger.markProgress()
	}
	return nil
}

// listAgentVersions returns initial, and the later versions of its path through that position, up to the first one of an import.
func (c unknownExportCheck) listAgentVersions(ctx context.Context, initial pastVersion, through uint64) ([]pastVersion, error) {
	versions := []pastVersion{initial}
	filter := client.HistoryFilter{From: initial.position + 1, To: through, Path: initial.Path}
	for published, err := range c.merger.store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		isWriter := func(attempt lineage.Attempt) bool { return attempt.Commit != "" && attempt.IsWriterOf(published) }
		if slices.ContainsFunc(c.lineage.Attempts, isWriter) {
			break
		}
		for _, operation := range pathedit.ListEdits(published) {
			if entry := pathedit.GetResult(published, operation); operation.Path == initial.Path {
				if entry.Version != 0 {
					entry.Mode = cmp.Or(entry.Mode, versions[len(versions)-1].Mode, client.ModeFile)
				}
				versions = append(versions, pastVersion{entry, published.Position})
			}
		}
	}
	return versions, nil
}

// checkEdits compares the edits between consecutive versions of one path with both sides of the merge.
func (c unknownExportCheck) checkEdits(ctx context.Context, reader gitrepo.ContentReader, versions []pastVersion) error {
	path := versions[0].Path
	sides, err := c.readSides(reader, path)
	if err != nil {
		return err
	}
	var previous filemerge.File
	for index, version := range versions {
		current := filemerge.File{Mode: version.Mode}
		addUnreadable := func(client.Entry, error) { c.addRestoredVersion(path, version.position) }
		for file, err := range c.merger.store.ReadDecodableEntries(ctx, slices.Values([]client.Entry{version.Entry}), addUnreadable) {
			if err != nil {
				return err
			}
			current.Content = file.Content
		}
		if index > 0 {
			stored := filemerge.FindRepeatedEdits(previous, current, sides[0])
			for editIndex, merged := range filemerge.FindRepeatedEdits(previous, current, sides[1]) {
				if merged > stored[editIndex] {
					c.addRestoredVersion(path, version.position)
				}
			}
		}
		previous = current
		c.merger.markProgress()
	}
	return nil
}
