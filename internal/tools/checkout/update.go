package checkout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/diff/linediff"
	"github.com/civet-labs/cutlog/internal/tools/git/gitattributes"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	reasonConcurrentEdit = "it was edited during the sync"
	reasonOpenForWriting = "a process has it open for writing"
	reasonWrittenTwice   = "it was written twice during the sync"
	reasonLateWrite      = "a process wrote to the old file after a sync had replaced or deleted it"
	reasonOtherOwner     = "the old file belongs to another user, who may still have it open"
	reasonLocalFiles     = "a local directory or special file has its path"
	reasonIgnoredFile    = "an ignored local file has its path"
)

// deleteFile applies an update whose target is absent.
func (r *syncRun) deleteFile(cursor *localfs.Cursor, u *update) error {
	directory, name, err := cursor.OpenParent(u.target.Path)
	if localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	local, err := inspectFile(directory, name, &u.base)
	switch {
	case errors.Is(err, errChangedDuringRead):
		u.blockReason = reasonConcurrentEdit
	case err != nil || local.isAbsent():
		return err
	case local.fileState != u.base.fileState:
		u.conflict = ConflictDeletedInStore
	case local.isDirectory():
		removeEmptyDirectory(directory, name) // files that the user put in a submodule's directory stay
		u.action = actionDelete
	default:
		u.action = actionDelete
		return r.removeUneditedFile(u)
	}
	return nil
}

// pruneDirectories removes the directories that deletions left empty.
func (r *syncRun) pruneDirectories(deletions []*update) error {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	return r.viewState(func(state *transaction) error {
		for index, deleted := range deletions {
			for path := getParentPath(deleted.target.Path); path != ""; path = getParentPath(path) {
				// A directory waits for the last deletion inside it. A tracked one is a submodule.
				if index+1 < len(deletions) && change.HasPrefix(deletions[index+1].target.Path, path) || state.records.Get([]byte(path)) != nil {
					break
				}
				if parent, name, err := cursor.OpenParent(path); err == nil && !removeEmptyDirectory(parent, name) {
					break
				}
			}
		}
		return nil
	})
}

// writeFile applies an update whose target exists and has the given content.
func (r *syncRun) writeFile(ctx context.Context, cursor *localfs.Cursor, u *update, content []byte) error {
	if u.target.Mode == client.ModeSymlink && !change.IsSymlinkTarget(content) {
		u.action, u.blockReason = actionSkip, fmt.Sprintf("a symlink's target must be 1 to %d bytes without NUL", change.MaxSymlinkBytes)
		return nil
	}
	// Removing a submodule's empty directory loses nothing, so its absence is not an edit to protect.
	mayCreate := u.base.isAbsent() || u.base.mode == client.ModeSubmodule || u.target.Mode == client.ModeSubmodule
	openParent := cursor.OpenParent
	if mayCreate {
		openParent = cursor.CreateParent
	}
	directory, name, err := openParent(u.target.Path)
	switch {
	case localfs.IsAbsent(err) && mayCreate:
		u.blockReason = err.Error()
		return nil
	case localfs.IsAbsent(err):
		u.conflict = ConflictDeletedLocally
		return nil
	case err != nil:
		return err
	}
	if mayCreate {
		if err := r.createFile(directory, name, u, content); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return r.updateExistingFile(ctx, directory, name, u, content)
}

func (r *syncRun) createFile(directory *os.Root, name string, u *update, content []byte) error {
	if err := localfs.CreateFile(directory, name, u.target.Mode, content); err != nil {
		return err
	}
	u.action = actionWrite
	// A signature taken now would hide an edit of the same size made since the write. Only the
	// first sync accepts that, because the next scan would otherwise read the whole tree.
	if r.GetPosition() != 0 {
		return nil
	}
	if info, err := directory.Lstat(name); err == nil && uint64(info.Size()) == u.target.Size {
		u.signature = computeSignature(info)
	}
	return nil
}

func (r *syncRun) updateExistingFile(ctx context.Context, directory *os.Root, name string, u *update, content []byte) error {
	local, err := inspectFile(directory, name, &u.base)
	if errors.Is(err, errChangedDuringRead) {
		u.blockReason = reasonConcurrentEdit
		return nil
	} else if err != nil {
		return err
	}
	isUnedited := local.fileState == u.base.fileState
	isPartial := r.isResumed && (u.base.isAbsent() || u.base.mode == client.ModeSubmodule) &&
		local.isRegular() && local.content != nil && isPartialWrite(local.content, content)
	switch {
	case local.info == nil:
		u.conflict = ConflictDeletedLocally
	case local.isDirectory() && u.target.Mode == client.ModeSubmodule:
		// The directory is all that a checkout has of a submodule.
	case local.isDirectory() && isUnedited && removeEmptyTree(directory, name):
		return r.createFile(directory, name, u, content)
	case local.isDirectory() || local.isAbsent():
		u.blockReason = reasonLocalFiles
	case local.fileState == getEntryState(&u.target):
		u.signature = computeSignature(local.info).discardIfRacy(r.startTime)
	case isUnedited && u.target.Mode == client.ModeSubmodule:
		if err := r.removeUneditedFile(u); err != nil || u.blockReason != "" {
			return err
		}
		return r.createFile(directory, name, u, content)
	case isUnedited || isPartial:
		u.action = actionWrite
		return r.stageFile(u, &local, u.target.Mode, content)
	default:
		return r.mergeFile(ctx, u, &local, content)
	}
	return nil
}

// isPartialWrite reports whether an interrupted write of content can leave found, so that replacing it
// loses nothing. A kill leaves a prefix, and a power loss can also leave zeros in unwritten blocks.
func isPartialWrite(found, content []byte) bool {
	for index, value := range found {
		if index == len(content) || value != 0 && value != content[index] {
			return false
		}
	}
	return true
}

// mergeFile combines a local edit with the target, by mode and by content separately.
func (r *syncRun) mergeFile(ctx context.Context, u *update, local *localFile, targetContent []byte) error {
	if u.base.isAbsent() {
		// A merge would make the file tracked, and the next save would publish it.
		if isPrivate, err := r.formerRules.isIgnoredOrWithheld(u.target.Path); err != nil || isPrivate {
			u.blockReason = reasonIgnoredFile
			return err
		}
	}
	if !local.isRegular() || local.content == nil || !getEntryState(&u.target).isRegular() || !u.base.isRegular() && !u.base.isAbsent() {
		u.conflict = ConflictUnmergeable
		return nil
	}
	mode, content := local.mode, local.content
	if mode == u.base.mode {
		mode = u.target.Mode
	}
	if local.sha256 == u.base.sha256 {
		content = targetContent
	} else if u.target.SHA256 != u.base.sha256 && u.target.SHA256 != local.sha256 {
		var err error
		if content, err = r.mergeContents(ctx, u, local.content, targetContent); err != nil || u.conflict == ConflictUnmergeable {
			return err
		}
	}
	u.action = actionMerge
	if mode == local.mode && bytes.Equal(content, local.content) {
		return nil
	}
	return r.stageFile(u, local, mode, content)
}

func (r *syncRun) mergeContents(ctx context.Context, u *update, localContent, targetContent []byte) ([]byte, error) {
	driver, err := r.selectMergeDriver(u.target.Path)
	if err != nil || driver == gitattributes.MergeBinary {
		u.conflict = ConflictUnmergeable
		return nil, err
	}
	var base client.File
	if !u.base.isAbsent() {
		if base, err = r.store.NewSnapshot(u.base.version).ReadFile(ctx, u.target.Path); errors.Is(err, client.ErrUndecodableContent) {
			u.conflict = ConflictUnmergeable
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	if linediff.IsBinary(base.Content) || linediff.IsBinary(localContent) || linediff.IsBinary(targetContent) {
		u.conflict = ConflictUnmergeable
		return nil, nil
	}
	if driver == gitattributes.MergeUnion {
		return linediff.MergeUnion(base.Content, localContent, targetContent), nil
	}
	merged, conflictCount := linediff.MergeTexts(base.Content, localContent, targetContent,
		"local", fmt.Sprintf("position %d", u.target.Version))
	if conflictCount > 0 {
		u.conflict = ConflictMarkers
	}
	return merged, nil
}
