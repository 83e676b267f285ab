package checkout

import (
	"context"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/fileidentity"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
)

// mergeEdit combines local, which differs from the base of u, with the target. It changes no file.
// The result is valid if u.action is then actionMerge.
func (r *syncRun) mergeEdit(ctx context.Context, u *update, local *localFile, targetContent []byte) (merged filemerge.File, err error) {
	isOmitted := false
	if u.base.isAbsent() {
		if isOmitted, err = r.withheld.isOmitted(r.withheld.rules.former, u.target.Path); err != nil {
			return merged, err
		}
	}
	switch {
	case local.fileState == getEntryState(&u.target) && u.isBeforeLatest && (!isOmitted || r.isListedEdit(u.target.Path)):
		u.blockReason = reasonIrreversible // it would be no edit relative to the new base
	case local.fileState == getEntryState(&u.target) && u.isBeforeLatest:
		u.action, u.blockReason = actionSkip, "your ignored file equals it, and stays untracked so that the sync back keeps it"
	case local.fileState == getEntryState(&u.target):
		u.isLocalEqual = true
	case isOmitted:
		u.blockReason = reasonIgnoredFile // a merge would make the file tracked, and the next save would publish it
	default:
		if merged, err = r.mergeVersions(ctx, u, u.target.Path, local, targetContent); u.isBeforeLatest && u.conflict != "" {
			u.blockReason = reasonIrreversible
		} else if u.blockReason == "" && u.conflict != ConflictUnmergeable {
			u.action = actionMerge
		}
	}
	return merged, err
}

// isListedEdit reports whether the untracked file at path is an unsaved edit, whatever the rules of the current position say.
func (r *syncRun) isListedEdit(path string) bool {
	isListed := true
	_ = r.viewState(func(state *transaction) error { // after an error, the file counts as an edit
		isListed = state.Bucket(newlyIgnoredBucket).Get([]byte(path)) != nil || state.getConflict(path) != ""
		return nil
	})
	return isListed
}

// mergeVersions merges local, which derives from the base of u at basePath, with the target. It sets u.conflict and u.blockReason.
func (r *syncRun) mergeVersions(
	ctx context.Context, u *update, basePath string, local *localFile, targetContent []byte,
) (merged filemerge.File, err error) {
	base, ours := filemerge.File{Mode: u.base.mode}, filemerge.File{Mode: local.mode, Content: local.content}
	theirs := filemerge.File{Mode: u.target.Mode, Content: targetContent}
	isReplaced := false
	switch {
	case !u.base.isRegular():
	case u.base.sha256 == local.sha256:
		base.Content = local.content
	case u.base.sha256 == u.target.SHA256:
		base.Content = targetContent
	default:
		if base.Content, err = readBase(ctx, r.store, basePath, u.base.version); err == nil && basePath == u.target.Path {
			isReplaced, err = u.isFileReplaced(ctx, r.store)
		}
	}
	if isReplaced || apierror.IsUnreadable(err) || isRemovedFromStore(err) || err == nil && local.content == nil {
		u.conflict = ConflictUnmergeable
		return merged, nil
	}
	// The local attributes apply, as in git, and also those that arrive with the same sync.
	localDriver, localErr := r.withheld.rules.former.GetMergeDriver(basePath)
	storedDriver, storedErr := r.targetRules.GetMergeDriver(u.target.Path)
	isStale, staleErr := r.isStaleEdit(ctx, r.store, basePath, &u.base, local)
	if err := errors.Join(err, localErr, storedErr, staleErr); err != nil {
		return merged, err
	}
	options := filemerge.Options{Driver: max(localDriver, storedDriver), OursLabel: "local", TheirsLabel: formatMarkerLabel(u.target.Version)}
	merged, outcome := filemerge.Merge(base, ours, theirs, options)
	switch {
	case outcome == filemerge.Markers && !isStale:
		err = r.viewState(func(state *transaction) error {
			// Markers end with their removal, so they must not replace a conflict whose stored change the base has and the file lacks.
			if u.conflict = ConflictMarkers; !u.base.isAbsent() && state.getConflict(basePath).needsResolvedFlag() {
				u.conflict = ConflictUnmergeable
			}
			return nil
		})
	case outcome == filemerge.Markers, outcome == filemerge.Unmergeable:
		u.conflict = ConflictUnmergeable
	case isStale:
		u.conflict = ConflictStaleEdit
	case u.isBeforeLatest && !filemerge.IsReversible(base, ours, theirs, merged, options):
		u.blockReason = reasonIrreversible
	}
	return merged, err
}

// isFileReplaced is fileidentity.IsReplaced for the base and the target, of which either may be the earlier one.
func (u *update) isFileReplaced(ctx context.Context, store *client.Client) (bool, error) {
	first, second := client.Entry{Path: u.target.Path, Version: u.base.version, SHA256: u.base.sha256}, u.target
	if first.Version > second.Version {
		first, second = second, first
	}
	key := fmt.Sprintln("identity", first.Version, second.Version, first.Path)
	return deferredread.Read(ctx, key, func(ctx context.Context) (bool, error) {
		return fileidentity.IsReplaced(ctx, store, first, second.Version)
	})
}

func readBase(ctx context.Context, store *client.Client, path string, version uint64) ([]byte, error) {
	return deferredread.Read(ctx, fmt.Sprintln("base", version, path), func(ctx context.Context) ([]byte, error) {
		file, err := store.ReadVersion(ctx, path, version)
		return file.Content, err
	})
}
