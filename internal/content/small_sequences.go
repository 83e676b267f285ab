package content

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The sequences section of a zstd block, with the predefined distributions (RFC 8878, section 3.1.1.3.2).

// sequence copies literalCount literals, and then matchLength bytes from distance bytes earlier.
type sequence struct{ literalCount, matchLength, distance uint16 }

const (
	minMatchLength = 3
	// Offset values up to repeatOffsetCount name earlier offsets, which this encoder does not use.
	repeatOffsetCount = 3
	maxStateCount     = 64
	// A count of lowProbability gives a symbol one state, at the end of the table.
	lowProbability = -1
)

var (
	literalTable = newStateTable(6, []int{4, 3}, slices.Repeat([]int{2}, 11), []int{1, 1, 1}, slices.Repeat([]int{2}, 9),
		[]int{3, 2, 1, 1, 1, 1, 1}, slices.Repeat([]int{lowProbability}, 4))
	matchTable  = newStateTable(6, []int{1, 4, 3, 2, 2, 2, 2, 2, 2}, slices.Repeat([]int{1}, 37), slices.Repeat([]int{lowProbability}, 7))
	offsetTable = newStateTable(5, []int{1, 1, 1, 1, 1, 1, 2, 2, 2}, slices.Repeat([]int{1}, 15), slices.Repeat([]int{lowProbability}, 5))

	literalCodes = listLengthCodes(make([]uint8, 16), []uint8{1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12})
	matchCodes   = listLengthCodes(make([]uint8, 32), []uint8{1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12})
)

// code is a symbol, and the bits that select one of its values.
type code struct {
	symbol, bitCount uint8
	bits             uint16
}

// listLengthCodes returns the code of each length, given the number of extra bits of each symbol.
func listLengthCodes(bitCounts ...[]uint8) (codes []code) {
	for symbol, bitCount := range slices.Concat(bitCounts...) {
		for value := range uint16(1) << bitCount {
			codes = append(codes, code{uint8(symbol), bitCount, value})
		}
	}
	return codes
}

func getOffsetCode(distance uint16) code {
	value := distance + repeatOffsetCount
	exponent := uint8(bits.Len16(value) - 1)
	return code{exponent, exponent, value - 1<<exponent}
}

// transition is a state of the decoder, and the bits that lead it from there to a given next state.
type transition struct{ state, bitCount, bits uint8 }

// stateTable is a finite state entropy decoder's table, inverted: transitions is indexed by symbol and next state.
type stateTable struct {
	stateBits   uint8
	transitions [][maxStateCount]transition
}

func newStateTable(stateBits uint8, countRuns ...[]int) *stateTable {
	counts, stateCount := slices.Concat(countRuns...), 1<<stateBits
	table := &stateTable{stateBits, make([][maxStateCount]transition, len(counts))}
	for state, symbol := range spreadSymbols(counts, stateCount) {
		rank := max(counts[symbol], 1)
		counts[symbol] = rank + 1
		bitCount := int(stateBits) + 1 - bits.Len(uint(rank))
		for value := range 1 << bitCount {
			table.transitions[symbol][rank<<bitCount-stateCount+value] = transition{uint8(state), uint8(bitCount), uint8(value)}
		}
	}
	return table
}

// spreadSymbols returns the symbol of each state.
func spreadSymbols(counts []int, stateCount int) []int {
	symbols, end := make([]int, stateCount), stateCount
	for symbol, count := range counts {
		if count == lowProbability {
			end--
			symbols[end] = symbol
		}
	}
	state, step := 0, stateCount/2+stateCount/8+3
	for symbol, count := range counts {
		for range count {
			symbols[state] = symbol
			for state = (state + step) % stateCount; state >= end; {
				state = (state + step) % stateCount
			}
		}
	}
	return symbols
}

// bitWriter holds up to 64 bits between flushes.
type bitWriter struct {
	pending  uint64
	bitCount uint8
}

func (w *bitWriter) writeBits(value uint16, bitCount uint8) {
	w.pending |= uint64(value) << (w.bitCount & 63)
	w.bitCount += bitCount
}

// writeTransition returns the state that decodes symbol and is followed by nextState.
func (w *bitWriter) writeTransition(table *stateTable, symbol, nextState uint8) uint8 {
	step := table.transitions[symbol][nextState%maxStateCount]
	w.writeBits(uint16(step.bits), step.bitCount)
	return step.state
}

// flushBytes appends the whole bytes, and keeps at most 7 bits.
func (w *bitWriter) flushBytes(output []byte) []byte {
	output = binary.LittleEndian.AppendUint64(output, w.pending)[:len(output)+int(w.bitCount/8)]
	w.pending, w.bitCount = w.pending>>(w.bitCount&^7), w.bitCount%8
	return output
}

// appendSequences writes the last sequence first, because a decoder reads the bits backwards.
func appendSequences(output []byte, sequences []sequence) []byte {
	count := len(sequences)
	if count >= 0x80 {
		output = append(output, byte(0x80|count>>8))
	}
	if output = append(output, byte(count)); count == 0 {
		return output
	}
	output = append(output, 0) // all three distributions are predefined
	var w bitWriter
	var literalState, matchState, offsetState uint8
	for index, next := range slices.Backward(sequences) {
		literal, match, offset := literalCodes[next.literalCount], matchCodes[next.matchLength-minMatchLength], getOffsetCode(next.distance)
		offsetState = w.writeTransition(offsetTable, offset.symbol, offsetState)
		matchState = w.writeTransition(matchTable, match.symbol, matchState)
		literalState = w.writeTransition(literalTable, literal.symbol, literalState)
		if index == count-1 {
			w = bitWriter{} // no transition follows the last sequence
		}
		// With at most 7 old bits, 17 of transitions and 12 + 12 + 13 here, the writer cannot overflow.
		w.writeBits(literal.bits, literal.bitCount)
		w.writeBits(match.bits, match.bitCount)
		w.writeBits(offset.bits, offset.bitCount)
		output = w.flushBytes(output)
	}
	w.writeBits(uint16(matchState), matchTable.stateBits)
	w.writeBits(uint16(offsetState), offsetTable.stateBits)
	w.writeBits(uint16(literalState), literalTable.stateBits)
	w.writeBits(1, 8) // the end mark, padded to a whole byte
	return w.flushBytes(output)
}
