package rebase

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
)

const (
	// A batch of steps is read at once. It ends at maxBatchBytes, but always admits one step.
	maxBatchBytes = 2 << 20
	// A merge allocates this much for each byte and each line of its three versions (journal/rebase.md).
	mergeBytesPerByte, mergeBytesPerLine = 3, 100
)

type unlimitedMemory struct{}

func (unlimitedMemory) ReserveContent(context.Context, int64) (func(), error) { return func() {}, nil }
func (unlimitedMemory) ReserveMerge(context.Context, int64) (func(), error)   { return func() {}, nil }
func (unlimitedMemory) GetMergeLimit() int64                                  { return math.MaxInt64 }

type versionKey struct {
	path    string
	version uint64
}

// contentSet holds the versions that were read, except those that do not decode.
type contentSet map[versionKey][]byte

// getFile returns the zero File for an absent one.
func (s contentSet) getFile(entry change.Entry) (_ filemerge.File, isDecoded bool) {
	content, isDecoded := s[versionKey{entry.Path, entry.Version}]
	return filemerge.File{Mode: entry.Mode, Content: content}, isDecoded || entry.Version == 0
}

func sumSizes(entries ...change.Entry) (byteCount int64) {
	for index := range entries {
		byteCount += int64(min(entries[index].Size, change.MaxFileBytes))
	}
	return byteCount
}

// readContents skips the entries of absent files. Without an error, the caller must call release.
func (r *run) readContents(ctx context.Context, entries []change.Entry) (_ contentSet, release func(), err error) {
	if entries = slices.DeleteFunc(entries, func(entry change.Entry) bool { return entry.Version == 0 }); len(entries) == 0 {
		return nil, func() {}, nil
	}
	if release, err = r.Memory.ReserveContent(ctx, sumSizes(entries...)); err != nil {
		return nil, nil, err
	}
	contents := make(contentSet, len(entries))
	for file, err := range r.store.ReadEntries(ctx, slices.Values(entries)) {
		if err != nil {
			release()
			return nil, nil, err
		}
		contents[versionKey{file.Path, file.Version}] = file.Content
	}
	return contents, release, nil
}

func (r *run) getOwnContent(index int, contents contentSet) (content []byte, isDecoded bool) {
	if entry, isStored := r.storedPuts[index]; isStored {
		file, isDecoded := contents.getFile(entry)
		return file.Content, isDecoded
	}
	return r.files[index].Content, true
}

// listInputs returns the versions that s reads.
func (r *run) listInputs(s *step) []change.Entry {
	switch {
	case s.needsMerge():
		return []change.Entry{s.base, r.storedPuts[s.index], s.theirs}
	case s.action == actionTakeTheirs:
		return []change.Entry{s.theirs}
	}
	return []change.Entry{r.storedPuts[s.index]}
}

// runSteps continues after a conflict, to name the others, but then reads only the inputs of merges.
func (r *run) runSteps(ctx context.Context, visit VisitFunc) error {
	for index := range r.steps {
		s := &r.steps[index]
		if s.needsMerge() && mergeBytesPerByte*sumSizes(s.base, s.ours, s.theirs) > r.Memory.GetMergeLimit() {
			s.conflictCause = causeTooLarge
		}
		if s.conflictCause != "" {
			r.conflicts.add(r.files[s.index].Path, s.conflictCause)
		}
	}
	for remaining := r.steps; len(remaining) > 0; {
		var batch []*step
		var entries []change.Entry
		for byteCount := int64(0); len(remaining) > 0; remaining = remaining[1:] {
			if s := &remaining[0]; s.needsMerge() || r.conflicts.count == 0 {
				inputs := r.listInputs(s)
				if byteCount += sumSizes(inputs...); byteCount > maxBatchBytes && len(batch) > 0 {
					break
				}
				batch, entries = append(batch, s), append(entries, inputs...)
			}
		}
		if err := r.runBatch(ctx, batch, entries, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) runBatch(ctx context.Context, batch []*step, entries []change.Entry, visit VisitFunc) error {
	contents, release, err := r.readContents(ctx, entries)
	if err != nil {
		return err
	}
	defer release()
	for _, s := range batch {
		file, err := r.runStep(ctx, s, contents)
		if err == nil && s.conflictCause != "" {
			r.conflicts.add(file.Path, s.conflictCause)
		} else if err == nil && r.conflicts.count == 0 {
			err = visit(s.index, file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runStep returns the rebased operation, or sets s.conflictCause.
func (r *run) runStep(ctx context.Context, s *step, contents contentSet) (file save.File, err error) {
	result, isDecoded := filemerge.File{Mode: s.ours.Mode}, false
	if s.action == actionTakeTheirs {
		result, isDecoded = contents.getFile(s.theirs)
	} else {
		result.Content, isDecoded = r.getOwnContent(s.index, contents)
	}
	if !isDecoded {
		s.conflictCause = causeUndecodable
	} else if s.action == actionMerge {
		result, err = r.mergeFile(ctx, s, result, contents)
	}
	file = r.files[s.index]
	if file.Content = result.Content; s.action != actionKeep {
		file.BaseVersion, file.BaseSequence = s.theirs.Version, 0
		if file.Mode != change.ModeKeep { // otherwise the merged mode is the current one
			file.Mode = result.Mode
		}
	}
	return file, err
}

func (r *run) mergeFile(ctx context.Context, s *step, ours filemerge.File, contents contentSet) (filemerge.File, error) {
	base, hasBase := contents.getFile(s.base)
	theirs, hasTheirs := contents.getFile(s.theirs)
	memoryBytes := estimateMergeMemory(base.Content, ours.Content, theirs.Content)
	switch {
	case ctx.Err() != nil:
		return ours, apierror.New(apierror.Unavailable, "the rebase ended before the merge of %q: %v", s.theirs.Path, ctx.Err())
	case !hasBase || !hasTheirs:
		s.conflictCause = causeUndecodable
		return ours, nil
	case memoryBytes > r.Memory.GetMergeLimit():
		s.conflictCause = causeTooLarge
		return ours, nil
	}
	release, err := r.Memory.ReserveMerge(ctx, memoryBytes)
	if err != nil {
		return ours, err
	}
	defer release()
	merged, outcome := filemerge.Merge(base, ours, theirs, filemerge.Options{Driver: s.driver})
	s.conflictCause = mergeCauses[outcome]
	return merged, nil
}

func estimateMergeMemory(texts ...[]byte) (byteCount int64) {
	for _, text := range texts {
		byteCount += mergeBytesPerByte*int64(len(text)) + mergeBytesPerLine*int64(bytes.Count(text, []byte{'\n'}))
	}
	return byteCount
}
