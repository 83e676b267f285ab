package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// maxPageLength entries or children take about 6 KB in the archive. journal/catalog.md has the sizes.
const maxPageLength = 128

// subtreeKey selects the subtree of an added entry. Indexes have their own, so that finding them reads no page of other tables.
type subtreeKey struct {
	slots   cluster.SlotSet
	isIndex bool
}

func getSubtreeKey(bounds checkpoint.Selection) subtreeKey {
	return subtreeKey{bounds.Slots, bounds.Kinds == checkpoint.NewKindSet(checkpoint.RowIndex)}
}

// catalogEditor copies the pages that an edit changes, and their ancestors.
type catalogEditor struct {
	ctx   context.Context
	store Store
	// The next edit replaces the pages on the newest path of each subtree. The others stay, so they must not keep that pack.
	newestPack, olderPack *PackWriter
	writtenPages          map[checkpoint.File]*checkpoint.Page
	// unmatched has the files of the removals that no entry has matched yet.
	unmatched map[checkpoint.File]bool
}

// WriteManifest uploads the pages of previous that edit changes, and returns the new root. Each removal must match an entry.
func (s Store) WriteManifest(
	ctx context.Context, attempt uint64, previous *checkpoint.Catalog, edit *checkpoint.Edit,
) (checkpoint.File, error) {
	e := &catalogEditor{
		ctx: ctx, store: s, newestPack: s.NewPack(ctx, attempt), olderPack: s.NewPack(ctx, attempt),
		writtenPages: map[checkpoint.File]*checkpoint.Page{}, unmatched: map[checkpoint.File]bool{},
	}
	root, err := e.editRoot(&previous.Root, edit)
	for _, removal := range edit.Removed {
		if err == nil && e.unmatched[removal.File] {
			err = fmt.Errorf("checkpoint %d has no entry through position %d for the removed file %s",
				previous.Number, removal.Through, getObjectKey(removal.File.Pack, removal.File.Offset/objectBytes))
		}
	}
	if err != nil {
		return checkpoint.File{}, err
	}
	file, err := e.newestPack.AddFile(makeValueWriter(root))
	if err = cmp.Or(err, e.olderPack.Finish(), e.newestPack.Finish()); err == nil && s.pages != nil {
		for written, page := range e.writtenPages {
			s.pages.Add(written, page)
		}
	}
	return file, err
}

func (e *catalogEditor) editRoot(previous *checkpoint.Page, edit *checkpoint.Edit) (*checkpoint.Page, error) {
	for _, removal := range edit.Removed {
		e.unmatched[removal.File] = true
	}
	root := &checkpoint.Page{}
	root.Entries, _ = e.removeEntries(previous.Entries, edit.Removed)
	// A subtree without a file is new.
	subtrees, added := slices.Clone(previous.Children), map[subtreeKey][]checkpoint.Entry{}
	for _, entry := range slices.SortedStableFunc(slices.Values(edit.Added), compareEntries) {
		if !entry.Kind.IsPaged() {
			root.Entries = append(root.Entries, entry)
			continue
		}
		key := getSubtreeKey(entry.GetSelection())
		hasKey := func(subtree checkpoint.PageReference) bool { return getSubtreeKey(subtree.Selection) == key }
		if added[key] == nil && !slices.ContainsFunc(subtrees, hasKey) {
			subtrees = append(subtrees, checkpoint.PageReference{Selection: entry.GetSelection()})
		}
		added[key] = append(added[key], entry)
	}
	for _, subtree := range subtrees {
		pages, err := e.editPage(subtree, true, added[getSubtreeKey(subtree.Selection)], edit.Removed)
		for len(pages) > 1 && err == nil {
			pages, err = e.writePages(subtree.Slots, true, checkpoint.Page{Children: pages})
		}
		if err != nil {
			return nil, err
		}
		root.Children = append(root.Children, pages...)
	}
	return root, nil
}

func compareEntries(a, b checkpoint.Entry) int { return cmp.Compare(a.Through, b.Through) }

// removeEntries returns a new slice.
func (e *catalogEditor) removeEntries(entries []checkpoint.Entry, removals []checkpoint.Removal) (kept []checkpoint.Entry, isChanged bool) {
	removed := make(map[checkpoint.File]cluster.SlotSet, len(removals))
	for _, removal := range removals {
		removed[removal.File] = removal.Slots.Union(removed[removal.File])
	}
	for _, entry := range entries {
		if slots, isNamed := removed[entry.File]; isNamed {
			delete(e.unmatched, entry.File)
			if entry.Slots, isChanged = entry.Slots.Subtract(slots), true; entry.Slots.IsEmpty() {
				continue
			}
		}
		kept = append(kept, entry)
	}
	return kept, isChanged
}

// editPage returns the pages that replace reference, which may be none or itself. added is sorted.
func (e *catalogEditor) editPage(
	reference checkpoint.PageReference, isNewest bool, added []checkpoint.Entry, candidates []checkpoint.Removal,
) ([]checkpoint.PageReference, error) {
	var removals []checkpoint.Removal
	for _, removal := range candidates {
		location := checkpoint.Selection{Kinds: checkpoint.AllKinds, Slots: removal.Slots, First: removal.Through, Through: removal.Through}
		if reference.Overlaps(&location) {
			removals = append(removals, removal)
		}
	}
	if len(added)+len(removals) == 0 {
		return []checkpoint.PageReference{reference}, nil
	}
	page, edited, isChanged := new(checkpoint.Page), checkpoint.Page{}, false
	if reference.File != (checkpoint.File{}) {
		var err error
		if page, err = e.store.readPage(e.ctx, reference.File); err != nil {
			return nil, err
		}
	}
	for index, child := range page.Children {
		isLast := index == len(page.Children)-1
		count := slices.IndexFunc(added, func(entry checkpoint.Entry) bool { return entry.Through >= child.Through })
		if isLast || count < 0 {
			count = len(added)
		}
		pages, err := e.editPage(child, isNewest && isLast, added[:count], removals)
		if err != nil {
			return nil, err
		}
		edited.Children, added = append(edited.Children, pages...), added[count:]
	}
	edited.Entries, isChanged = e.removeEntries(page.Entries, removals)
	if !isChanged && len(added) == 0 && slices.Equal(edited.Children, page.Children) {
		return []checkpoint.PageReference{reference}, nil
	}
	edited.Entries = append(edited.Entries, added...)
	slices.SortStableFunc(edited.Entries, compareEntries)
	return e.writePages(reference.Slots, isNewest, edited)
}

// writePages divides the entries or the children of whole into pages. All but the last are full, because most edits append.
func (e *catalogEditor) writePages(slots cluster.SlotSet, isNewest bool, whole checkpoint.Page) ([]checkpoint.PageReference, error) {
	var pages []*checkpoint.Page
	length := cmp.Or(e.store.MaxPageLength, maxPageLength)
	for entries := range slices.Chunk(whole.Entries, length) {
		pages = append(pages, &checkpoint.Page{Entries: slices.Clone(entries)})
	}
	for children := range slices.Chunk(whole.Children, length) {
		pages = append(pages, &checkpoint.Page{Children: slices.Clone(children)})
	}
	references := make([]checkpoint.PageReference, len(pages))
	for index, page := range pages {
		pack := e.olderPack
		if isNewest && index == len(pages)-1 {
			pack = e.newestPack
		}
		file, err := pack.AddFile(makeValueWriter(page))
		if err != nil {
			return nil, err
		}
		references[index], e.writtenPages[file] = checkpoint.PageReference{Selection: computeBounds(page, slots), File: file}, page
	}
	return references, nil
}

func computeBounds(page *checkpoint.Page, slots cluster.SlotSet) checkpoint.Selection {
	bounds := checkpoint.Selection{Slots: slots, First: ^uint64(0)}
	extend := func(item checkpoint.Selection) {
		bounds.Kinds, bounds.First, bounds.Through = bounds.Kinds|item.Kinds, min(bounds.First, item.First), max(bounds.Through, item.Through)
	}
	for index := range page.Entries {
		extend(page.Entries[index].GetSelection())
	}
	for index := range page.Children {
		extend(page.Children[index].Selection)
	}
	return bounds
}
