package worktree

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/codec"
	"github.com/civet-labs/cutlog/internal/localfs"
)

// An existing file is replaced in four steps: write the new file in the staging
// directory, commit the intent, exchange the two files, and check the displaced one.
// It is deleted only if it is what the sync had read; otherwise the exchange is undone.
// After a kill, the staging directory shows how far each intent got. That is exact
// even if the user has edited the file since, so no merge is ever applied twice.
const stagingDirectory = localfs.StateDirectory + "/staging"

// replacement is a staged file, and the local file that it is to replace.
type replacement struct {
	stagedPath       string
	stagedInode      uint64
	staged, replaced fileState
}

type intent struct {
	replacement
	record   record
	conflict string
}

// Code implements codec.Value.
func (i *intent) Code(c *codec.Coder) {
	c.String(&i.stagedPath)
	codec.Uint(c, &i.stagedInode)
	i.staged.Code(c)
	i.replaced.Code(c)
	i.record.Code(c)
	c.String(&i.conflict)
}

// resetStagingDirectory must not run while intents are committed.
func (c *Checkout) resetStagingDirectory() error {
	if err := c.root.RemoveAll(stagingDirectory); err != nil {
		return err
	}
	return errors.Join(c.root.Mkdir(stagingDirectory, 0o777), c.root.MkdirAll(removalDirectory, 0o777))
}

func (r *syncRun) stageFile(u *update, local *localFile, mode client.Mode, content []byte) error {
	stagedPath := stagingDirectory + "/" + rand.Text()
	if err := localfs.CreateFile(r.root, stagedPath, mode, content); err != nil {
		return err
	}
	info, err := r.root.Lstat(stagedPath)
	if err != nil {
		return err
	}
	u.replacement = &replacement{stagedPath, computeSignature(info).inode, fileState{mode, sha256.Sum256(content)}, local.fileState}
	u.replacedSignature = computeSignature(local.info)
	return nil
}

func (r *syncRun) installStagedFiles(ctx context.Context, writes []*update) error {
	staged := slices.DeleteFunc(writes, func(u *update) bool { return u.replacement == nil })
	if len(staged) == 0 {
		return nil
	}
	if err := r.commitIntents(staged); err != nil {
		return err
	}
	return r.processUpdates(ctx, staged, r.installStagedFile)
}

func (r *syncRun) commitIntents(staged []*update) error {
	return r.updateState(func(state *transaction) error {
		for _, u := range staged {
			encoded := codec.Append(nil, &intent{*u.replacement, u.buildRecord(), string(u.conflict)})
			if err := state.Bucket(stagedBucket).Put([]byte(u.target.Path), encoded); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *syncRun) installStagedFile(cursor *localfs.Cursor, u *update) error {
	stagedInfo, err := r.root.Lstat(u.replacement.stagedPath)
	if err != nil {
		return err
	}
	directory, name, err := cursor.OpenParent(u.target.Path)
	if err != nil && !localfs.IsAbsent(err) {
		return err
	}
	isInstalled := false
	if err == nil && isUnchangedSince(directory, name, u.replacedSignature) {
		if isInstalled, err = r.replaceFile(cursor, u.target.Path, u.replacement); err != nil {
			return err
		}
	}
	if !isInstalled {
		u.blockReason = reasonConcurrentEdit
		return nil
	}
	// A rename changes the change time; a changed modification time would be somebody's edit.
	if info, err := directory.Lstat(name); err == nil && u.action == actionWrite && info.ModTime().Equal(stagedInfo.ModTime()) && info.Size() == stagedInfo.Size() {
		u.signature = computeSignature(info)
	}
	return nil
}

func (r *syncRun) exchangeStagedFile(cursor *localfs.Cursor, path, stagedPath string) error {
	directory, name, err := cursor.OpenParent(path)
	if err != nil {
		return err
	}
	return localfs.ExchangeFiles(r.root, stagedPath, directory, name)
}

func (r *syncRun) replaceFile(cursor *localfs.Cursor, path string, pending *replacement) (isInstalled bool, err error) {
	err = r.exchangeStagedFile(cursor, path, pending.stagedPath)
	if errors.Is(err, errors.ErrUnsupported) {
		// NFS, for one, has no exchange. Only the caller's check protects an edit there.
		err = r.root.Rename(pending.stagedPath, path)
	}
	if err != nil && !localfs.IsAbsent(err) {
		return false, err
	}
	return r.finishReplacement(cursor, path, pending)
}

// finishReplacement completes or undoes a replacement that stopped at any step.
func (r *syncRun) finishReplacement(cursor *localfs.Cursor, path string, pending *replacement) (isInstalled bool, err error) {
	preservedPath := preservedDirectory + strings.TrimPrefix(pending.stagedPath, stagingDirectory)
	found, err := inspectFile(r.root, pending.stagedPath, &record{})
	switch {
	case err != nil:
		return false, err
	case found.info == nil:
		_, err := r.root.Lstat(preservedPath)
		return localfs.IsAbsent(err), nil
	case found.fileState == pending.staged:
		return false, nil
	case computeSignature(found.info).inode == pending.stagedInode:
		// A write reached the new file before the exchange was undone.
		return false, r.preserveFile(path, pending.stagedPath, preservedPath)
	case found.fileState == pending.replaced:
		return true, r.root.Remove(pending.stagedPath)
	}
	if err := r.exchangeStagedFile(cursor, path, pending.stagedPath); err != nil && !localfs.IsAbsent(err) {
		return false, err
	}
	if found, err = inspectFile(r.root, pending.stagedPath, &record{}); err != nil || found.fileState == pending.staged {
		return false, err
	}
	return false, r.preserveFile(path, pending.stagedPath, preservedPath)
}

// recoverStagedFiles records the replacements that an interrupted sync made, and forgets the others.
func (r *syncRun) recoverStagedFiles() error {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	return r.updateState(func(state *transaction) error {
		return state.drainBucket(stagedBucket, func(path string, encoded []byte) error {
			var committed intent
			if err := codec.Decode(encoded, &committed); err != nil {
				return err
			}
			if isInstalled, err := r.finishReplacement(cursor, path, &committed.replacement); err != nil || !isInstalled {
				return err
			}
			if committed.conflict != "" {
				if err := state.setConflict(path, ConflictKind(committed.conflict)); err != nil {
					return err
				}
			}
			return state.replaceRecord(path, &committed.record)
		})
	})
}
