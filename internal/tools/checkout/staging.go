package checkout

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// Every change of the tree has a committed intent, and every file enters the tree complete and flushed.
// An existing file is replaced in four steps: write the new file in the staging
// directory, commit the intent, exchange the two files, and check the displaced one.
// The exchange is undone unless that is what the sync had read, and has no writer.
// After a kill, the staging directory shows how far each intent got. That is exact
// even if the user has edited the file since, so no merge is ever applied twice.
const (
	stagingDirectory = localfs.StateDirectory + "/staging"
	// installLog has a line for each staged path whose file is in the tree. An absent staged file may also have been deleted.
	installLog = stagingDirectory + "/installed"
	// stagedLineSuffix marks a line of installLog for a new file that existed just before the renames,
	// and discardedLineSuffix one for a file that a recovery has deleted. No staged path ends with either.
	stagedLineSuffix, discardedLineSuffix = "/", "//"
)

// replacement is a staged file, and the local file that it is to replace. Either may be absent.
type replacement struct {
	// stagedPath is empty unless staged has content.
	stagedPath       string
	stagedInode      uint64
	staged, replaced fileState
}

func (p *replacement) isExchange() bool { return p.staged.hasContent() && p.replaced.hasContent() }

func (p *replacement) getPreservedName() string { return path.Base(p.stagedPath) }

// formatLogLine returns the line of installLog, which has no white space.
func formatLogLine(stagedPath string) string { return (&url.URL{Path: stagedPath}).EscapedPath() }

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
	// NFS and FUSE keep a hidden name for a deleted file while it is open. That does no harm here.
	_ = c.root.RemoveAll(stagingDirectory)
	return errors.Join(localfs.CreateDirectories(c.root, stagingDirectory), localfs.CreateDirectories(c.root, removalDirectory))
}

// discardUnusedStagedFiles frees the space of the staging directory, unless committed intents need it.
func (c *Checkout) discardUnusedStagedFiles() error {
	return c.viewState(func(state *transaction) error {
		if key, _ := state.Bucket(stagedBucket).Cursor().First(); key != nil {
			return nil
		}
		return c.resetStagingDirectory()
	})
}

func (r *syncRun) stageFile(u *update, local *localFile, mode client.Mode, content []byte) error {
	if mode == client.ModeSubmodule {
		u.replacement = &replacement{staged: getEntryState(&u.target), replaced: local.fileState}
		return nil
	}
	// The kernel serializes the creations in one directory.
	stagedPath := fmt.Sprintf("%s/%d/%s", stagingDirectory, xxhash.Sum64String(localfs.GetParentPath(u.target.Path))%workerCount, rand.Text())
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	directory, name, err := cursor.CreateParent(stagedPath)
	if err == nil {
		err = localfs.CreateReplacement(directory, name, mode, content, local.info)
	}
	if err != nil {
		return err
	}
	if local.isRegular() {
		localfs.CopyACL(r.root, u.target.Path, stagedPath)
	}
	info, err := directory.Lstat(name)
	if err != nil {
		return err
	}
	u.replacement = &replacement{stagedPath, localfs.GetInode(info), fileState{mode, sha256.Sum256(content)}, local.fileState}
	u.stagedSignature = computeSignature(info)
	if local.hasContent() {
		u.replacedSignature = computeSignature(local.info)
	}
	return nil
}

func (r *syncRun) installStagedFiles(ctx context.Context, updates []*update) error {
	staged := slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return u.replacement == nil })
	if len(staged) == 0 {
		return nil
	}
	if err := r.commitIntents(staged); err != nil {
		return err
	}
	if r.stagedTree != "" {
		return r.installStagedTree(ctx, staged)
	}
	r.logStagedFiles(staged)
	return r.processUpdates(ctx, staged, r.installStagedFile)
}

func (r *syncRun) commitIntents(staged []*update) error {
	// Otherwise a power loss could keep an exchange, but not the content that it installed.
	var stagedPaths []string
	for _, u := range staged {
		if u.replacement.staged.hasContent() {
			stagedPaths = append(stagedPaths, u.replacement.stagedPath)
		}
	}
	if err := localfs.FlushPaths(r.root, stagedPaths); err != nil {
		return err
	}
	return r.updateState(func(state *transaction) error {
		state.SyncTarget = new(r.target)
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
	if !u.replacement.isExchange() {
		return r.removeAndCreateFile(cursor, u)
	}
	directory, name, err := cursor.OpenParent(u.target.Path)
	if err != nil && !localfs.IsAbsent(err) {
		return err
	}
	u.blockReason = reasonConcurrentEdit
	if localfs.IsAbsent(err) || !isUnchangedSince(directory, name, u.replacedSignature) {
		return nil
	}
	u.blockReason, err = r.replaceFile(cursor, u.target.Path, u.replacement)
	return err
}

// replaceFile returns why it left the file at path as it was, or "" if it replaced it.
func (r *syncRun) replaceFile(cursor *localfs.Cursor, path string, pending *replacement) (blockReason string, err error) {
	if err := r.exchangeStagedFile(cursor, path, pending.stagedPath); err != nil && !localfs.IsAbsent(err) {
		return "", err
	}
	return r.finishReplacement(cursor, path, pending)
}

// finishReplacement completes or undoes a replacement that stopped before or after any exchange.
func (r *syncRun) finishReplacement(cursor *localfs.Cursor, path string, pending *replacement) (blockReason string, err error) {
	found, blockReason, err := r.inspectDisplacedFile(pending.stagedPath, pending.replaced)
	switch {
	case err != nil:
		return "", err
	case found.info == nil:
		if !r.displaced.IsPreserved(pending.getPreservedName()) {
			return reasonStagedFileMissing, nil
		}
		return reasonConcurrentEdit, nil
	case localfs.GetInode(found.info) == pending.stagedInode || found.fileState == pending.staged:
		return reasonConcurrentEdit, r.abandonStagedFile(path, pending)
	case blockReason == "":
		r.logInstallation(pending.stagedPath)
		return "", r.retireFile(path, pending.stagedPath, pending.replaced)
	}
	if err := r.exchangeStagedFile(cursor, path, pending.stagedPath); err != nil && !localfs.IsAbsent(err) {
		return "", err
	}
	return blockReason, r.abandonStagedFile(path, pending)
}

// abandonStagedFile disposes of a file that may have been in the tree for a moment. Either it
// stays at stagedPath or it is preserved, which tells a recovery that it is not installed.
func (r *syncRun) abandonStagedFile(path string, pending *replacement) error {
	found, err := inspectFile(r.root, pending.stagedPath, &record{})
	if err != nil || found.fileState == pending.staged && !found.isRegular() {
		return err
	}
	if found.fileState == pending.staged {
		if displacedPath, err := r.displaced.CreatePath(path, pending.staged.sha256); err != nil ||
			r.root.Link(pending.stagedPath, displacedPath) == nil {
			return err
		}
	}
	return r.displaced.PreserveFile(path, pending.stagedPath, pending.getPreservedName(), reasonWrittenTwice)
}

// logStagedFiles records which new files still exist. One that is absent afterwards may have been installed.
func (r *syncRun) logStagedFiles(updates []*update) {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	var lines []string
	for _, u := range updates {
		if !u.replacement.staged.hasContent() || u.replacement.isExchange() {
			continue
		} else if directory, name, err := cursor.OpenParent(u.replacement.stagedPath); err == nil && localfs.HasPath(directory, name) {
			lines = append(lines, u.replacement.stagedPath+stagedLineSuffix)
		}
	}
	if len(lines) > 0 {
		r.logInstallation(lines...)
	}
}

// logInstallation ignores errors, and does not flush: without the line, a recovery compares contents.
func (c *Checkout) logInstallation(stagedPaths ...string) {
	var lines []byte
	for _, stagedPath := range stagedPaths {
		lines = append(append(lines, formatLogLine(stagedPath)...), '\n')
	}
	if file, err := c.root.OpenFile(installLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o666); err == nil {
		_, _ = file.Write(lines)
		file.Close()
	}
}
