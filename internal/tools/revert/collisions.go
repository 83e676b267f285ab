package revert

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

func (f *File) isCreation() bool { return f.current.isAbsent() && !f.result.isAbsent() }

func listAncestors(path string) (ancestors []string) {
	for index := range len(path) {
		if path[index] == '/' {
			ancestors = append(ancestors, path[:index])
		}
	}
	return ancestors
}

// findCollisions gives ReasonCollision to each creation that would make a path both a file and a directory.
// Of two creations that collide with each other, the longer path gets it.
func (p *Plan) findCollisions(ctx context.Context) error {
	writes, ancestors := map[string]*File{}, map[string]client.Entry{}
	var creations []*File
	for _, file := range p.listPendingFiles() {
		writes[file.Path] = file
		if file.isCreation() {
			creations = append(creations, file)
			for _, ancestor := range listAncestors(file.Path) {
				ancestors[ancestor] = client.Entry{}
			}
		}
	}
	entries, err := p.tree.StatFiles(ctx, slices.Collect(maps.Keys(ancestors)))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		ancestors[entry.Path] = entry
	}
	// findVersion returns the version of a file that collides with the creation of path, or 0.
	findVersion := func(ctx context.Context, path string) (uint64, error) {
		for _, ancestor := range listAncestors(path) {
			if write := writes[ancestor]; write != nil && write.isCreation() {
				return p.selection.edits[ancestor][0].position, nil
			} else if version := ancestors[ancestor].Version; version != 0 && (write == nil || !write.IsDeletion()) {
				return version, nil
			}
		}
		for descendant, err := range p.tree.ListFiles(ctx, path) {
			if write := writes[descendant.Path]; err != nil || write == nil || !write.IsDeletion() {
				return descendant.Version, err
			}
		}
		return 0, nil
	}
	return runInParallel(ctx, creations, func(ctx context.Context, file *File) (err error) {
		file.OtherPosition, err = findVersion(ctx, file.Path)
		if file.OtherPosition != 0 {
			file.Conflict = ReasonCollision
		}
		return err
	})
}
