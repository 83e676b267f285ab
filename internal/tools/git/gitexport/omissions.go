package gitexport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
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
	r.omissions[client.Entry{Path: entry.Path, Version: entry.Version}] = reason
	r.addWarning("omitted the version of position %d: %s", entry.Version, reason)
}

// listOmissions returns the differences between two positions that git need not show, because
// one side is omitted. It adds a warning for each omitted new side.
func (r *exportRun) listOmissions(
	ctx context.Context, oldPosition, newPosition uint64, isCandidate func(*client.Entry) bool,
) (map[string]client.Difference, error) {
	candidates, omissions := map[string]client.Difference{}, map[string]client.Difference{}
	var entries []client.Entry
	for difference, err := range r.listDifferences(ctx, oldPosition, newPosition) {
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

// checkOmissions fails if the exported position has an omitted version, unless options.SkipUnexportable is set.
func (r *exportRun) checkOmissions(ctx context.Context) error {
	omitted := slices.SortedFunc(maps.Keys(r.omissions), func(left, right client.Entry) int { return strings.Compare(left.Path, right.Path) })
	stored, err := lineage.StatPaths(ctx, r.store.NewSnapshot(r.options.Position), lineage.ListPaths(omitted))
	var lines []string
	for index, entry := range stored {
		if entry.Version == omitted[index].Version {
			lines = append(lines, fmt.Sprintf("\n  position %d: %s", entry.Version, r.omissions[omitted[index]]))
		}
	}
	if lines = slices.Compact(lines); len(lines) == 0 || r.options.SkipUnexportable {
		return err
	}
	return fmt.Errorf("the branch was not moved, because it would lack the stored versions of %d files:%s\nrevert those changes or save "+
		"the files again, and export a later position or, to leave them out, repeat the export with --skip-unexportable",
		len(lines), strings.Join(lines[:min(len(lines), pathset.MaxReportedPaths)], ""))
}

// replacesUndecodableVersion finds a repair that keeps the declared hash, and so changes git's tree but not the tree digest.
func (r *exportRun) replacesUndecodableVersion(ctx context.Context, oldPosition, newPosition uint64) (bool, error) {
	var replaced []client.Entry
	for difference, err := range r.listDifferences(ctx, oldPosition, newPosition) {
		if err != nil {
			return false, err
		} else if difference.Old != nil {
			replaced = append(replaced, *difference.Old)
		}
	}
	undecodablePaths, err := r.store.FindUndecodablePaths(ctx, replaced)
	return len(undecodablePaths) > 0, err
}
