package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The verifier must accept a correct record, and reject each corruption of it.
func TestVerifierRejectsCorruptedRecords(t *testing.T) {
	type record struct {
		*recorder
		history []historyLine
	}
	addRead := func(r *record, floor, position uint64, minPosition *uint64) {
		r.checks = append(r.checks, func(m *model) error {
			q := query{Kind: "file", Path: []byte("file"), MinPosition: minPosition}
			return checkResponse(m, q, floor, nil, summarizeResponse(m.respondToQuery(q, position)), nil)
		})
	}
	for name, corrupt := range map[string]func(*record){
		"none":             func(r *record) { addRead(r, 1, 1, nil); addRead(r, 1, 0, new(uint64(0))) },
		"lost change":      func(r *record) { r.history = r.history[:1] },
		"duplicate":        func(r *record) { r.history = append(r.history, r.history[0]) },
		"reordering":       func(r *record) { slices.Reverse(r.history) },
		"wrong winner":     func(r *record) { r.history[1].Status, r.history[1].Conflicts = "applied", nil },
		"stale read":       func(r *record) { addRead(r, 1, 0, nil) },
		"stale latest":     func(r *record) { addRead(r, 1, 0, new(uint64(1))) },
		"refused change":   func(r *record) { r.saves[1].receipt, r.saves[1].err = receipt{}, &failure{Code: "overloaded"} },
		"moved position":   func(r *record) { r.saves[0].receipt.Position = 2 },
		"order of seen":    func(r *record) { r.saves[1].before.position = 2 },
		"save after fence": func(r *record) { r.agents["agent"].opens = []openRecord{{epoch: 2, nextSequence: 2}} },
		"fence by a delayed open": func(r *record) {
			r.agents["agent"].opens = []openRecord{
				{err: &failure{Code: codeUnknown}}, {before: knowledge{time: time.Now()}, epoch: 1, nextSequence: 1},
			}
			r.saves = append(r.saves, saveRecord{
				endTime: time.Now(), proposed: r.newProposal("agent"), epoch: 1, sequence: 3, err: &failure{Code: "fenced"},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, reference := &record{recorder: newRecorder()}, newModel()
			for sequence := uint64(1); sequence <= 2; sequence++ {
				proposed := r.newProposal("agent")
				proposed.addOperation(operation{Kind: "put"}, "file", nil)
				line := reference.publishChange(proposed)
				r.history = append(r.history, line)
				r.saves = append(r.saves, saveRecord{r.getKnowledge("agent"), time.Now(), "test", proposed, 1, sequence, line.receipt, nil})
			}
			corrupt(r)
			_, violations := r.verifyRecord(r.history)
			require.Equal(t, name == "none", len(violations) == 0, "%q", violations)
		})
	}
}
