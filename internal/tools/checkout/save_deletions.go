package checkout

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// deletionCheck finds the deletions that may be half of a move whose other half a save leaves out. It never looks for that half.
type deletionCheck struct {
	*Checkout
	options SaveOptions
	changes *LocalChanges
}

// describeDoubtfulDeletion returns "" unless a deletion needs its path or SaveOptions.AllowDeletions, and has neither.
func (d *deletionCheck) describeDoubtfulDeletion(ctx context.Context, store *client.Client) (string, error) {
	namesOnlyAbsentPaths := len(d.options.Paths) > 0 && !slices.ContainsFunc(d.options.Paths, func(path string) bool {
		return path == "" || d.hasPath(path) || d.hasLazyFilesBelow(path)
	})
	if d.options.AllowDeletions || namesOnlyAbsentPaths {
		return "", nil
	}
	findOmission := sync.OnceValues(d.findOmission)
	baseRules := pathrules.New(func(path string) ([]byte, error) { return d.readBaseFile(ctx, store, path) }, d.changes.rules.excludes)
	for _, edit := range d.changes.Files {
		if edit.Kind != Deleted || slices.Contains(d.options.Paths, edit.Path) {
			continue
		}
		omitted, omissionErr := findOmission()
		isIgnored, currentErr := d.changes.rules.current.IsIgnored(edit.Path, false)
		wasIgnored, baseErr := baseRules.IsIgnored(edit.Path, false)
		switch err := errors.Join(omissionErr, currentErr, baseErr); {
		case err != nil:
			return "", err
		case edit.base.mode == client.ModeSubmodule:
			return fmt.Sprintf("%s is a deleted submodule, which `save` cannot add at another path (`cutlog mv` moves one)",
				gitformat.QuotePath(edit.Path)), nil
		case isIgnored || wasIgnored:
			return fmt.Sprintf("%s is deleted and matches an ignore rule, so `save` may not see a new path of it (--include saves one)",
				gitformat.QuotePath(edit.Path)), nil
		case omitted != nil:
			return fmt.Sprintf("%s is deleted, and may have moved to %s, which `save` leaves out (%s)",
				gitformat.QuotePath(edit.Path), gitformat.QuotePath(omitted.Path), omitted.Reason), nil
		}
	}
	return "", nil
}

// readBaseFile returns the rule file at path without its local edit: a rule may have moved with the files that it matches.
func (d *deletionCheck) readBaseFile(ctx context.Context, store *client.Client, path string) ([]byte, error) {
	base, err := d.loadRecord(path)
	if err != nil {
		return nil, err
	}
	content, err := d.changes.rules.readCurrentFile(path)
	if err != nil || !base.isRegular() || base.sha256 == sha256.Sum256(content) {
		return content, err
	}
	d.UnlockMount()
	file, err := store.ReadVersion(ctx, path, base.version)
	if errors.Is(err, client.ErrUndecodableContent) || errors.Is(err, apierror.ContentLost) {
		err = nil
	}
	return file.Content, err
}

// findOmission returns a path that the save leaves out although the user does not ignore it, or nil.
// A possible copy does not count, because the user has to include or exclude it first.
func (d *deletionCheck) findOmission() (*Omission, error) {
	for _, omission := range d.changes.Skipped {
		if omission.Reason != reasonDeferredDeletion && omission.Reason != reasonPossibleCopy &&
			!d.changes.rules.isExcluded(omission.Path, localfs.IsDirectory(d.root, omission.Path)) {
			return &omission, nil
		}
	}
	cursor := localfs.NewCursor(d.root)
	defer cursor.Close()
	for _, submodule := range slices.Sorted(slices.Values(d.changes.submodules)) {
		if entries, err := listEntries(cursor, submodule); err != nil || len(entries) > 0 {
			return &Omission{submodule, "it is a submodule's directory, and is not empty"}, ignoreUnreadable(err)
		}
	}
	preserved, err := d.ListPreservedFiles()
	if len(preserved) > 0 {
		return &preserved[0], err
	}
	return nil, err
}

// checkOmissions refuses a save that has a doubtful deletion or leaves out a possible copy. The advised command covers both.
func (d *deletionCheck) checkOmissions(ctx context.Context, store *client.Client) error {
	description, err := d.describeDoubtfulDeletion(ctx, store)
	if err != nil || description == "" {
		return cmp.Or(err, d.changes.rules.checkPossibleCopies(d.changes.Skipped, d.options))
	}
	advised := d.options
	advised.AllowDeletions = true
	if err := d.changes.rules.checkPossibleCopies(d.changes.Skipped, advised); err != nil {
		return fmt.Errorf("%s, so the save needs --allow-deletions; and %w", description, err)
	}
	return fmt.Errorf("%s; if the deletions that `cutlog changes` lists are intended, run `cutlog save %s` in the checkout's root",
		description, formatSaveArguments(advised))
}
