package search

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// A state is the offset of its row in automaton.table. No transition leaves unknownState or matchState.
const (
	rowLength                            = 256
	unknownState, matchState, startState = 0, rowLength, 2 * rowLength
)

const (
	// The states are discarded when they exceed maxCacheBytes.
	maxCacheBytes = 8 << 20
	// A pattern is too expensive once its states have taken more steps than freeStepCount plus maxStepsPerByte for each byte of text.
	freeStepCount, maxStepsPerByte = 20_000_000, 64
	// Creating a state costs as much as stateStepCount visits of an instruction.
	stateStepCount = 128
	// Beyond freeStateCount states, only a line that has the literals of the pattern adds transitions.
	freeStateCount = 256
	// windowBytes of text are divided among laneCount lanes.
	windowBytes, laneCount = 4 << 10, 4
)

var lineFeed = []byte{'\n'}

var errTooExpensive = apierror.New(apierror.LimitExceeded,
	"the pattern is too expensive: it needs new automaton states at almost every byte; shorten counted repetitions such as .{100}")

// automaton is a DFA that decides whether a line matches, and that builds its states on first use.
// Package regexp has no DFA, and is too slow for a scan of a tree (journal/search.md).
type automaton struct {
	pattern *Pattern
	program *syntax.Prog
	// table has the transitions on ASCII bytes, and runeTransitions the others.
	table           []uint32
	runeTransitions map[runeTransition]uint32
	// keys has each state's key: a byte that stands for the previous character, and the instructions that follow it.
	keys        []string
	statesByKey map[string]uint32
	cacheBytes  int
	// stepCredit is the work that further states may take.
	stepCredit int64

	// Scratch space of addTransition.
	isVisited           []bool
	pending, successors []uint32
	key                 []byte
}

type runeTransition struct {
	state     uint32
	character rune
}

func newAutomaton(pattern *Pattern) *automaton {
	program := pattern.program
	a := &automaton{pattern: pattern, program: program, stepCredit: freeStepCount, isVisited: make([]bool, len(program.Inst))}
	a.resetStates()
	return a
}

func (a *automaton) resetStates() {
	a.table = append(append(a.table[:0], make([]uint32, rowLength)...), slices.Repeat([]uint32{matchState}, rowLength)...)
	a.keys, a.statesByKey, a.runeTransitions, a.cacheBytes = []string{"", ""}, map[string]uint32{}, map[runeTransition]uint32{}, 0
	a.internState(lineFeed)
}

func (a *automaton) internState(key []byte) uint32 {
	state, exists := a.statesByKey[string(key)]
	if !exists {
		state, a.keys = uint32(len(a.table)), append(a.keys, string(key))
		a.table = append(a.table, make([]uint32, rowLength)...)
		a.statesByKey[a.keys[len(a.keys)-1]] = state
		a.cacheBytes, a.stepCredit = a.cacheBytes+4*rowLength+len(key), a.stepCredit-stateStepCount
	}
	return state
}

// addTransition may renumber all states.
func (a *automaton) addTransition(state uint32, character rune) (next uint32) {
	key := a.keys[state/rowLength]
	if a.cacheBytes > maxCacheBytes {
		a.resetStates()
		state = a.internState([]byte(key))
	}
	switch {
	case a.followInstructions(key, character):
		next = matchState
	case character == '\n':
		next = startState
	default:
		if a.key = append(a.key[:0], ' '); syntax.IsWordChar(character) {
			a.key[0] = 'a'
		}
		slices.Sort(a.successors)
		for _, index := range slices.Compact(a.successors) {
			a.key = binary.BigEndian.AppendUint32(a.key, index)
		}
		next = a.internState(a.key)
	}
	if character < utf8.RuneSelf {
		a.table[state+uint32(character)] = next
	} else {
		const mapEntryBytes = 32
		a.runeTransitions[runeTransition{state, character}], a.cacheBytes = next, a.cacheBytes+mapEntryBytes
	}
	return next
}

// followInstructions reports whether a match ends before character. If not, it sets a.successors.
func (a *automaton) followInstructions(key string, character rune) bool {
	getContext := func(character rune) rune {
		if character == '\n' {
			return -1 // each line is a whole text
		}
		return character
	}
	conditions := syntax.EmptyOpContext(getContext(rune(key[0])), getContext(character))
	a.pending, a.successors = append(a.pending[:0], uint32(a.program.Start)), a.successors[:0]
	for rest := key[1:]; rest != ""; rest = rest[4:] {
		a.pending = append(a.pending, binary.BigEndian.Uint32([]byte(rest[:4])))
	}
	clear(a.isVisited)
	a.stepCredit -= int64(len(a.isVisited) / 64)
	for offset := 0; offset < len(a.pending); offset++ {
		index := a.pending[offset]
		if a.stepCredit--; a.isVisited[index] {
			continue
		}
		a.isVisited[index] = true
		switch instruction := &a.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return true
		case syntax.InstAlt, syntax.InstAltMatch:
			a.pending = append(a.pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			a.pending = append(a.pending, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^conditions == 0 {
				a.pending = append(a.pending, instruction.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if instruction.MatchRune(character) {
				a.successors = append(a.successors, instruction.Out)
			}
		}
	}
	return false
}

// findLineEnd returns the offset after the first LF from offset on, or len(data).
func findLineEnd(data []byte, offset int) int {
	if length := bytes.IndexByte(data[offset:], '\n'); length >= 0 {
		return offset + length + 1
	}
	return len(data)
}

// visitLines passes the bounds of each matching line, with its LF, to visit until that returns false.
func (a *automaton) visitLines(ctx context.Context, data []byte, visit func(start, end int) bool) error {
	for bounds := [laneCount + 1]int{}; bounds[0] < len(data); bounds[0] = bounds[laneCount] {
		windowLength := len(data) - bounds[0]
		if windowLength > 2*windowBytes {
			windowLength = windowBytes
		}
		for lane := 1; lane <= laneCount; lane++ {
			bounds[lane] = findLineEnd(data, max(bounds[0]+windowLength*lane/laneCount, bounds[lane-1], 1)-1)
		}
		a.stepCredit += maxStepsPerByte * int64(bounds[laneCount]-bounds[0])
		for lane, state := range a.runLanes(data, &bounds) {
			for start, end := bounds[lane], bounds[lane+1]; state < startState && start < end; {
				offset, err := a.findMatch(ctx, data[start:end])
				if err != nil {
					return err
				} else if offset < 0 {
					break
				}
				lineStart := start + bytes.LastIndexByte(data[start:start+offset], '\n') + 1
				if start = findLineEnd(data, start+offset); !visit(lineStart, start) {
					return nil
				}
			}
		}
	}
	return nil
}

// runLanes follows only known transitions, in ranges of whole lines whose table lookups overlap in the processor.
// A range has no match if its result is at least startState. Each lane runs for the longest length, which can only lower its result.
func (a *automaton) runLanes(data []byte, bounds *[laneCount + 1]int) [laneCount]uint32 {
	length := max(bounds[1]-bounds[0], bounds[2]-bounds[1], bounds[3]-bounds[2], bounds[4]-bounds[3])
	getLane := func(lane int) []byte { return data[min(bounds[lane], len(data)-length):] }
	table, text0, text1, text2, text3 := a.table, getLane(0)[:length], getLane(1)[:length], getLane(2)[:length], getLane(3)[:length]
	var state0, state1, state2, state3 uint32 = startState, startState, startState, startState
	for offset := range text0 {
		state0, state1 = table[state0+uint32(text0[offset])], table[state1+uint32(text1[offset])]
		state2, state3 = table[state2+uint32(text2[offset])], table[state3+uint32(text3[offset])]
	}
	states := [laneCount]uint32{state0, state1, state2, state3}
	for lane, state := range states {
		if data[max(bounds[lane+1], 1)-1] != '\n' {
			states[lane] = table[state+'\n']
		}
	}
	return states
}

// findMatch returns an offset in the first matching line of text, which is not empty, or -1.
func (a *automaton) findMatch(ctx context.Context, text []byte) (int, error) {
	state, length := uint32(startState), len(text)
	if text[length-1] != '\n' {
		length++ // the last line of a file ends as if it had an LF
	}
	for offset, checkedEnd := 0, 0; ; {
		for table := a.table; offset < len(text); offset++ {
			next := table[state+uint32(text[offset])]
			if next < startState {
				break
			}
			state = next
		}
		if offset == length {
			return -1, nil
		}
		character, size := '\n', 1
		if offset < len(text) {
			character, size = utf8.DecodeRune(text[offset:])
		}
		var next uint32
		if character < utf8.RuneSelf {
			next = a.table[state+uint32(character)]
		} else {
			next = a.runeTransitions[runeTransition{state, character}]
		}
		if next == unknownState && len(a.keys) > freeStateCount && offset >= checkedEnd && offset < len(text) {
			if checkedEnd = findLineEnd(text, offset); !a.pattern.hasLiterals(text[bytes.LastIndexByte(text[:offset], '\n')+1 : checkedEnd]) {
				if state, offset = startState, checkedEnd; offset == len(text) {
					return -1, nil
				}
				continue
			}
		}
		if next == unknownState {
			if next = a.addTransition(state, character); a.stepCredit < 0 {
				return 0, errTooExpensive
			} else if err := ctx.Err(); err != nil {
				return 0, err
			}
		}
		if next == matchState {
			return offset, nil
		}
		state, offset = next, offset+size
	}
}
