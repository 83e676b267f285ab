package checkout

import (
	"cmp"
	"fmt"
	"io/fs"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonOutsidePrefixes = "it is outside the checkout's prefixes"

func quoteRootPath(path string) string { return gitformat.QuoteShellWord(":/" + path) }

// checkMoveTargetsAreSavable refuses to delete a file or a submodule that has moved to a path that no save can add.
func (c *Checkout) checkMoveTargetsAreSavable(options SaveOptions, changes *LocalChanges) error {
	deletions, err := c.listDeletedContents(changes)
	if err != nil || len(deletions) == 0 {
		return err
	}
	if err := c.checkSubmoduleMoves(deletions, changes); err != nil {
		return err
	}
	if err := c.checkMovesToPreservedFiles(deletions, changes); err != nil {
		return err
	}
	if err := c.checkMovesIntoRepositories(deletions, options, changes); err != nil {
		return err
	}
	source, target, err := c.findMoveBeyondPrefixes(deletions, changes)
	if source != "" {
		return fmt.Errorf("%s has moved to %s, which is outside the checkout's prefixes; "+
			"make the move in a checkout that has both paths, or add it to %s to publish only the deletion",
			gitformat.QuotePath(source), gitformat.QuotePath(target), excludeFile)
	}
	return err
}

// checkMovesToPreservedFiles refuses a deletion whose content a sync has taken from another path to preservedDirectory.
func (c *Checkout) checkMovesToPreservedFiles(deletions []client.Entry, changes *LocalChanges) error {
	entries, err := c.listDirectory(preservedDirectory)
	if err != nil || len(entries) == 0 {
		return err
	}
	namesByHash := map[client.Hash]string{}
	for _, entry := range entries {
		if found, err := inspectFile(c.root, preservedDirectory+"/"+entry.Name(), &record{}); err == nil {
			namesByHash[found.sha256] = entry.Name()
		}
	}
	added, err := c.indexMoveTargets(changes.listAddedPaths())
	for _, deleted := range deletions {
		name, isPreserved := namesByHash[deleted.SHA256]
		if !isPreserved || added.byHash[deleted.SHA256] != "" || c.isPreservedFileUnedited(name) {
			continue
		}
		if target := c.describePreservedFile(name).Path; target != deleted.Path && c.lacksFile(target) {
			return fmt.Errorf("%s may have moved to %s, which a sync has set aside as %s/%s; move that file back, "+
				"or delete it to publish only the deletion", gitformat.QuotePath(deleted.Path), gitformat.QuotePath(target), preservedDirectory, name)
		}
	}
	return err
}

// findMoveBeyondPrefixes returns a deletion whose inode or content is in a file outside the prefixes, and in no added file.
func (c *Checkout) findMoveBeyondPrefixes(deletions []client.Entry, changes *LocalChanges) (source, target string, _ error) {
	outsidePaths, _ := c.listFilesBeyondPrefixes(changes)
	if len(outsidePaths) == 0 {
		return "", "", nil
	}
	added, err := c.indexMoveTargets(changes.listAddedPaths())
	if err != nil {
		return "", "", err
	}
	missing, err := c.indexMissingFiles()
	if err != nil {
		return "", "", err
	}
	targetsByHash, targetsBySource := map[client.Hash]string{}, map[string]string{}
	err = c.visitFiles(outsidePaths, func(cursor *localfs.Cursor, outsidePath string, local *localFile) {
		targetsByHash[local.sha256], targetsBySource[missing.findRenameSource(cursor, outsidePath)] = outsidePath, outsidePath
	})
	for _, deleted := range deletions {
		if target = cmp.Or(targetsBySource[deleted.Path], targetsByHash[deleted.SHA256]); target != "" && added.byHash[deleted.SHA256] == "" {
			return deleted.Path, target, nil
		}
	}
	return "", "", err
}

func (c *Checkout) listFilesBeyondPrefixes(changes *LocalChanges) (paths, directories []string) {
	for _, omission := range changes.Skipped {
		if omission.Reason == reasonOutsidePrefixes {
			filesBelow, directoriesBelow := c.listUnignoredPaths(omission.Path, changes.withheld)
			paths, directories = append(paths, filesBelow...), append(directories, directoriesBelow...)
		}
	}
	return paths, directories
}

// listUnignoredPaths returns the files and directories at or below root, except the ignored and excluded ones,
// to which a move is a deletion in every checkout.
func (c *Checkout) listUnignoredPaths(root string, withheld *withheldSet) (paths, directories []string) {
	excludeRules, _ := withheld.loadExcludeRules() // the scan has read excludeFile
	visitPath := func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fs.SkipDir // an unreadable directory is no reason to refuse a save that does not include it
		}
		isIgnored, _ := withheld.isIgnored(filePath, entry.IsDir())
		isExcluded, _ := excludeRules.isIgnored(filePath, entry.IsDir())
		if isIgnored = isIgnored || isExcluded || isRepositoryName(entry.Name()); isIgnored && entry.IsDir() {
			return fs.SkipDir
		} else if entry.IsDir() {
			directories = append(directories, filePath)
		} else if !isIgnored {
			paths = append(paths, filePath)
		}
		return nil
	}
	if info, err := c.root.Lstat(root); err == nil && info.IsDir() {
		_ = fs.WalkDir(c.root.FS(), root, visitPath)
	} else if err == nil {
		_ = visitPath(root, fs.FileInfoToDirEntry(info), nil)
	}
	return paths, directories
}
