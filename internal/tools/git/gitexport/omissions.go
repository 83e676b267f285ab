package gitexport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// Earlier releases stored files that git refuses, and a put that keeps the mode can still
// store one. An export omits such a version, and one that is redacted or does not decode, so the path stays as the parent commit has it.

// maxCheckoutPathBytes is the longest path that git can create on Linux.
const maxCheckoutPathBytes = 4095

func mayBeRefusedByGit(entry *client.Entry) bool {
	return len(entry.Path) > maxCheckoutPathBytes || gitrules.NeedsValidation(entry.Path, entry.Mode)
}

// findOmissionReason returns "" for a file that the repository can hold.
func (r *exportRun) findOmissionReason(ctx context.Context, file client.File) (reason string, err error) {
	if refusal := gitrules.ValidateFile(file.Path, file.Mode, file.Content); refusal != nil {
		return fmt.Sprint(refusal), nil
	}
	switch {
	case len(file.Path) > maxCheckoutPathBytes:
		return fmt.Sprintf("path %q: git cannot check out a path of more than %d bytes", file.Path, maxCheckoutPathBytes), nil
	case file.Mode != client.ModeSubmodule:
		return "", nil
	case len(file.Content) != len(r.emptyTree):
		return fmt.Sprintf("path %q: a submodule's commit id must have %d digits in this repository", file.Path, len(r.emptyTree)), nil
	}
	objectType, err := r.DescribeObject(ctx, string(file.Content), "%(objecttype)")
	if objectType != "" && objectType != "commit" {
		reason = fmt.Sprintf("path %q: the submodule's id names a %s, not a commit", file.Path, objectType)
	}
	return reason, err
}

func (r *exportRun) warnAboutOmission(entry client.Entry, reason string) {
	r.addWarning("omitted the version of position %d: %s", entry.Version, reason)
}

// listOmissions returns the differences between two positions that git need not show, because
// one side is omitted. It adds a warning for each omitted new side.
func (r *exportRun) listOmissions(
	ctx context.Context, oldPosition, newPosition uint64, isCandidate func(*client.Entry) bool,
) (map[string]client.Difference, error) {
	candidates, omissions := map[string]client.Difference{}, map[string]client.Difference{}
	var entries []client.Entry
	for difference, err := range r.store.NewSnapshot(oldPosition).ListDifferences(ctx, newPosition, r.options.Prefix) {
		if err != nil {
			return nil, err
		}
		for _, entry := range []*client.Entry{difference.Old, difference.New} {
			if entry != nil && isCandidate(entry) {
				candidates[difference.Path], entries = difference, append(entries, *entry)
			}
		}
	}
	omitEntry := func(entry client.Entry, reason string) {
		if omissions[entry.Path] = candidates[entry.Path]; entry.Version > oldPosition {
			r.warnAboutOmission(entry, reason)
		}
	}
	skipEntry := func(entry client.Entry, err error) {
		reason := apierror.From(err).Message
		if errors.Is(err, client.ErrContentRedacted) {
			reason += "; the commit has that path as its parent has it, or lacks it"
		} else {
			r.undecodable = append(r.undecodable, entry)
		}
		omitEntry(entry, reason)
	}
	for file, err := range r.store.ReadDecodableEntries(ctx, slices.Values(entries), skipEntry) {
		if err != nil {
			return nil, err
		}
		if reason, err := r.findOmissionReason(ctx, file); err != nil {
			return nil, err
		} else if reason != "" {
			omitEntry(file.Entry, reason)
		}
	}
	return omissions, nil
}

// checkUndecodableFiles fails if commit has no version at all of a file whose exported version does not decode.
func (r *exportRun) checkUndecodableFiles(ctx context.Context, commit string) error {
	if len(r.undecodable) == 0 {
		return nil
	}
	committed, err := gitrepo.Tree{Repository: r.Repository, ID: commit}.FindFiles(ctx, lineage.ListPaths(r.undecodable))
	if err != nil {
		return err
	}
	stored, err := r.store.NewSnapshot(r.options.Position).StatFiles(ctx, lineage.ListPaths(r.undecodable))
	for index, entry := range stored {
		if entry.Version == r.undecodable[index].Version && committed[entry.Path].Mode == 0 {
			return fmt.Errorf("the branch was not moved, because it would lack %q, whose version of position %d does not decode; "+
				"run `cutlog revert %[2]d%[3]s` or save the file again, and export a later position",
				entry.Path, entry.Version, r.options.ConnectionFlags)
		}
	}
	return err
}

// replacesUndecodableVersion finds a repair that keeps the declared hash, and so changes git's tree but not the tree digest.
func (r *exportRun) replacesUndecodableVersion(ctx context.Context, oldPosition, newPosition uint64) (bool, error) {
	var replaced []client.Entry
	for difference, err := range r.store.NewSnapshot(oldPosition).ListDifferences(ctx, newPosition, r.options.Prefix) {
		if err != nil {
			return false, err
		} else if difference.Old != nil {
			replaced = append(replaced, *difference.Old)
		}
	}
	undecodablePaths, err := r.store.FindUndecodablePaths(ctx, replaced)
	return len(undecodablePaths) > 0, err
}
