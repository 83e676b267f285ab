package reverts

import (
	"strings"
	"testing"
)

const movedFunction = "def check_quota(account):\n    return account.remaining\n"

var (
	firstPart, secondPart = generateLines("first", 11), generateLines("second", 9)
	movedText             = firstPart + secondPart
	unrelatedText         = generateLines("unrelated", 50)
	filesBeforeMoves      = tree{"old": movedText, "existing": unrelatedText, "empty": ""}
	move                  = tree{"old": absent, "new": movedText}
)

func TestRevertNeverUndoesHalfOfAMoveOfOneChange(t *testing.T) {
	text, unrelated, rewritten := movedText, unrelatedText, strings.ToUpper(movedText)
	reuse, oldOverlaps := tree{"old": "other"}, tree{"old": "overlap"}
	startFixture(t).runScenarios(filesBeforeMoves, map[string]scenario{
		"source-reused":           {[]tree{move, reuse}, oldOverlaps, nil},
		"source-is-directory":     {[]tree{move, {"old/file": "other"}}, tree{"old": "collision"}, tree{"old": absent, "old/file": "other"}},
		"target-edited":           {[]tree{move, {"new": text + "fix\n"}}, tree{"new": "edited"}, nil},
		"target-moved":            {[]tree{move, {"new": absent, "last": text}}, tree{"new": "removed"}, tree{"last": text}},
		"target-deleted":          {[]tree{move, {"new": absent}}, tree{"new": "removed"}, nil},
		"source-restored":         {[]tree{move, {"old": text}}, nil, nil},
		"moved-over-a-file":       {[]tree{{"old": absent, "existing": text}, reuse}, oldOverlaps, nil},
		"swapped":                 {[]tree{{"old": unrelated, "existing": text}, reuse}, oldOverlaps, nil},
		"stub-edited":             {[]tree{{"old": "stub\n", "new": "header\n" + text}, {"old": "stub\nfix\n"}}, oldOverlaps, nil},
		"stub-with-target-edited": {[]tree{{"old": "stub\n", "new": "header\n" + text}, {"new": text + "fix\n"}}, tree{"new": "edited"}, nil},
		"divided":                 {[]tree{{"old": absent, "first": firstPart, "second": secondPart}, reuse}, oldOverlaps, nil},
		"rewritten-source-reused": {[]tree{{"old": absent, "new": "rewritten"}, reuse}, oldOverlaps, nil},
		"rewritten-target-edited": {[]tree{{"old": absent, "new": "rewritten"}, {"new": "other"}}, tree{"new": "edited"}, nil},
		"empty-file":              {[]tree{{"empty": absent, "new": ""}, {"new": "other"}}, tree{"new": "edited"}, nil},
		"part-into-existing-file": {
			[]tree{{"old": firstPart, "existing": unrelated + secondPart}, {"old": firstPart + "fix\n"}}, oldOverlaps, nil,
		},
		"whole-into-existing-file": {[]tree{{"old": absent, "existing": unrelated + text}, reuse}, oldOverlaps, nil},
		"rewritten-into-existing":  {[]tree{{"old": "stub\n", "existing": unrelated + rewritten}, reuse}, oldOverlaps, nil},
		"rewritten-over-larger":    {[]tree{{"old": "stub\n", "existing": rewritten}, reuse}, oldOverlaps, nil},
		"merged-and-moved-on": {
			[]tree{{"old": absent, "existing": unrelated + text}, {"existing": unrelated, "last": text}},
			tree{"existing": "removed"}, tree{"last": text},
		},
		"rewritten-exchange-of-lines": {
			[]tree{{"old": "include existing\n", "existing": unrelated + "new_limit=1\n"}, {"old": "include existing\nfix\n"}}, oldOverlaps, nil,
		},
		"both-edited-elsewhere": {
			[]tree{
				{"old": firstPart, "existing": unrelated + secondPart},
				{"old": "fix\n" + firstPart, "existing": "fix\n" + unrelated + secondPart},
			}, nil, tree{"old": "fix\n" + text, "existing": "fix\n" + unrelated},
		},
	})
}

func TestRevertNeverUndoesHalfOfAMoveOfSeveralChanges(t *testing.T) {
	text, reuse, oldOverlaps := movedText, tree{"old": "other"}, tree{"old": "overlap"}
	startFixture(t).runScenarios(filesBeforeMoves, map[string]scenario{
		"verbatim":                {[]tree{{"new": text}, nil, {"old": absent}, reuse}, oldOverlaps, nil},
		"rewritten-created-first": {[]tree{{"new": "rewritten"}, nil, {"old": absent}, reuse}, oldOverlaps, nil},
		"rewritten-deleted-first": {[]tree{{"old": absent}, nil, {"new": "rewritten"}, reuse}, oldOverlaps, nil},
		"rewritten-with-a-stub":   {[]tree{{"new": "rewritten"}, nil, {"old": "stub\n"}, reuse}, oldOverlaps, nil},
		"chain":                   {[]tree{move, nil, {"new": "rewritten"}, nil, {"new": absent, "last": "rewritten"}, reuse}, oldOverlaps, nil},
		"edit-moved-with-an-edit": {
			[]tree{move, {"new": text + "fix\n"}, {"new": absent, "last": "header\n" + text + "fix\n"}}, tree{"new": "edited"}, nil,
		},
		"edit-moved-in-two-steps": {
			[]tree{{"new": "a\n"}, {"new": "a\nfix\n"}, {"last": "a\nfix\nb\n"}, nil, {"new": absent}}, tree{"new": "edited"}, nil,
		},
		"small-part-of-larger-edits": {
			[]tree{
				{"old": firstPart}, nil, {"existing": unrelatedText + "second0\n" + generateLines("added", 16)}, {"old": firstPart + "other\n"},
			}, oldOverlaps, nil,
		},
		"source-edited-before-its-deletion": {[]tree{{"new": text}, {"old": text + "fix\n"}, {"old": absent}}, nil, tree{"old": text + "fix\n"}},
		"created-and-moved-by-another": {
			[]tree{{"new": movedFunction}, {"new": absent, "existing": movedFunction}}, tree{"new": "removed"}, tree{"existing": movedFunction},
		},
	})
}
