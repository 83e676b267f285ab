package worktree

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/codec"
	"github.com/civet-labs/cutlog/internal/localfs"
)

// An existing file is replaced in three steps: write the new file in the staging
// directory, commit the intent, rename. After a kill, an intent whose staged file
// is gone has taken effect. That is exact even if the user has edited the file
// since, so no merge is ever applied twice.
const stagingDirectory = localfs.StateDirectory + "/staging"

type intent struct {
	stagedName string
	record     record
	conflict   string
}

// Code implements codec.Value.
func (i *intent) Code(c *codec.Coder) {
	c.String(&i.stagedName)
	i.record.Code(c)
	c.String(&i.conflict)
}

// resetStagingDirectory must not run while intents are committed.
func (c *Checkout) resetStagingDirectory() error {
	if err := c.root.RemoveAll(stagingDirectory); err != nil {
		return err
	}
	return c.root.Mkdir(stagingDirectory, 0o777)
}

func (r *syncRun) stageFile(u *update, local *localFile, mode client.Mode, content []byte) error {
	u.stagedName, u.replaced = stagingDirectory+"/"+rand.Text(), computeSignature(local.info)
	return localfs.CreateFile(r.root, u.stagedName, mode, content)
}

func (r *syncRun) installStagedFiles(ctx context.Context, writes []*update) error {
	staged := slices.DeleteFunc(writes, func(u *update) bool { return u.stagedName == "" })
	if len(staged) == 0 {
		return nil
	}
	err := r.updateState(func(state *transaction) error {
		for _, u := range staged {
			encoded := codec.Append(nil, &intent{u.stagedName, u.buildRecord(), string(u.conflict)})
			if err := state.Bucket(stagedBucket).Put([]byte(u.target.Path), encoded); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.processUpdates(ctx, staged, r.installStagedFile)
}

func (r *syncRun) installStagedFile(cursor *localfs.Cursor, u *update) error {
	stagedInfo, err := r.root.Lstat(u.stagedName)
	if err != nil {
		return err
	}
	directory, name, err := cursor.OpenParent(u.target.Path)
	if localfs.IsAbsent(err) || err == nil && !isUnchangedSince(directory, name, u.replaced) {
		u.obstacle = obstacleConcurrentEdit
		return nil
	} else if err != nil {
		return err
	}
	if err := r.root.Rename(u.stagedName, u.target.Path); err != nil {
		return err
	}
	// A rename changes the change time; a changed modification time would be somebody's edit.
	if info, err := directory.Lstat(name); err == nil && u.action == actionWrite && info.ModTime().Equal(stagedInfo.ModTime()) && info.Size() == stagedInfo.Size() {
		u.signature = computeSignature(info)
	}
	return nil
}

// recoverStagedFiles records the replacements that an interrupted sync made, and forgets the others.
func (c *Checkout) recoverStagedFiles() error {
	return c.updateState(func(state *transaction) error {
		return state.drainBucket(stagedBucket, func(path string, encoded []byte) error {
			var committed intent
			if err := codec.Decode(encoded, &committed); err != nil {
				return err
			}
			if _, err := c.root.Lstat(committed.stagedName); !localfs.IsAbsent(err) {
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
