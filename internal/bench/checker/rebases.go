package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// WrongRebase is an attempt that follows an applied one, or that does not make the edit of the first.
const WrongRebase ViolationKind = "wrong_rebase"

// RebasedEdit is an edit whose first attempt lost, and that a client then rebased. The client returns only its last receipt.
type RebasedEdit struct {
	Agent AgentIndex
	// Last has no position if the client ended before that outcome.
	First, Last change.Receipt
}

// CheckRebase reads the attempts of edit from the history, and records those after the first as saves of its agent.
// So the replay finds any further attempt. The result is nil if the attempts are correct.
func CheckRebase(ctx context.Context, store *client.Client, recorder *Recorder, edit RebasedEdit, checksContent bool) (*Violation, error) {
	first, err := store.GetChange(ctx, edit.First.Position)
	if err != nil {
		return nil, err
	}
	last := first
	for sequence := first.Sequence + 1; sequence <= edit.Last.Sequence; sequence++ {
		receipt := edit.Last
		if sequence < edit.Last.Sequence || receipt.Position == 0 {
			if receipt, err = store.WaitForOutcome(ctx, first.Agent, sequence); errors.Is(err, apierror.NotFound) && sequence == edit.Last.Sequence {
				break
			} else if err != nil {
				return nil, err
			}
		}
		previous := last
		if last, err = store.GetChange(ctx, receipt.Position); err != nil {
			return nil, err
		}
		recorder.Record(ObserveSave(edit.Agent, sequence, FingerprintRequest(&last.Header), previous.Position, receipt.Outcome))
		if previous.Status != change.StatusConflict || !slices.EqualFunc(first.Operations, last.Operations, hasSameTarget) {
			return newRebaseViolation(last, "follows an applied attempt, or has other operations than the first"), nil
		}
	}
	if last.Status != change.StatusApplied || !checksContent {
		return nil, nil
	}
	return compareEdits(ctx, store, first, last)
}

func hasSameTarget(left, right change.Operation) bool {
	return left.Kind == right.Kind && left.Path == right.Path
}

func newRebaseViolation(attempt *change.Published, cause string) *Violation {
	return &Violation{WrongRebase, attempt.Position, fmt.Sprintf("agent %s sequence %d %s", attempt.Agent, attempt.Sequence, cause)}
}

// compareEdits uses no merge. In each file, the applied attempt must add and remove the same lines as the first.
func compareEdits(ctx context.Context, store *client.Client, first, applied *change.Published) (*Violation, error) {
	expected, err := readEdits(ctx, store, first)
	if err != nil {
		return nil, err
	}
	actual, err := readEdits(ctx, store, applied)
	for path, edit := range expected {
		if err == nil && !isSameEdit(edit, actual[path]) {
			return newRebaseViolation(applied, fmt.Sprintf("does not edit %q as sequence %d did", path, first.Sequence)), nil
		}
	}
	return nil, err
}

// fileEdit has the content of a file before and after a change.
type fileEdit struct{ before, after []byte }

// isSameEdit exempts a line that both the first attempt and the winners added or removed, because a merge makes an equal edit once.
func isSameEdit(first, applied fileEdit) bool {
	counts := map[string][4]int{}
	for index, content := range [...][]byte{first.before, first.after, applied.before, applied.after} {
		for line := range strings.Lines(string(content)) {
			count := counts[line]
			count[index]++
			counts[line] = count
		}
	}
	for _, count := range counts {
		base, ours, theirs, merged := count[0], count[1], count[2], count[3]
		if merged-theirs != ours-base && (ours == base || theirs == base) {
			return false
		}
	}
	return true
}

func readEdits(ctx context.Context, store *client.Client, published *change.Published) (map[string]fileEdit, error) {
	edits := map[string]fileEdit{}
	for difference, err := range store.ListChangeDifferences(ctx, published) {
		var edit fileEdit
		if err == nil && difference.Old != nil {
			edit.before, err = store.ReadContent(ctx, *difference.Old)
		}
		if err == nil && difference.New != nil {
			edit.after, err = store.ReadContent(ctx, *difference.New)
		}
		if err != nil {
			return nil, err
		}
		edits[difference.Path] = edit
	}
	return edits, nil
}

// AddViolation adds one that was found outside the replay.
func (r *Result) AddViolation(violation Violation) {
	r.addViolation(violation.Kind, violation.Position, "%s", violation.Detail)
	r.Verified = false
}
