package gitimport

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// treeHasher computes the id of the tree that an export of some files has. It needs them in byte order of their paths.
type treeHasher struct {
	format gitformat.ObjectFormat
	// nonstandardModes maps paths to the octal modes that replace their files'.
	nonstandardModes map[string]string
	// names is the path of the open directory. contents holds the entries of the root, and of each of names.
	names    []string
	contents [][]byte
}

func newTreeHasher(format gitformat.ObjectFormat, nonstandardModes map[string]string) *treeHasher {
	return &treeHasher{format: format, nonstandardModes: nonstandardModes, contents: [][]byte{nil}}
}

func (h *treeHasher) addFile(file gitrepo.File) {
	components, depth := strings.Split(file.Path, "/"), 0
	directories := components[:len(components)-1]
	for depth < min(len(directories), len(h.names)) && directories[depth] == h.names[depth] {
		depth++
	}
	h.closeDirectories(depth)
	for _, name := range directories[depth:] {
		h.names, h.contents = append(h.names, name), append(h.contents, nil)
	}
	h.addEntry(cmp.Or(h.nonstandardModes[file.Path], gitformat.FormatMode(file.Mode)), components[len(directories)], file.ObjectID)
}

func (h *treeHasher) addEntry(mode, name, objectID string) {
	rawID, _ := hex.DecodeString(objectID) // git printed it
	h.contents[len(h.names)] = fmt.Appendf(h.contents[len(h.names)], "%s %s\x00%s", mode, name, rawID)
}

func (h *treeHasher) closeDirectories(depth int) {
	for count := len(h.names); count > depth; count-- {
		name, content := h.names[count-1], h.contents[count]
		h.names, h.contents = h.names[:count-1], h.contents[:count]
		h.addEntry("40000", name, h.format.ComputeObjectID("tree", content))
	}
}

func (h *treeHasher) computeTreeID() string {
	h.closeDirectories(0)
	return h.format.ComputeObjectID("tree", h.contents[0])
}

// checkTreeID finds the commit's nonstandard modes if an export would have another tree id, and warns if they do not explain that.
func (c *commitImport) checkTreeID(ctx context.Context) error {
	exportedID, err := c.computeExportedID(ctx)
	if err != nil || exportedID == c.merger.SourceTree {
		return err
	}
	if c.nonstandardModes, err = c.commit.ListNonstandardModes(ctx); err != nil {
		return err
	}
	if exportedID, err = c.computeExportedID(ctx); err == nil && exportedID != c.merger.SourceTree {
		c.addWarning("tree %s has an empty directory or a malformed mode, such as 040000, "+
			"which the store cannot hold; an export of the same files has tree %s", c.merger.SourceTree, exportedID)
	}
	return err
}

// checkChangedTrees is checkTreeID for a merge. It reads the whole tree only if the last import or a changed directory needs that.
func (c *commitImport) checkChangedTrees(ctx context.Context) error {
	previousCommit, previousTree, err := c.bases.GetLastImport(ctx)
	if err != nil {
		return err
	}
	isIrregular, err := c.commit.HasIrregularEntry(ctx, previousTree)
	if err != nil || !isIrregular && !c.lineage.HasModes(previousCommit) {
		return err
	}
	return c.checkTreeID(ctx)
}

func (c *commitImport) computeExportedID(ctx context.Context) (string, error) {
	hasher := newTreeHasher(c.merger.Format, c.nonstandardModes)
	for file, err := range c.commit.ListEntries(ctx) {
		if err != nil {
			return "", err
		}
		c.options.MarkProgress()
		hasher.addFile(file)
	}
	return hasher.computeTreeID(), nil
}
