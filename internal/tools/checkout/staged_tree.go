package checkout

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// The first sync stages each new file at its own path below one directory, the staged tree.
// One rename then installs a whole directory. Intents, flushes and recovery are those of any staged file (journal/checkout-cpu.md).

// selectStagedTree returns "" if the batch must stage its files separately.
func (r *syncRun) selectStagedTree() string {
	if r.GetPosition() != 0 || r.lazy != nil || r.aliases != nil || r.lacksAtomicExchange.Load() {
		return ""
	}
	return stagingDirectory + "/" + rand.Text()
}

// stageInTree is stageFile for a path without a local file. content is the target's, and has been verified.
func (r *syncRun) stageInTree(stagingCursor *localfs.Cursor, u *update, content []byte) error {
	stagedPath := r.stagedTree + "/" + u.target.Path
	directory, name, err := stagingCursor.CreateParent(stagedPath)
	if err == nil {
		err = localfs.CreateFile(directory, name, u.target.Mode, content)
	}
	if err != nil {
		return err
	}
	info, err := directory.Lstat(name)
	if err == nil {
		u.replacement = &replacement{stagedPath: stagedPath, stagedInode: localfs.GetInode(info), staged: getEntryState(&u.target)}
		u.stagedSignature = computeSignature(info)
	}
	return err
}

// installStagedTree renames the files at the top separately, and then the highest directories that the checkout lacks.
func (r *syncRun) installStagedTree(ctx context.Context, staged []*update) error {
	var separate, nested []*update
	for _, u := range staged {
		if strings.HasPrefix(u.replacement.stagedPath, r.stagedTree) && strings.Contains(u.target.Path, "/") {
			nested = append(nested, u)
		} else {
			separate = append(separate, u)
		}
	}
	r.logStagedFiles(separate)
	if err := r.processUpdates(ctx, separate, r.installStagedFile); err != nil {
		return err
	}
	// A write in the tree gets a later timestamp than this.
	now, err := r.readFileSystemClock()
	if err != nil {
		return err
	}
	moved, remaining := r.renameDirectories(nested)
	err = r.processChunks(ctx, moved, func(_ context.Context, cursor *localfs.Cursor, chunk []*update) error {
		return r.confirmInstallations(cursor, chunk, now)
	})
	if err != nil {
		return err
	}
	return r.processUpdates(ctx, remaining, r.installStagedFile)
}

// renameDirectories splits nested by whether a directory's rename has installed the file.
func (r *syncRun) renameDirectories(nested []*update) (moved, remaining []*update) {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	r.logStagedFiles(nested)
	var lastParent, lastInstalled string
	for _, u := range nested {
		parent := localfs.GetParentPath(u.target.Path)
		isMoved := lastInstalled != "" && change.HasPrefix(u.target.Path, lastInstalled)
		if !isMoved && parent != lastParent {
			lastInstalled = r.installAncestor(cursor, u.target.Path)
			isMoved = lastInstalled != ""
		}
		if lastParent = parent; isMoved {
			moved = append(moved, u)
		} else {
			remaining = append(remaining, u)
		}
	}
	return moved, remaining
}

// isInLoggedDirectory reports whether the rename of a directory has installed the file at stagedPath.
func isInLoggedDirectory(isLogged map[string]bool, stagedPath string) bool {
	for directory := localfs.GetParentPath(stagedPath); directory != ""; directory = localfs.GetParentPath(directory) {
		if isLogged[formatLogLine(directory)] {
			return isLogged[formatLogLine(stagedPath+stagedLineSuffix)]
		}
	}
	return false
}

// installAncestor returns the directory above path that it has renamed into the checkout, or "".
// After any failure, the separate renames of the files find and report its cause.
func (r *syncRun) installAncestor(cursor *localfs.Cursor, path string) string {
	for index := range len(path) {
		if path[index] != '/' {
			continue
		}
		directory, stagedPath := path[:index], r.stagedTree+"/"+path[:index]
		parent, name, err := cursor.OpenParent(directory)
		if err != nil {
			return ""
		} else if localfs.HasPath(parent, name) {
			continue
		} else if !localfs.HasEqualInheritance(r.root, stagedPath, parent) {
			return ""
		}
		if err := localfs.RenameExclusive(r.root, stagedPath, parent, name); err == nil {
			r.logInstallation(stagedPath)
			return directory
		} else if !errors.Is(err, fs.ErrExist) {
			return ""
		}
	}
	return ""
}

// confirmInstallations blocks the files that were deleted before their directory's rename, which would pass for the user's deletions.
func (r *syncRun) confirmInstallations(cursor *localfs.Cursor, chunk []*update, renameTime uint64) error {
	for _, u := range chunk {
		var info fs.FileInfo
		directory, name, err := cursor.OpenParent(u.target.Path)
		if err == nil {
			info, err = directory.Lstat(name)
		}
		if localfs.IsAbsent(err) {
			u.blockReason = reasonStagedFileMissing
			continue
		} else if err != nil {
			return err
		}
		if computeSignature(info) == u.stagedSignature {
			u.signature = u.stagedSignature.discardIfRacy(renameTime)
		}
	}
	return nil
}
