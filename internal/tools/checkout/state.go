package checkout

import (
	"bytes"
	"encoding/json"
	"errors"

	"go.etcd.io/bbolt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pendingsave"
)

const stateFormatVersion = 5

// undecodableBase, as a value in unalignedBucket, says that the path's base version does not decode.
const undecodableBase = "undecodable"

// The buckets of the state database. Most are keyed by path; the package comment has the layouts.
var (
	metadataBucket = []byte("metadata")
	// recordsBucket holds the base of every tracked file.
	recordsBucket = []byte("records")
	// unalignedBucket holds the paths whose base may differ from the tree at
	// metadata.Head: those saved since, and those that a sync could not write.
	unalignedBucket = []byte("unaligned")
	conflictsBucket = []byte("conflicts")
	// removedDirectoriesBucket holds the directory of each ConflictDirectoryRemoved.
	removedDirectoriesBucket = []byte("removed_directories")
	// unreportedBucket holds the paths of the conflicts that no sync has printed.
	unreportedBucket = []byte("unreported")
	// renamesBucket maps the new path of each edit that a sync has carried, and not printed, to the old one.
	renamesBucket = []byte("renames")
	// deletionsBucket holds the former record of each locally deleted file that is absent at metadata.Head. See pruneDeferredDeletions.
	deletionsBucket = []byte("deletions")
	// stagedBucket holds the changes that a sync is about to make in the directory.
	stagedBucket = []byte("staged")
	// savingBucket holds the records that result if metadata.PendingSave applies.
	savingBucket = []byte("saving")
	// ancestorRulesBucket holds the rule files of the directories above a sparse checkout's prefixes.
	ancestorRulesBucket = []byte("ignores")
	// formerRulesBucket holds what each local rule file contained before an unfinished sync or restore changed it.
	formerRulesBucket = []byte("former_rules")
	// withheldBucket holds the untracked paths that were ignored until a sync or a restore changed the rules.
	withheldBucket = []byte("withheld")
	// newlyIgnoredBucket holds the untracked files that were edits until a sync or a restore changed the rules. See also excludableConflict.
	newlyIgnoredBucket = []byte("newly_ignored")
	// markersBucket is keyed by the label of each closing conflict marker that a sync has written.
	// It also maps each label of formatFileLabel to the paths at which such a conflict arose.
	markersBucket = []byte("markers")
	// storedDirectoriesBucket, in a lazy checkout, is keyed by each stored directory above a local or a claimed path, and a slash.
	storedDirectoriesBucket = []byte("stored_directories")
	// replacedBucket holds a replacedBase for each file that a recent sync has replaced or deleted.
	replacedBucket = []byte("replaced")

	allBuckets = [][]byte{
		metadataBucket, recordsBucket, unalignedBucket, conflictsBucket, stagedBucket, savingBucket,
		ancestorRulesBucket, formerRulesBucket, withheldBucket, unreportedBucket, deletionsBucket, newlyIgnoredBucket, markersBucket,
		removedDirectoriesBucket, storedDirectoriesBucket, renamesBucket, replacedBucket,
	}
	// firstVersions has the format version that added each bucket which version 3 lacks.
	firstVersions = map[string]int{
		string(removedDirectoriesBucket): 4, string(storedDirectoriesBucket): 4, string(renamesBucket): 4, string(replacedBucket): 5,
	}
	metadataKey = []byte("metadata")
)

var errNoMetadata = errors.New("the checkout was interrupted before it started; run `cutlog checkout` again")

type metadata struct {
	FormatVersion int      `json:"format_version"`
	Servers       []string `json:"servers"`
	Agent         string   `json:"agent"`
	// HistoryID is empty until the checkout has been verified against a cluster.
	HistoryID string `json:"history_id,omitempty"`
	// Prefixes are bytes, because JSON strings must be UTF-8.
	Prefixes [][]byte `json:"prefixes"`
	// Head is the position of the last complete sync.
	Head client.Head `json:"head"`
	// LatestPosition is the highest position of a save or of a former Head.
	LatestPosition uint64 `json:"latest_position,omitempty"`
	// SyncTarget is set while a sync is unfinished. Each aligned record is then at Head or at SyncTarget.
	SyncTarget *client.Head `json:"sync_target,omitempty"`
	// LacksIntents means that the unfinished sync is of format version 1 or 2, which has no intents for creations and deletions.
	LacksIntents bool `json:"lacks_intents,omitempty"`
	// ComparesRecords means that an expired position hides which records an interrupted sync has moved. A complete sync clears it.
	ComparesRecords bool `json:"compares_records,omitempty"`
	// RecordsChecksum is the sum of the checksums of the entries of recordsBucket.
	RecordsChecksum uint64 `json:"records_checksum"`
	// RecordsDigest is the tree digest of recordsBucket.
	RecordsDigest client.Hash         `json:"records_digest"`
	PendingSave   *pendingsave.Record `json:"pending_save,omitempty"`
	// IsLazy marks the backing directory of a mount. Only that has SyncTimes.
	IsLazy    bool      `json:"is_lazy,omitempty"`
	SyncTimes SyncTimes `json:"sync_times,omitempty"`
}

// fileState is a file's mode and content hash. The zero fileState is an absent file.
type fileState struct {
	mode   client.Mode
	sha256 client.Hash
}

// Code implements codec.Value.
func (s *fileState) Code(c *codec.Coder) {
	codec.Uint(c, &s.mode)
	c.Fixed(s.sha256[:])
}

func getEntryState(entry *client.Entry) fileState { return fileState{entry.Mode, entry.SHA256} }

func (s fileState) isAbsent() bool { return s.mode == 0 }

func (s fileState) isRegular() bool { return change.IsRegularMode(s.mode) }

func (s fileState) computeDigestTerm(path string) client.Hash {
	if s.isAbsent() {
		return client.Hash{}
	}
	return change.HashEntry(path, s.mode, s.sha256)
}

// record is a file's base: the stored version that the local file derives from.
// A local file that has the signature equals its base.
type record struct {
	fileState
	version   uint64
	signature signature
}

// Code implements codec.Value.
func (r *record) Code(c *codec.Coder) {
	r.fileState.Code(c)
	codec.Uint(c, &r.version)
	codec.Uint(c, &r.signature.inode)
	codec.Uint(c, &r.signature.size)
	codec.Uint(c, &r.signature.modifiedNanoseconds)
	codec.Uint(c, &r.signature.changedNanoseconds)
}

// transaction is a view of the state. In Checkout.updateState, its metadata is written back.
type transaction struct {
	*bbolt.Tx
	metadata
	records *bbolt.Bucket
}

func (c *Checkout) newTransaction(tx *bbolt.Tx) *transaction {
	return &transaction{tx, c.metadata, tx.Bucket(recordsBucket)}
}

func (c *Checkout) viewState(read func(*transaction) error) error {
	if err := c.lockMount(mountlock.AccessState); err != nil {
		return err
	}
	return c.database.View(func(tx *bbolt.Tx) error { return read(c.newTransaction(tx)) })
}

// updateState runs write as one atomic, flushed transaction.
func (c *Checkout) updateState(write func(*transaction) error) error {
	if err := c.lockMount(mountlock.AccessState); err != nil {
		return err
	}
	return c.database.Update(c.metadata.Agent, func(tx *bbolt.Tx) error {
		for _, name := range allBuckets {
			if _, err := tx.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		state := c.newTransaction(tx)
		tx.OnCommit(func() { c.metadata = state.metadata })
		state.records.FillPercent = 0.9 // most insertions are in key order
		if err := write(state); err != nil {
			return err
		}
		encoded, err := json.Marshal(state.metadata)
		if err != nil {
			return err
		}
		if err := tx.Bucket(metadataBucket).Put(metadataKey, encoded); err != nil {
			return err
		}
		return tx.Bucket(metadataBucket).Put(checksumKey, computeStateChecksum(tx))
	})
}

// decodeRecord returns the zero record for nil.
func decodeRecord(encoded []byte) (decoded record, err error) {
	if encoded != nil {
		err = codec.Decode(encoded, &decoded)
	}
	return decoded, err
}

func (t *transaction) getRecord(path string) (record, error) {
	return decodeRecord(t.records.Get([]byte(path)))
}

func (t *transaction) isTracked(path string) bool { return t.records.Get([]byte(path)) != nil }

// setRecord makes next the base of path, in place of previous.
func (t *transaction) setRecord(path string, previous fileState, next *record) error {
	if previous != next.fileState {
		t.RecordsDigest = t.RecordsDigest.Subtract(previous.computeDigestTerm(path)).Add(next.computeDigestTerm(path))
	}
	key := []byte(path)
	if encoded := t.records.Get(key); encoded != nil {
		t.RecordsChecksum -= computeEntryChecksum(recordsBucket, key, encoded)
	}
	if next.isAbsent() {
		return t.records.Delete(key)
	}
	encoded := codec.Append(make([]byte, 0, 80), next)
	t.RecordsChecksum += computeEntryChecksum(recordsBucket, key, encoded)
	return errors.Join(t.records.Put(key, encoded), t.Bucket(deletionsBucket).Delete(key))
}

// replaceRecord is setRecord for a caller that does not know the previous base.
func (t *transaction) replaceRecord(path string, next *record) error {
	previous, err := t.getRecord(path)
	if err != nil {
		return err
	}
	return t.setRecord(path, previous.fileState, next)
}

// markUnaligned keeps the value undecodableBase, which at worst makes the next sync read the file again.
func (t *transaction) markUnaligned(path string) error {
	if mark := t.Bucket(unalignedBucket).Get([]byte(path)); mark != nil && string(mark) != unreadableTarget {
		return nil
	}
	return t.Bucket(unalignedBucket).Put([]byte(path), []byte{})
}

func (t *transaction) getConflict(path string) ConflictKind {
	return ConflictKind(t.Bucket(conflictsBucket).Get([]byte(path)))
}

// setConflict records kind for path, or clears its conflict if kind is empty.
func (t *transaction) setConflict(path string, kind ConflictKind) error {
	key := []byte(path)
	err := t.Bucket(removedDirectoriesBucket).Delete(key)
	if kind == "" {
		return errors.Join(err, t.Bucket(conflictsBucket).Delete(key), t.Bucket(unreportedBucket).Delete(key))
	}
	return errors.Join(err, t.Bucket(conflictsBucket).Put(key, []byte(kind)))
}

// drainBucket visits each entry of a bucket, and then empties it.
func (t *transaction) drainBucket(name []byte, visit func(path string, value []byte) error) error {
	err := t.Bucket(name).ForEach(func(key, value []byte) error { return visit(string(key), value) })
	if err != nil {
		return err
	}
	return t.clearBucket(name)
}

func (t *transaction) clearBucket(name []byte) error {
	if err := t.DeleteBucket(name); err != nil {
		return err
	}
	_, err := t.CreateBucket(name)
	return err
}

// hasPathAtOrBelow reports whether a bucket has the key path, or one inside that directory.
func (t *transaction) hasPathAtOrBelow(name []byte, path string) bool {
	cursor, prefix := t.Bucket(name).Cursor(), []byte(path+"/")
	exactKey, _ := cursor.Seek([]byte(path))
	innerKey, _ := cursor.Seek(prefix)
	return string(exactKey) == path || bytes.HasPrefix(innerKey, prefix)
}

func (t *transaction) readBucket(name []byte) map[string]string {
	values := map[string]string{}
	cursor := t.Bucket(name).Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		values[string(key)] = string(value)
	}
	return values
}

func (c *Checkout) loadBucket(name []byte) (values map[string]string, err error) {
	err = c.viewState(func(state *transaction) error { values = state.readBucket(name); return nil })
	return values, err
}

func (c *Checkout) loadRecord(path string) (base record, err error) {
	err = c.viewState(func(state *transaction) (err error) { base, err = state.getRecord(path); return err })
	return base, err
}
