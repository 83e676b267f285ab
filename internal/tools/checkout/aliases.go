package checkout

import (
	"os"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonAlias = "a local name that differs only in case or normalization has its path, which this file system does not distinguish"

// aliasDetector finds the paths that a case-insensitive file system resolves to an entry with another name. A write or a deletion
// through such an alias would change that other file. It is safe for concurrent use, and a nil detector finds none.
type aliasDetector struct {
	listNames func(*os.Root) ([]string, error)
	// listedPaths holds the paths that a listing has shown, so a detector must not outlive a deletion.
	listedPaths sync.Map
}

// newAliasDetector returns nil if the file system distinguishes case.
func (c *Checkout) newAliasDetector() *aliasDetector {
	if !c.hasPath(strings.ToUpper(statedb.Path)) {
		return nil
	}
	return &aliasDetector{listNames: localfs.ListNames}
}

// isAlias reports whether a component of path exists, but is not in the listing of its directory.
func (d *aliasDetector) isAlias(root *os.Root, path string) (bool, error) {
	if d == nil {
		return false, nil
	}
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	for ; path != ""; path = localfs.GetParentPath(path) {
		if _, isListed := d.listedPaths.Load(path); isListed {
			continue
		}
		var names []string
		directory, name, err := cursor.OpenParent(path)
		if err == nil {
			_, err = directory.Lstat(name)
		}
		if err == nil {
			names, err = d.listNames(directory)
		}
		if localfs.IsAbsent(err) {
			continue
		} else if err != nil {
			return false, err
		}
		for _, name := range names {
			d.listedPaths.Store(localfs.JoinPath(localfs.GetParentPath(path), name), true)
		}
		if _, isListed := d.listedPaths.Load(path); !isListed {
			return true, nil
		}
	}
	return false, nil
}
