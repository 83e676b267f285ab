package checkout

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonPartialFile = "an interrupted sync left it incomplete, or it was shortened afterwards"

// migrateFromVersion2 verifies the records and gives them a checksum. It drops the signatures, which were taken regardless of writers.
func (c *Checkout) migrateFromVersion2(state *transaction) error {
	state.FormatVersion, state.LacksIntents = stateFormatVersion, state.SyncTarget != nil
	state.RecordsChecksum = computeBucketChecksum(state.Tx, recordsBucket)
	var digest client.Hash
	for path, encoded := range state.readBucket(recordsBucket) {
		base, err := decodeRecord([]byte(encoded))
		if err != nil {
			return c.database.NewDamageError(err)
		}
		digest, base.signature = digest.Add(base.computeDigestTerm(path)), signature{}
		if err := state.setRecord(path, base.fileState, &base); err != nil {
			return err
		}
	}
	if digest != state.RecordsDigest {
		return c.database.NewDamageError("its records do not have their digest")
	}
	for path, kind := range state.readBucket(conflictsBucket) {
		if err := c.migrateConflict(state, path, ConflictKind(kind)); err != nil {
			return err
		}
	}
	return errors.Join(migrateWithheldPaths(state), c.rebuildInstallLog(state))
}

// rebuildInstallLog logs each intent whose replaced file has been displaced, which is the last step of a replacement.
func (c *Checkout) rebuildInstallLog(state *transaction) error {
	isDisplaced, err := c.displaced.LoadIndex()
	for path, encoded := range state.readBucket(stagedBucket) {
		var committed intent
		if err := codec.Decode([]byte(encoded), &committed); err != nil {
			return c.database.NewDamageError(err)
		}
		if isDisplaced(path, committed.replaced.sha256) {
			c.logInstallation(committed.stagedPath)
		}
	}
	return err
}

// migrateWithheldPaths gives the paths of format version 2 entries, whose properties the next scan reads.
func migrateWithheldPaths(state *transaction) error {
	entries := map[string]withheldEntry{}
	for path := range state.readBucket(withheldBucket) {
		entries[path] = withheldEntry{matchesName: true}
	}
	return state.putWithheldEntries(entries)
}

// migrateFromVersion3 drops the line samples of the withheld files. Their signatures go too, so that the next scan reads their inodes.
func migrateFromVersion3(state *transaction) error {
	state.FormatVersion = stateFormatVersion
	entries := map[string]withheldEntry{}
	for path, encoded := range state.readBucket(withheldBucket) {
		var entry version3Entry
		if err := codec.Decode([]byte(encoded), &entry); err != nil {
			return err
		}
		entries[path] = withheldEntry(entry)
	}
	return state.putWithheldEntries(entries)
}

type version3Entry withheldEntry

// Code implements codec.Value, only for decoding.
func (e *version3Entry) Code(c *codec.Coder) {
	var lineSample []uint64
	var unusedFlag, isNameIgnored bool
	e.identity.Code(c)
	e.parentIdentity.Code(c)
	codec.Slice(c, &e.files, func(c *codec.Coder, file *withheldFile) {
		c.String(&file.suffix)
		file.record.Code(c)
		codec.Slice(c, &lineSample, (*codec.Coder).Fixed64)
		c.Bool(&unusedFlag)
		file.signature = signature{}
	})
	for _, flag := range []*bool{&unusedFlag, &isNameIgnored, &e.isCopy, &e.isDirectory, &unusedFlag} {
		c.Bool(flag)
	}
	e.matchesName = !e.isCopy && (isNameIgnored || !e.isDirectory)
}

// migrateConflict takes the marker labels from the base's version too, because the file may have moved.
func (c *Checkout) migrateConflict(state *transaction, path string, kind ConflictKind) error {
	base, err := state.getRecord(path)
	content, _ := readLocalFile(c.root, path, "") // an unreadable file keeps its conflict by its path
	labels := findMarkerLabels(content)
	if kind == ConflictMarkers {
		labels = append(labels, formatMarkerLabel(base.version))
	}
	for _, label := range labels {
		err = errors.Join(err, state.addMarkerLabel(label))
	}
	if kind == ConflictDeletedInStore {
		err = errors.Join(err, state.addFileLabel(path, sha256.Sum256(content)))
	}
	if state.LacksIntents {
		err = errors.Join(err, state.addUnreportedConflict(path, kind, base.version))
	}
	return err
}

// recoverWithoutIntents records the creations and deletions that an interrupted sync of format version 1 or 2 had made.
func (r *syncRun) recoverWithoutIntents(ctx context.Context) error {
	position := r.metadata.SyncTarget.Position
	if err := r.processDifferences(ctx, position, r.inferRecords); err != nil {
		return err
	}
	unaligned, err := r.listUnalignedUpdates(ctx, position)
	if err == nil {
		err = r.inferRecords(ctx, unaligned)
	}
	if err != nil {
		return err
	}
	return r.updateState(func(state *transaction) error { state.LacksIntents = false; return nil })
}

func (r *syncRun) inferRecords(ctx context.Context, updates []update) error {
	if err := r.recoverRemovedFiles(updates); err != nil {
		return err
	}
	deletions, writes, err := r.classifyUpdates(updates)
	if err != nil {
		return err
	}
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	records := map[string]record{}
	for _, u := range slices.Concat(deletions, writes) {
		path, target := u.target.Path, u.buildRecord()
		if u.base.hasContent() && target.hasContent() {
			continue
		}
		local, err := inspectPath(cursor, path, &target)
		switch {
		case err != nil:
		case local.info == nil, local.isDirectory() && u.base.hasContent() && target.isAbsent():
			records[path] = record{}
		case local.fileState == target.fileState && !target.isAbsent():
			records[path] = target
		case local.isRegular() && target.isRegular():
			if err = r.preservePartialFile(ctx, &u.target, local.content); !r.hasPath(path) {
				records[path] = record{} // the commit prunes its directory
			}
		}
		if err != nil {
			return err
		}
	}
	return r.commitRecoveredRecords(records, nil)
}

func (r *syncRun) preservePartialFile(ctx context.Context, target *client.Entry, found []byte) error {
	stored, err := r.store.ReadVersion(ctx, target.Path, target.Version)
	if apierror.IsUnreadable(err) {
		return nil
	} else if err != nil || found == nil || !isPartialWrite(found, stored.Content) {
		return err
	}
	return r.displaced.PreserveFile(target.Path, target.Path, rand.Text(), reasonPartialFile)
}

// isPartialWrite reports whether an interrupted write of content can leave found.
// A kill leaves a prefix, and a power loss can also leave zeros in unwritten blocks.
func isPartialWrite(found, content []byte) bool {
	for index, value := range found {
		if index == len(content) || value != 0 && value != content[index] {
			return false
		}
	}
	return true
}
