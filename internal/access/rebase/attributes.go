package rebase

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
)

// listDirectories returns the directories above path, from the root ("") down, each other one with a trailing slash.
func listDirectories(path string) []string {
	directories := []string{""}
	for index := range len(path) {
		if path[index] == '/' {
			directories = append(directories, path[:index+1])
		}
	}
	return directories
}

// attributeTree evaluates the .gitattributes files of one tree.
type attributeTree struct {
	contents map[string][]byte
	// rules caches the rules of each directory that has a file.
	rules map[string]*gitattributes.Rules
}

func (t attributeTree) getMergeDriver(path string) gitattributes.MergeDriver {
	var rules *gitattributes.Rules
	for _, directory := range listDirectories(path) {
		if content := t.contents[directory+gitattributes.FileName]; len(content) > 0 {
			if t.rules[directory] == nil {
				t.rules[directory] = rules.Extend(directory[:max(len(directory)-1, 0)], content)
			}
			rules = t.rules[directory]
		}
	}
	return rules.GetMergeDriver(path)
}

// selectDrivers gives each merge the stricter of its drivers in the current tree, and in that tree with the lost change.
func (r *run) selectDrivers(ctx context.Context) error {
	paths := map[string]bool{}
	for index := range r.steps {
		if r.steps[index].needsMerge() {
			for _, directory := range listDirectories(r.steps[index].theirs.Path) {
				paths[directory+gitattributes.FileName] = true
			}
		}
	}
	if len(paths) == 0 {
		return nil
	}
	current, err := r.store.StatFiles(ctx, r.position, slices.Collect(maps.Keys(paths)))
	if err != nil {
		return err
	}
	current = slices.DeleteFunc(current, func(entry change.Entry) bool { return !change.IsRegularMode(entry.Mode) })
	entries, editedIndexes := slices.Clone(current), []int(nil)
	for index, file := range r.files {
		if paths[file.Path] && file.Kind != change.Assert {
			entries, editedIndexes = append(entries, r.storedPuts[index]), append(editedIndexes, index)
		}
	}
	contents, release, err := r.readContents(ctx, entries)
	if err != nil {
		return err
	}
	defer release()
	theirs := attributeTree{map[string][]byte{}, map[string]*gitattributes.Rules{}}
	isUnreadable := map[string]bool{}
	for _, entry := range current {
		file, isDecoded := contents.getFile(entry)
		theirs.contents[entry.Path], isUnreadable[entry.Path] = file.Content, !isDecoded
	}
	ours := attributeTree{maps.Clone(theirs.contents), map[string]*gitattributes.Rules{}}
	for _, index := range editedIndexes {
		file := &r.files[index]
		if ours.contents[file.Path] = nil; file.Mode == change.ModeKeep || change.IsRegularMode(file.Mode) {
			ours.contents[file.Path], _ = r.getOwnContent(index, contents)
		}
	}
	for index := range r.steps {
		if s := &r.steps[index]; s.needsMerge() {
			s.driver = max(ours.getMergeDriver(s.theirs.Path), theirs.getMergeDriver(s.theirs.Path))
			if slices.ContainsFunc(listDirectories(s.theirs.Path), func(directory string) bool {
				return isUnreadable[directory+gitattributes.FileName]
			}) {
				s.conflictCause = causeUnreadableAttributes
			}
		}
	}
	return nil
}
