package checkout

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func (c *Checkout) listStoredHashes() (map[client.Hash]bool, error) {
	hashes := map[client.Hash]bool{}
	return hashes, c.viewState(func(state *transaction) error {
		return state.records.ForEach(func(_, encoded []byte) error {
			base, err := decodeRecord(encoded)
			hashes[base.sha256] = true
			return err
		})
	})
}

// addInferredCopy withholds copyPath, except for the files with the content of a record, which may be moved tracked files.
func (w *withheldSet) addInferredCopy(copyPath string, entry withheldEntry) error {
	cursor := localfs.NewCursor(w.checkout.root)
	defer cursor.Close()
	unstored, _, err := w.findUnstoredPaths(cursor, copyPath)
	for _, unstoredPath := range unstored {
		if unstoredPath != copyPath {
			if entry, err = w.checkout.describePath(unstoredPath, true); err != nil {
				return err
			}
			entry.isInferred = true
		}
		w.matches[unstoredPath] = entry
	}
	return err
}

// findUnstoredPaths returns the topmost paths at or below rootPath that hold no stored content. An empty or unreadable file holds none.
func (w *withheldSet) findUnstoredPaths(cursor *localfs.Cursor, rootPath string) (unstored []string, hasStoredContent bool, _ error) {
	storedHashes, err := w.loadStoredHashes()
	if err != nil {
		return nil, false, err
	}
	var children []fs.DirEntry
	local, err := inspectPath(cursor, rootPath, &record{})
	if err == nil && local.isDirectory() {
		children, err = listEntries(cursor, rootPath)
	}
	if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errChangedDuringRead) {
		return nil, false, err
	}
	hasStoredContent = len(local.content) > 0 && storedHashes[local.sha256]
	for _, child := range children {
		if info, err := child.Info(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
			continue
		}
		childPaths, isStored, err := w.findUnstoredPaths(cursor, rootPath+"/"+child.Name())
		if err != nil {
			return nil, false, err
		}
		unstored = append(unstored, childPaths...)
		hasStoredContent = hasStoredContent || isStored
	}
	if !hasStoredContent {
		unstored = []string{rootPath}
	}
	return unstored, hasStoredContent, nil
}

// checkInferredCopies refuses to delete a tracked file that may have been moved, edited, and then matched as a copy of a withheld one.
func (c *Checkout) checkInferredCopies(changes *LocalChanges) error {
	withheld, err := c.loadBucket(withheldBucket)
	copiesByName := map[string][]string{}
	for _, skipped := range changes.Skipped {
		var entry withheldEntry
		if encoded := withheld[skipped.Path]; err == nil && encoded != "" {
			err = codec.Decode([]byte(encoded), &entry)
		}
		if name := path.Base(skipped.Path); entry.isInferred {
			copiesByName[name] = append(copiesByName[name], skipped.Path)
		}
	}
	for _, edit := range changes.Files {
		for prefix := edit.Path; edit.Kind == Deleted && prefix != ""; prefix = getParentPath(prefix) {
			for _, copyPath := range copiesByName[path.Base(prefix)] {
				if movedPath := copyPath + edit.Path[len(prefix):]; c.hasPath(movedPath) {
					return fmt.Errorf("%s may have moved to %s, which is withheld; use `cutlog save --include` for that file, or ignore it",
						gitformat.QuotePath(edit.Path), gitformat.QuotePath(movedPath))
				}
			}
		}
	}
	return err
}
