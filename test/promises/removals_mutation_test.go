package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sampleRecord has four applied versions of one file, whose saves began at the seconds 1 through 4.
type sampleRecord struct {
	*recorder
	model *model
}

func getSampleTime(second int) time.Time { return time.Unix(int64(1000+second), 0) }

func newSampleRecord() *sampleRecord {
	r := &sampleRecord{newRecorder(), newModel()}
	r.getKnowledge("agent")
	for second := 1; second <= 4; second++ {
		proposed, sequence := r.newProposal("agent"), uint64(second)
		proposed.creationTime = getSampleTime(second)
		proposed.addOperation(operation{Kind: "put", BaseVersion: sequence - 1}, "d/file", []byte("first\n"+proposed.message))
		line := r.model.publishChange(proposed)
		r.saves = append(r.saves,
			saveRecord{endTime: proposed.creationTime, proposed: proposed, epoch: 1, sequence: sequence, receipt: line.receipt})
	}
	return r
}

// addRead records a read at second 10, with the error code, or with the response at answeredPosition if code is empty.
func (r *sampleRecord) addRead(kind string, position, answeredPosition uint64, code string) {
	q := query{Kind: kind, At: &position, Text: "change"}
	switch kind {
	case "file", "put":
		q.Path = []byte("d/file")
	case "history":
		q.From = position
	}
	read := readRecord{before: knowledge{time: getSampleTime(10), position: 4}, endTime: getSampleTime(10), query: q}
	if read.summary = summarizeResponse(r.model.respondToQuery(q, answeredPosition)); code != "" {
		read.err = &failure{Code: code}
	}
	r.checks = append(r.checks, func(m *model) error { return r.checkRead(m, read) })
}

func (r *sampleRecord) addRemoval(command removal, startSecond, completionSecond int) {
	command.startTime, command.completionTime = getSampleTime(startSecond), getSampleTime(completionSecond)
	r.removals.commands = append(r.removals.commands, &command)
}

// addRefusedSave records a save at second 10, in an epoch that was opened at second 0.
func (r *sampleRecord) addRefusedSave(sequence uint64, code string) {
	r.agents["agent"].opens = []openRecord{{before: knowledge{time: getSampleTime(0)}, endTime: getSampleTime(0), epoch: 1, nextSequence: 1}}
	r.saves = append(r.saves, saveRecord{
		knowledge{time: getSampleTime(10), durableSequence: 4}, getSampleTime(10), "test", r.newProposal("agent"), 1, sequence, receipt{},
		&failure{Code: code},
	})
}

func (r *sampleRecord) addSuspension(startSecond int, lastSequence, head uint64) {
	r.suspensions = append(r.suspensions, &suspension{
		"a", getSampleTime(startSecond), getSampleTime(startSecond + 1), getSampleTime(startSecond + 3), getSampleTime(startSecond + 4),
		map[string]uint64{"agent": lastSequence}, head,
	})
}

// Each case builds a correct record, and one that differs from it in a single value.
func TestVerifierRejectsWrongRemovalsAndSuspensions(t *testing.T) {
	const unjustified, served = "no removal justifies", "succeeded after the removal"
	collection, redaction := removal{before: 3}, removal{path: "d/file", from: 2, to: 2}
	type testCase struct {
		correctValue, corruptValue int
		violation                  string
		build                      func(r *sampleRecord, value int)
	}
	testCases := map[string]testCase{
		"search at another position": {2, 3, "expected", func(r *sampleRecord, answered int) { r.addRead("search", 2, uint64(answered), "") }},
		"expiry before the gc": {9, 11, unjustified, func(r *sampleRecord, second int) {
			r.addRemoval(collection, second, 20)
			r.addRead("tree", 2, 0, "position_expired")
		}},
		"expiry before the retention": {8, 9, unjustified, func(r *sampleRecord, seconds int) {
			r.removals.retention = time.Duration(seconds) * time.Second
			r.addRead("tree", 2, 0, "position_expired")
		}},
		"expiry of a tagged tree": {1, 2, unjustified, func(r *sampleRecord, tagged int) {
			r.addRemoval(collection, 5, 6)
			r.removals.keptPositions = []uint64{uint64(tagged)}
			r.addRead("tree", 2, 0, "position_expired")
		}},
		"tree after its gc": {11, 9, served, func(r *sampleRecord, second int) {
			r.addRemoval(collection, 5, second)
			r.addRead("tree", 2, 2, "")
		}},
		"empty put after its redaction": {0, 1, served, func(r *sampleRecord, size int) {
			proposed := r.newProposal("agent")
			proposed.addOperation(operation{Kind: "put", BaseVersion: 4}, "d/file", make([]byte, size))
			line := r.model.publishChange(proposed)
			r.saves = append(r.saves, saveRecord{endTime: proposed.creationTime, proposed: proposed, epoch: 1, sequence: 5, receipt: line.receipt})
			r.addRemoval(removal{path: "d/file", from: 4, to: 5}, 5, 6)
			r.addRead("put", 5, 5, "")
		}},
		"expiry of a retained sequence": {2, 3, "durable already", func(r *sampleRecord, sequence int) {
			r.addRemoval(collection, 5, 6)
			r.addRefusedSave(uint64(sequence), "sequence_expired")
		}},
		"refusal without a suspension": {8, 11, "nothing justifies", func(r *sampleRecord, second int) {
			r.addSuspension(second, 4, 4)
			r.addRefusedSave(5, "agent_suspended")
		}},
		"suspension refuses a stored sequence": {5, 4, "durable already", func(r *sampleRecord, sequence int) {
			r.addSuspension(8, 4, 4)
			r.addRefusedSave(uint64(sequence), "agent_suspended")
		}},
		"position during a suspension": {4, 3, "changes at position", func(r *sampleRecord, last int) { r.addSuspension(0, uint64(last), 4) }},
		"receipt during a suspension":  {1, 2, "got the receipt", func(r *sampleRecord, second int) { r.addSuspension(second, 3, 3) }},
		"open during a suspension": {9, 7, "was opened", func(r *sampleRecord, second int) {
			r.addSuspension(5, 4, 4)
			openTime := getSampleTime(second)
			r.agents["agent"].opens = []openRecord{{before: knowledge{time: openTime}, endTime: openTime, epoch: 2, nextSequence: 5}}
		}},
		"epoch that is not new": {0, 2, "not new", func(r *sampleRecord, seen int) {
			r.agents["agent"].opens = []openRecord{{before: knowledge{epoch: uint64(seen)}, epoch: 2, nextSequence: 5}}
		}},
		"open forgets a sequence": {4, 5, "was durable", func(r *sampleRecord, durable int) {
			r.agents["agent"].opens = []openRecord{{before: knowledge{durableSequence: uint64(durable)}, epoch: 2, nextSequence: 5}}
		}},
		"old client saves in a restored cluster": {4, 3, "every save of it", func(r *sampleRecord, restored int) {
			r.saves, r.restoredPosition = nil, uint64(restored)
		}},
		"history_mismatch without a restore": {1, 0, "without a restore", func(r *sampleRecord, restoreCount int) {
			r.isReplaced = restoreCount > 0
			r.countResponse("test", &failure{Code: "history_mismatch"})
		}},
	}
	for _, kind := range []string{"file", "put", "archive", "search", "history"} {
		testCases["expiry of a retained "+kind] = testCase{2, 3, unjustified, func(r *sampleRecord, position int) {
			r.addRemoval(collection, 5, 6)
			r.addRead(kind, uint64(position), 0, "position_expired")
		}}
		if kind == "history" {
			continue
		}
		testCases["redaction of another "+kind] = testCase{2, 3, unjustified, func(r *sampleRecord, position int) {
			r.addRemoval(redaction, 5, 6)
			r.addRead(kind, uint64(position), 0, "content_redacted")
		}}
		testCases[kind+" after its redaction"] = testCase{11, 9, served, func(r *sampleRecord, second int) {
			r.addRemoval(redaction, 5, second)
			r.addRead(kind, 2, 2, "")
		}}
	}
	for name, current := range testCases {
		t.Run(name, func(t *testing.T) {
			verify := func(value int) []string {
				r := newSampleRecord()
				current.build(r, value)
				_, violations := r.verifyRecord(slices.Clone(r.model.lines[1:]))
				return violations
			}
			require.Empty(t, verify(current.correctValue))
			violations := verify(current.corruptValue)
			require.Len(t, violations, 1)
			require.Contains(t, violations[0], current.violation)
		})
	}
}
