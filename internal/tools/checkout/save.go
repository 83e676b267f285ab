package checkout

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// SaveOptions are the parameters of Save.
type SaveOptions struct {
	// Agent defaults to the checkout's agent.
	Agent   string
	Message string
	// Paths limit the save to these files and directories. None means every edit.
	// A file among them that has no edit is saved if its stored version does not decode.
	Paths []string
	// ResolvedPaths are files and directories whose conflicts are resolved by their local state.
	ResolvedPaths []string
	// IncludedPaths are files and directories whose withheld files are saved too.
	IncludedPaths []string
}

// SaveResult describes a save that had no error.
type SaveResult struct {
	// Recovered is the receipt of an interrupted save that had reached the log.
	Recovered *client.Receipt
	// Receipt is nil if Save sent nothing.
	Receipt   *client.Receipt
	FileCount int
	// Unresolved conflicts prevent the save.
	Unresolved []Conflict
	Skipped    []Omission
}

// pendingSave is committed before a change is sent, so that its outcome can be found after a crash.
type pendingSave struct {
	Agent    string `json:"agent"`
	Sequence uint64 `json:"sequence"`
	// RequestDigest and Epoch tell this change from one that another user of the agent's name put at Sequence.
	RequestDigest client.Hash `json:"request_digest"`
	Epoch         uint64      `json:"epoch"`
}

// preparedSave is a change, its header, and the records that result if it applies.
type preparedSave struct {
	change  client.Change
	header  change.Header
	records []record
	// markerLabels are in the files whose conflicts the user has declared resolved.
	markerLabels []string
}

// Save publishes the local edits as one atomic change. If the change loses, the edits and their bases stay as they are.
func (c *Checkout) Save(ctx context.Context, store *client.Client, options SaveOptions) (*SaveResult, error) {
	if err := c.VerifyHistory(ctx, store); err != nil {
		return nil, err
	}
	recovered, err := c.ResolvePendingSave(ctx, store)
	result := &SaveResult{Recovered: recovered}
	if err != nil || recovered != nil && recovered.Status != client.StatusApplied {
		return result, err
	}
	changes, err := c.scanPaths(ctx, options.Paths, options.IncludedPaths)
	if err != nil {
		return nil, err
	}
	if options.Agent == c.metadata.Agent {
		options.Agent = "" // an advised command needs no flag for the default
	}
	err = cmp.Or(c.checkStateIsOwn(changes), c.checkSaveOptions(options, changes), c.checkMoveTargetsAreSavable(options, changes),
		c.checkMovesAreComplete(options, changes), changes.withheld.checkPossibleCopies(changes.Skipped, options),
		checkIgnoredMoves(options, changes))
	if err != nil {
		return result, fmt.Errorf("nothing was saved: %w", err)
	}
	if err := c.releaseWithheldPaths(options.IncludedPaths, options.Paths); err != nil {
		return nil, err
	}
	repairs, err := c.findRepairs(ctx, store, options.Paths, changes)
	if err != nil {
		return nil, err
	}
	edits := slices.Concat(changes.Files, repairs)
	slices.SortFunc(edits, func(left, right LocalChange) int { return cmp.Compare(left.Path, right.Path) })
	result.Skipped, result.FileCount = changes.Skipped, len(edits)
	for _, edit := range edits {
		if edit.Conflict != "" && !isSelected(edit.Path, options.ResolvedPaths) {
			result.Unresolved = append(result.Unresolved, Conflict{edit.Path, edit.Conflict})
		}
	}
	if len(edits) == 0 || len(result.Unresolved) > 0 {
		return result, nil
	}
	prepared, err := c.prepareSave(edits, options.Message)
	if err != nil {
		return nil, err
	}
	result.Receipt, err = c.sendChange(ctx, store, cmp.Or(options.Agent, c.metadata.Agent), prepared)
	if err == nil && result.Receipt.Status == client.StatusApplied {
		err = c.forgetSavedMarkers(prepared.markerLabels)
	}
	return result, err
}

// checkLimits refuses an oversized change before any of its content is read.
func checkLimits(edits []LocalChange) error {
	var totalBytes int64
	for _, edit := range edits {
		if err := errors.Join(change.ValidatePath(edit.Path),
			change.CheckLimit("file size in bytes", edit.size, change.MaxFileBytes)); err != nil {
			return fmt.Errorf("cannot save %q: %w", edit.Path, err)
		}
		totalBytes += edit.size
	}
	err := cmp.Or(change.CheckLimit("operation count", len(edits), change.MaxOperations),
		change.CheckLimit("change size in bytes", totalBytes, change.MaxChangeBytes))
	if err != nil {
		return fmt.Errorf("%w; add build output to .gitignore, or save in parts with `cutlog save PATH...`", err)
	}
	return nil
}

func (c *Checkout) prepareSave(edits []LocalChange, message string) (*preparedSave, error) {
	if err := checkLimits(edits); err != nil {
		return nil, err
	}
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	prepared := &preparedSave{change: client.Change{Message: message}, header: change.Header{Message: message}}
	for _, edit := range edits {
		operation, kind := client.Delete(edit.Path, client.BaseVersion(edit.baseVersion)), change.Delete
		var saved record
		if edit.Kind != Deleted {
			info, content, err := readStableFile(cursor, edit.Path)
			if err != nil {
				return nil, fmt.Errorf("read %q: %w", edit.Path, err)
			}
			saved.fileState = fileState{localfs.GetMode(info), sha256.Sum256(content)} // the next scan takes the signature
			if edit.Conflict != "" {
				prepared.markerLabels = append(prepared.markerLabels, findMarkerLabels(content)...)
			}
			if edit.Conflict != "" && edit.isNewFile {
				prepared.markerLabels = append(prepared.markerLabels, formatFileLabel(edit.Path, saved.sha256))
			}
			operation, kind = client.Put(edit.Path, content, client.BaseVersion(edit.baseVersion)).WithMode(saved.mode), change.Put
		}
		prepared.change.Files, prepared.records = append(prepared.change.Files, operation), append(prepared.records, saved)
		prepared.header.Operations = append(prepared.header.Operations,
			change.Operation{Kind: kind, Path: edit.Path, BaseVersion: edit.baseVersion, Mode: saved.mode, SHA256: saved.sha256})
	}
	return prepared, nil
}

// readStableFile reads again if a write began during the read.
// A file that is written continuously, such as a log, is returned as last read.
func readStableFile(cursor *localfs.Cursor, path string) (info fs.FileInfo, content []byte, err error) {
	const maxReadCount = 4
	for range maxReadCount {
		if info, content, err = cursor.ReadFile(path); err != nil {
			break
		}
		if directory, name, err := cursor.OpenParent(path); err == nil && isUnchangedSince(directory, name, computeSignature(info)) {
			break
		}
	}
	return info, content, err
}

func (c *Checkout) sendChange(
	ctx context.Context, store *client.Client, agentName string, prepared *preparedSave,
) (*client.Receipt, error) {
	agent, err := store.OpenAgent(ctx, agentName)
	if err != nil {
		return nil, err
	}
	defer agent.Close(ctx)
	if err := c.recordPendingSave(agent, prepared); err != nil {
		return nil, err
	}
	receipt, err := saveretry.SaveChange(ctx, agent, prepared.change)
	if errors.Is(err, client.ErrUnavailable) {
		return nil, fmt.Errorf("%w; the change may still appear, and the next `cutlog save` or `cutlog sync` finds out", err)
	} else if err != nil {
		return nil, errors.Join(err, c.finishPendingSave(client.Outcome{}))
	}
	return &receipt, c.finishPendingSave(receipt.Outcome)
}

func (c *Checkout) recordPendingSave(agent *client.Agent, prepared *preparedSave) error {
	// A saved file that a power loss truncated or rolled back would pass for a new edit.
	paths := make([]string, len(prepared.header.Operations))
	for index, operation := range prepared.header.Operations {
		paths[index] = operation.Path
	}
	if err := localfs.FlushPaths(c.root, paths); err != nil {
		return err
	}
	return c.updateState(func(state *transaction) error {
		state.PendingSave = &pendingSave{agent.Name(), agent.NextSequence(), prepared.header.ComputeRequestDigest(), agent.Epoch()}
		for index, operation := range prepared.header.Operations {
			if err := state.Bucket(savingBucket).Put([]byte(operation.Path), codec.Append(nil, &prepared.records[index])); err != nil {
				return err
			}
		}
		return nil
	})
}

// finishPendingSave makes the saved files the bases if the change applied.
func (c *Checkout) finishPendingSave(outcome client.Outcome) error {
	return c.updateState(func(state *transaction) error {
		state.PendingSave = nil
		if outcome.Status != client.StatusApplied {
			return state.clearBucket(savingBucket)
		}
		if err := state.deleteFileLabels(func(path string) bool { return state.hasPathAtOrBelow(savingBucket, path) }); err != nil {
			return err
		}
		state.LatestPosition = max(state.LatestPosition, outcome.Position)
		return state.drainBucket(savingBucket, func(path string, encoded []byte) error {
			saved, err := decodeRecord(encoded)
			saved.version = outcome.Position
			return errors.Join(err, state.replaceRecord(path, &saved), state.markUnaligned(path), state.setConflict(path, ""))
		})
	})
}

// HasPendingSave reports whether a save was interrupted before its outcome was recorded.
func (c *Checkout) HasPendingSave() bool { return c.metadata.PendingSave != nil }

// ResolvePendingSave finds the outcome of an interrupted save and records it. It
// returns nil if there was none, or if that change can never appear.
func (c *Checkout) ResolvePendingSave(ctx context.Context, store *client.Client) (*client.Receipt, error) {
	pending := c.metadata.PendingSave
	if pending == nil {
		return nil, nil
	}
	if err := c.VerifyHistory(ctx, store); err != nil {
		return nil, err
	}
	receipt, err := findReceipt(ctx, store, pending)
	if err != nil {
		return nil, fmt.Errorf("find the outcome of the interrupted save (agent %s, sequence %d): %w", pending.Agent, pending.Sequence, err)
	}
	if receipt == nil {
		return nil, c.finishPendingSave(client.Outcome{})
	}
	return receipt, c.finishPendingSave(receipt.Outcome)
}

func findReceipt(ctx context.Context, store *client.Client, pending *pendingSave) (*client.Receipt, error) {
	// Opening the agent fences the interrupted writer, which makes the log's length final.
	agent, err := store.OpenAgent(ctx, pending.Agent)
	if err != nil {
		return nil, err
	}
	defer agent.Close(ctx)
	if agent.NextSequence() <= pending.Sequence {
		return nil, nil
	}
	receipt, err := store.WaitForOutcome(ctx, pending.Agent, pending.Sequence)
	if err != nil {
		return nil, err
	}
	published, err := store.GetChange(ctx, receipt.Position)
	if err != nil || published.ComputeRequestDigest() != pending.RequestDigest || published.Epoch != pending.Epoch {
		return nil, err
	}
	return &receipt, nil
}
