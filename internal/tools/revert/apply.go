package revert

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// maxAttemptCount is how often a change may lose before the files that made it lose get ReasonContended.
const maxAttemptCount = 100

// Save saves the plan, as one change if the limits allow. It merges again the files that other agents save meanwhile, and
// stops if the plan is then refused. Afterwards, also after an error, File.SavedAt tells what was saved.
func (p *Plan) Save(ctx context.Context, message string) error {
	if p.IsRefused() || len(p.listPendingFiles()) == 0 {
		return nil
	}
	agent, err := p.openSaver(ctx)
	if err != nil {
		return err
	}
	for attemptCount := 1; !p.IsRefused(); attemptCount++ {
		files := selectNextChange(p.listPendingFiles())
		if len(files) == 0 {
			break
		}
		operations, err := buildOperations(ctx, p.store, files)
		if err != nil {
			return err
		}
		receipt, err := saveretry.SaveChange(ctx, agent, client.Change{Message: p.selection.scope.appendTrailer(message), Files: operations})
		switch {
		case err != nil:
			return err
		case receipt.Status == client.StatusApplied:
			for _, file := range files {
				file.SavedAt = receipt.Position
			}
			// The skipped files have no assertion, so they are compared with the tree of the last change.
			if p.tree, attemptCount = p.store.NewSnapshot(receipt.Position), 0; len(p.listPendingFiles()) == 0 {
				if err := p.mergeNewVersions(ctx); err != nil {
					return err
				}
			}
			continue
		case len(receipt.Conflicts) == 0:
			return fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
		case attemptCount >= maxAttemptCount:
			p.markContended(receipt.Conflicts)
		}
		if p.tree, err = p.store.OpenSnapshot(ctx, ""); err != nil {
			return err
		}
		if err := p.mergeNewVersions(ctx); err != nil {
			return err
		}
	}
	return nil
}

// openSaver fences a killed or concurrent revert. If that one's last change was published after the plan's tree, it builds the plan again.
func (p *Plan) openSaver(ctx context.Context) (*client.Agent, error) {
	agent, lastPosition, err := saveretry.OpenSettledAgent(ctx, p.store, p.options.Saver)
	if err != nil || lastPosition <= p.tree.Position() {
		return agent, err
	}
	rebuilt, err := BuildPlan(ctx, p.store, p.selection, lastPosition, p.options)
	if err == nil {
		*p = *rebuilt
	}
	return agent, err
}

func (p *Plan) markContended(conflicts []client.Conflict) {
	comparePath := func(file *File, path string) int { return cmp.Compare(file.Path, path) }
	for _, conflict := range conflicts {
		if index, isFound := slices.BinarySearchFunc(p.Files, conflict.Path, comparePath); isFound {
			file := p.Files[index]
			file.Conflict, file.OtherAgent, file.OtherPosition = ReasonContended, conflict.Agent, conflict.Position
		}
	}
}

// mergeNewVersions moves the pending and the skipped files to p.tree. A changed file without skipped edits needs one merge,
// however many steps it had.
func (p *Plan) mergeNewVersions(ctx context.Context) error {
	files := p.selectFiles(func(file *File) bool {
		return file.IsPending() || file.RevertedAt != 0 && file.Conflict == "" && file.SavedAt == 0
	})
	if len(files) == 0 {
		return nil
	}
	var paths []string
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	entries, err := p.tree.StatFiles(ctx, paths)
	if err != nil {
		return err
	}
	var changed []*File
	for index, file := range files {
		if entries[index].Version != file.current.Version {
			file.steps, file.current = []step{{file.current, file.result}}, version{Entry: entries[index]}
			changed = append(changed, file)
		}
	}
	if err := p.verifySkippedEdits(ctx, changed); err != nil {
		return err
	}
	return p.mergeFiles(ctx, changed)
}

// selectNextChange returns those of files that form the next change. If they need several, creations come first, then edits, and
// deletions last, so that moved text is never absent. A deletion that frees a path goes directly before the creation that needs it.
func selectNextChange(files []*File) []*File {
	if countWithinLimits(files) == len(files) {
		return files
	}
	// groups maps the paths of a file and a directory that replace each other to the shorter one.
	groups, filesByPath := map[string]string{}, map[string]*File{}
	for _, file := range files {
		filesByPath[file.Path] = file
		for _, ancestor := range listAncestors(file.Path) {
			if filesByPath[ancestor] != nil {
				groups[ancestor], groups[file.Path] = ancestor, ancestor
			}
		}
	}
	getRank := func(file *File) int {
		switch isGrouped := groups[file.Path] != ""; {
		case isGrouped:
			return 2
		case file.isCreation():
			return 0
		case file.IsDeletion():
			return 3
		}
		return 1
	}
	// Within a group, the mode 0 of a deletion sorts first.
	slices.SortStableFunc(files, func(left, right *File) int {
		return cmp.Or(getRank(left)-getRank(right), cmp.Compare(groups[left.Path], groups[right.Path]),
			cmp.Compare(min(left.result.Mode, 1), min(right.result.Mode, 1)))
	})
	count := countWithinLimits(files)
	if count < len(files) && groups[files[count].Path] != "" {
		// A group is divided only if it exceeds the limits alone.
		count = cmp.Or(slices.IndexFunc(files, func(file *File) bool { return groups[file.Path] == groups[files[count].Path] }), count)
	}
	return files[:count]
}

func countWithinLimits(files []*File) int {
	var contentBytes, pathBytes uint64
	var directories change.DirectoryCounter
	for index, file := range files {
		contentBytes, pathBytes = contentBytes+file.result.Size, pathBytes+uint64(len(file.Path))
		if index == change.MaxOperations || contentBytes > change.MaxChangeBytes || pathBytes > change.MaxTotalPathBytes ||
			directories.AddPath(file.Path) > change.MaxDirectories {
			return index
		}
	}
	return len(files)
}

func buildOperations(ctx context.Context, store *client.Client, files []*File) (operations []client.Operation, _ error) {
	for result, err := range loadResults(ctx, store, files) {
		if err != nil {
			return nil, err
		}
		file := files[len(operations)]
		if base := client.BaseVersion(file.current.Version); result.isAbsent() {
			operations = append(operations, client.Delete(file.Path, base))
		} else {
			operations = append(operations, client.Put(file.Path, result.content, base).WithMode(result.Mode))
		}
	}
	return operations, nil
}
