package rebase

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const baseText, oursText, theirsText, mergedText = "1\n2\n3\n", "ours\n2\n3\n", "1\n2\ntheirs\n", "ours\n2\ntheirs\n"

func requireMergeConflict(t require.TestingT, err error, cause string, paths ...string) {
	require.ErrorIs(t, err, apierror.MergeConflict)
	require.ErrorContains(t, err, cause)
	require.Equal(t, paths, apierror.From(err).Paths)
}

func TestRebaseOfOneFile(t *testing.T) {
	const path = "d/f"
	put := func(content string) save.File { return newPut(path, content, 0) }
	executable := func(content string) save.File { return withMode(put(content), change.ModeExecutable) }
	regular := func(content string) save.File { return withMode(put(content), change.ModeFile) }
	symlink := func(content string) save.File { return withMode(put(content), change.ModeSymlink) }
	deletion, assertion := save.File{Kind: change.Delete, Path: path}, save.File{Kind: change.Assert, Path: path}
	for name, test := range map[string]struct {
		attributes                   string
		base, ours, theirs, expected save.File
		conflictCause                string
	}{
		"other lines":             {"", put(baseText), put(oursText), put(theirsText), regular(mergedText), ""},
		"CRLF":                    {"", put("1\r\n2\r\n3"), put("a\r\n2\r\n3"), put("1\r\n2\r\nb"), regular("a\r\n2\r\nb"), ""},
		"adjacent lines":          {"", put(baseText), put(oursText), put("1\nx\n3\n"), save.File{}, causeOverlap},
		"equal edits":             {"", put(baseText), put(oursText), put(oursText), regular(oursText), ""},
		"equal creations":         {"", assertion, put("\x00"), put("\x00"), regular("\x00"), ""},
		"different creations":     {"", assertion, put("a\n"), put("b\n"), save.File{}, causeOverlap},
		"one executable creation": {"", assertion, regular("a\n"), executable("a\n"), executable("a\n"), ""},
		"the winner deleted it":   {"", put(baseText), put(oursText), deletion, save.File{}, causeDeleted},
		"deletion of an edit":     {"", put(baseText), deletion, put(theirsText), save.File{}, mismatchCauses[change.Delete]},
		"two deletions":           {"", put(baseText), deletion, deletion, save.File{}, mismatchCauses[change.Delete]},
		"assertion":               {"", put(baseText), assertion, put(baseText), save.File{}, mismatchCauses[change.Assert]},
		"their mode, kept":        {"", put(baseText), put(oursText), executable(baseText), executable(oursText), ""},
		"their mode, stated":      {"", put(baseText), regular(oursText), executable(theirsText), executable(mergedText), ""},
		"our mode":                {"", executable(baseText), regular(baseText), put(theirsText), regular(theirsText), ""},
		"binary":                  {"", put("\x00" + baseText), put("\x00" + oursText), put("\x00" + theirsText), save.File{}, causeUnmergeable},
		"binary and a mode":       {"", put("\x00"), put("\x00a"), executable("\x00"), executable("\x00a"), ""},
		"two symlinks":            {"", symlink(baseText), put(oursText), put(theirsText), save.File{}, causeUnmergeable},
		"a symlink saved again":   {"", symlink("a"), put("b"), put("a"), symlink("b"), ""},
		"our unchanged symlink":   {"", symlink("a"), symlink("a"), regular("b"), regular("b"), ""},
		"it became a symlink":     {"", put(baseText), put(oursText), symlink(baseText), save.File{}, causeUnmergeable},
		"-merge":                  {"f -merge", put(baseText), put(oursText), put(theirsText), save.File{}, causeUnmergeable},
		"merge=union":             {"d/f merge=union", put("1\n"), put("1\na\n"), put("1\nb\n"), regular("1\na\nb\n"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryStore()
			store.saveChange(newPut(".gitattributes", test.attributes, 0), test.base)
			test.ours.BaseVersion = store.getHead()[path].Version
			store.overwriteFiles(test.theirs)
			lost := store.saveChange(test.ours)
			files, err := store.listRebasedFiles(NewStoredChange(lost), Options{})
			if test.conflictCause != "" {
				requireMergeConflict(t, err, test.conflictCause, path)
				return
			}
			require.NoError(t, err)
			require.Equal(t, change.StatusApplied, store.saveChange(files...).Status)
			require.Equal(t, string(test.expected.Content), store.readHead(path))
			require.Equal(t, test.expected.Mode, store.getHead()[path].Mode)
		})
	}
}

func TestTheStricterAttributeApplies(t *testing.T) {
	for _, test := range []struct {
		root, directory, edited string
		isClean                 bool
	}{
		{"* merge=union", "", "", true},
		{"* merge=union", "f merge", "f merge", false},
		{"* -merge", "f merge=union", "f merge=union", true},
		{"", "", "f merge=union", false},
		{"", "f merge=union", "", false},
	} {
		store := newMemoryStore()
		store.saveChange(newPut(".gitattributes", test.root, 0), newPut("d/.gitattributes", test.directory, 0), newPut("d/f", "1\n", 0))
		store.overwriteFiles(newPut("d/f", "1\nb\n", 0))
		files := []save.File{newPut("d/f", "1\na\n", 1), newPut("d/.gitattributes", test.edited, 1)}
		lost := store.saveChange(files...)
		for _, source := range []*Change{NewStoredChange(lost), NewChange(lost.Receipt, files)} {
			_, err := store.listRebasedFiles(source, Options{})
			require.Equal(t, test.isClean, err == nil, "%+v: %v", test, err)
		}
	}
}

func TestBasesThatCannotBeMerged(t *testing.T) {
	dropContent := func(version uint64) func(*memoryStore) {
		return func(s *memoryStore) { delete(s.contents, versionKey{"f", version}) }
	}
	for name, test := range map[string]struct {
		ours          save.File
		damageStore   func(*memoryStore)
		conflictCause string
	}{
		"an applied base_sequence":   {save.File{BaseSequence: 1}, nil, ""},
		"a base_sequence that lost":  {save.File{BaseSequence: 3}, nil, causeUnknownBase},
		"the position of a lost put": {save.File{BaseVersion: 3}, nil, causeUnknownBase},
		"a future version":           {save.File{BaseVersion: 99}, nil, causeUnknownBase},
		"a collected version":        {save.File{BaseVersion: 1}, func(s *memoryStore) { s.trees[1] = nil }, causeUnknownBase},
		"an undecodable base":        {save.File{BaseVersion: 1}, dropContent(1), causeUndecodable},
		"an undecodable winner":      {save.File{BaseVersion: 1}, dropContent(2), causeUndecodable},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryStore()
			store.saveChange(newPut("f", baseText, 0))
			store.saveChange(newPut("f", theirsText, 1))
			store.saveChange(newPut("f", oursText, 1))
			test.ours.Kind, test.ours.Path, test.ours.Content = change.Put, "f", []byte(oursText)
			lost := store.saveChange(test.ours)
			if test.damageStore != nil {
				test.damageStore(store)
			}
			files, err := store.listRebasedFiles(NewStoredChange(lost), Options{})
			if test.conflictCause != "" {
				requireMergeConflict(t, err, test.conflictCause, "f")
			} else {
				require.Equal(t, []save.File{newPut("f", mergedText, 2)}, files, err)
			}
		})
	}
}

func TestOnlyAVersionMismatchIsRebased(t *testing.T) {
	store, files := newMemoryStore(), []save.File{newPut("f", "", 0)}
	receipt := store.saveChange(files...).Receipt
	_, err := store.listRebasedFiles(NewChange(receipt, files), Options{})
	require.ErrorIs(t, err, apierror.InvalidArgument)
	for _, conflict := range []change.Conflict{
		{Reason: change.PreviousNotApplied}, {Path: "f", Reason: change.PathCollision}, {Path: "f", Reason: change.ModeMismatch},
	} {
		receipt.Status, receipt.Conflicts = change.StatusConflict, []change.Conflict{conflict}
		_, err = store.listRebasedFiles(NewChange(receipt, files), Options{})
		require.ErrorIs(t, err, apierror.MergeConflict)
		require.ErrorContains(t, err, conflict.Reason.String())
	}
}

func TestFilesThatChangedAfterTheLossAreRebasedAndOthersAreNotRead(t *testing.T) {
	store := newMemoryStore()
	store.saveChange(newPut("named", baseText, 0), newPut("later", baseText, 0), newPut("other", baseText, 0), newPut("read", "", 0))
	store.overwriteFiles(newPut("named", theirsText, 0))
	lost := store.saveChange(newPut("named", oursText, 1), newPut("other", oursText, 1), newPut("later", oursText, 1),
		save.File{Kind: change.Assert, Path: "read", BaseVersion: 1})
	store.overwriteFiles(newPut("later", theirsText, 0))
	files, err := store.listRebasedFiles(NewStoredChange(lost), Options{OmitsUnchanged: true})
	require.Equal(t, []save.File{newPut("named", mergedText, 2), newPut("later", mergedText, 4)}, files, err)
	require.Len(t, store.readVersions, 6)

	store.overwriteFiles(newPut("read", "x", 0), newPut("other", "x", 0))
	_, err = store.listRebasedFiles(NewStoredChange(lost), Options{})
	requireMergeConflict(t, err, "2 files conflict", "read", "other")
}

// countingMemory records the reservations.
type countingMemory struct{ reservedBytes, peakBytes, mergeLimit int64 }

func (m *countingMemory) ReserveContent(_ context.Context, byteCount int64) (func(), error) {
	m.reservedBytes += byteCount
	m.peakBytes = max(m.peakBytes, m.reservedBytes)
	return func() { m.reservedBytes -= byteCount }, nil
}

func (m *countingMemory) ReserveMerge(context.Context, int64) (func(), error) { return func() {}, nil }
func (m *countingMemory) GetMergeLimit() int64                                { return m.mergeLimit }

func TestMemoryIsBounded(t *testing.T) {
	store, padding := newMemoryStore(), strings.Repeat("x", 100<<10)
	listPuts := func(text string, base uint64) (files []save.File) {
		for index := range 30 {
			files = append(files, newPut(fmt.Sprint(index), text+"4\n"+padding, base))
		}
		return files
	}
	store.saveChange(listPuts(baseText, 0)...)
	store.saveChange(listPuts(theirsText, 1)...)
	lost, memory := NewStoredChange(store.saveChange(listPuts(oursText, 1)...)), &countingMemory{mergeLimit: 1 << 20}
	files, err := store.listRebasedFiles(lost, Options{Memory: memory})
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(listPuts(mergedText, 2), files, func(left, right save.File) bool {
		return left.Path == right.Path && slices.Equal(left.Content, right.Content)
	}))
	require.Zero(t, memory.reservedBytes)
	require.InDelta(t, maxBatchBytes*0.9, memory.peakBytes, maxBatchBytes*0.1)

	store.readVersions, memory.mergeLimit = nil, 1<<19
	_, err = store.listRebasedFiles(lost, Options{Memory: memory})
	require.ErrorContains(t, err, causeTooLarge)
	require.Empty(t, store.readVersions)
}

func TestManyShortLinesExceedTheMergeLimit(t *testing.T) {
	store, padding := newMemoryStore(), strings.Repeat("\n", 10<<10)
	store.saveChange(newPut("f", baseText+padding, 0))
	store.saveChange(newPut("f", theirsText+padding, 1))
	lost := NewStoredChange(store.saveChange(newPut("f", oursText+padding, 1)))
	_, err := store.listRebasedFiles(lost, Options{Memory: &countingMemory{mergeLimit: 1 << 20}})
	requireMergeConflict(t, err, causeTooLarge, "f")
}

// Agents read, and save or rebase in any order. Each edit replaces one line in some files by a text that no other has.
// So the model knows every result: a rebase is clean unless one of its lines has changed since the agent read it.
func TestRandomEditsAgreeWithAModel(t *testing.T) {
	const fileCount, lineCount, agentCount = 3, 4, 4
	type tree = [fileCount][lineCount]string
	type edit struct {
		read, written tree
		files         []save.File
		lost          *change.Published
	}
	formatFile := func(lines [lineCount]string) (text string) {
		for index, line := range lines {
			text += fmt.Sprintf("line %d %s\nseparator %d\n", index, line, index)
		}
		return text
	}
	rapid.Check(t, func(t *rapid.T) {
		store, model, edits := newMemoryStore(), tree{}, [agentCount]*edit{}
		for file := range fileCount {
			store.saveChange(newPut(fmt.Sprint(file), formatFile(model[file]), 0))
		}
		for step, agent := range rapid.SliceOfN(rapid.IntRange(0, agentCount-1), 20, 80).Draw(t, "agents") {
			current := edits[agent]
			if current == nil {
				current = &edit{read: model, written: model}
				for _, file := range rapid.SliceOfNDistinct(rapid.IntRange(0, fileCount-1), 1, -1, rapid.ID).Draw(t, "files") {
					path := fmt.Sprint(file)
					current.written[file][rapid.IntRange(0, lineCount-1).Draw(t, "line")] = fmt.Sprint("edit ", step)
					current.files = append(current.files, newPut(path, formatFile(current.written[file]), store.getHead()[path].Version))
				}
				edits[agent] = current
				continue
			}
			expected, isClean := model, true
			for file := range fileCount {
				for line, text := range current.written[file] {
					if text != current.read[file][line] {
						expected[file][line], isClean = text, isClean && model[file][line] == current.read[file][line]
					}
				}
			}
			if current.lost != nil {
				files, err := store.listRebasedFiles(NewChange(current.lost.Receipt, current.files), Options{})
				storedFiles, storedErr := store.listRebasedFiles(NewStoredChange(current.lost), Options{})
				require.Equal(t, err, storedErr)
				require.Equal(t, files, storedFiles)
				if current.files, current.lost = files, nil; !isClean {
					require.ErrorIs(t, err, apierror.MergeConflict)
					edits[agent] = nil
				} else {
					require.NoError(t, err)
				}
			} else if published := store.saveChange(current.files...); published.Status == change.StatusApplied {
				model, edits[agent] = expected, nil
			} else {
				current.lost = published
			}
			for file := range fileCount {
				require.Equal(t, formatFile(model[file]), store.readHead(fmt.Sprint(file)))
			}
		}
	})
}

func TestRebaseDoesNotMergeIntoAnotherFile(t *testing.T) {
	deleteFile := func(path string) save.File { return save.File{Kind: change.Delete, Path: path} }
	for name, test := range map[string]struct {
		changes    [][]save.File
		isReplaced bool
	}{
		"renames":        {[][]save.File{{deleteFile("f"), newPut("old", baseText, 0)}, {deleteFile("next"), newPut("f", theirsText, 0)}}, true},
		"rename over it": {[][]save.File{{deleteFile("next"), newPut("f", theirsText, 0)}}, true},
		"exchange":       {[][]save.File{{newPut("next", baseText, 0), newPut("f", theirsText, 0)}}, true},
		"restored":       {[][]save.File{{deleteFile("f")}, {newPut("f", baseText, 0)}, {newPut("f", theirsText, 0)}}, false},
		"copied":         {[][]save.File{{newPut("copy", baseText, 0), newPut("f", theirsText, 0)}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryStore()
			store.saveChange(newPut("f", baseText, 0), newPut("next", theirsText, 0))
			for _, files := range test.changes {
				store.overwriteFiles(files...)
			}
			files, err := store.listRebasedFiles(NewStoredChange(store.saveChange(newPut("f", oursText, 1))), Options{})
			if test.isReplaced {
				requireMergeConflict(t, err, causeReplaced, "f")
			} else {
				require.NoError(t, err)
				require.Equal(t, mergedText, string(files[0].Content))
			}
		})
	}
}

func TestRebaseNeedsReadableAttributes(t *testing.T) {
	store := newMemoryStore()
	store.saveChange(newPut("d/f", baseText, 0), newPut(".gitattributes", "f -merge", 0))
	delete(store.contents, versionKey{".gitattributes", 1})
	store.overwriteFiles(newPut("d/f", theirsText, 0))
	_, err := store.listRebasedFiles(NewStoredChange(store.saveChange(newPut("d/f", oursText, 1))), Options{})
	requireMergeConflict(t, err, causeUnreadableAttributes, "d/f")
}
