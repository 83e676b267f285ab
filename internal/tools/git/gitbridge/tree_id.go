package gitbridge

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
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

func (h *treeHasher) addFile(file sourceFile) {
	components, depth := strings.Split(file.path, "/"), 0
	directories := components[:len(components)-1]
	for depth < min(len(directories), len(h.names)) && directories[depth] == h.names[depth] {
		depth++
	}
	h.closeDirectories(depth)
	for _, name := range directories[depth:] {
		h.names, h.contents = append(h.names, name), append(h.contents, nil)
	}
	h.addEntry(cmp.Or(h.nonstandardModes[file.path], gitformat.FormatMode(file.mode)), components[len(directories)], file.objectID)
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
