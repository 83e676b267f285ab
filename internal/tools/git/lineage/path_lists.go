package lineage

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// LoadModes maps each path that has a nonstandard mode in commit to that mode.
func (l Lineage) LoadModes(ctx context.Context, store *client.Client, commit string) (map[string]string, error) {
	modes := map[string]string{}
	for _, record := range l.PathLists[commit] {
		if record.Kind == protocol.PathsAbsent {
			continue
		}
		paths, err := LoadPathList(ctx, store, record)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			modes[path] = record.Kind
		}
	}
	return modes, nil
}

// LoadPathList returns the paths that record names.
func LoadPathList(ctx context.Context, store *client.Client, record protocol.PathListRecord) (paths []string, _ error) {
	first, err := store.GetChange(ctx, record.FirstPosition)
	if err != nil {
		return nil, err
	}
	filter := client.HistoryFilter{From: record.FirstPosition, To: record.LastPosition, Agent: first.Agent}
	for published, err := range store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		for _, operation := range published.Operations {
			paths = append(paths, operation.Path)
		}
	}
	return paths, nil
}

// HasModes reports whether a record names a nonstandard mode of commit.
func (l Lineage) HasModes(commit string) bool {
	return slices.ContainsFunc(l.PathLists[commit], func(record protocol.PathListRecord) bool { return record.Kind != protocol.PathsAbsent })
}
