package revert

import (
	"context"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// editor names one change.
type editor struct {
	agent    string
	position uint64
}

// attributeConflicts sets OtherAgent and OtherPosition of the conflicts that lack them.
func (p *Plan) attributeConflicts(ctx context.Context) error {
	files := map[string]*File{}
	conflicts := p.selectFiles(func(file *File) bool { return file.Conflict != "" && file.OtherAgent == "" })
	for _, file := range conflicts {
		files[file.Path] = file
	}
	// lastEditors maps a path to its editor, and changeAgents a position to its agent, so that a large change is read once.
	var lastEditors, changeAgents sync.Map
	return runInParallel(ctx, conflicts, func(ctx context.Context, file *File) error {
		if position := file.OtherPosition; position != 0 {
			loadAgent, _ := changeAgents.LoadOrStore(position, sync.OnceValues(func() (*client.PublishedChange, error) {
				return p.store.GetChange(ctx, position)
			}))
			published, err := loadAgent.(func() (*client.PublishedChange, error))()
			if err == nil {
				file.OtherAgent = published.Agent
			}
			return err
		}
		if _, isKnown := lastEditors.Load(file.Path); !isKnown {
			if err := p.findLastEditors(ctx, file.Path, files, &lastEditors); err != nil {
				return err
			}
		}
		if last, isKnown := lastEditors.Load(file.Path); isKnown {
			file.OtherAgent, file.OtherPosition = last.(editor).agent, last.(editor).position
		}
		return nil
	})
}

// findLastEditors stores the last change of path that is not selected: for path, and for each other of files that it left as it is now.
func (p *Plan) findLastEditors(ctx context.Context, path string, files map[string]*File, lastEditors *sync.Map) error {
	filter := client.HistoryFilter{From: p.selection.edits[path][0].position, To: p.tree.Position(), Path: path, NewestFirst: true}
	for published, err := range p.store.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		if p.selection.scope.containsChange(published.Agent, published.Position) {
			continue
		}
		for _, operation := range pathedit.ListEdits(published) {
			file := files[operation.Path]
			isCurrent := file != nil && published.Position > p.selection.scope.last &&
				(file.current.Version == published.Position || file.current.isAbsent() && operation.Kind == client.KindDelete)
			if operation.Path == path || isCurrent {
				lastEditors.LoadOrStore(operation.Path, editor{published.Agent, published.Position})
			}
		}
		if _, isKnown := lastEditors.Load(path); isKnown {
			break
		}
	}
	return nil
}
