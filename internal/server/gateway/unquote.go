package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"
)

var unescapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// unquoteValidString decodes a JSON string that jsontext has validated into output, which must be as long as quoted.
// jsontext.AppendUnquote would validate it again, one byte at a time (journal/gateway-cpu.md).
func unquoteValidString(output, quoted []byte) (length int) {
	const wordBytes, lowBits, highBits = 8, 0x0101010101010101, 0x8080808080808080
	text := quoted[1 : len(quoted)-1]
	for offset := 0; offset < len(text); {
		switch {
		case text[offset] != '\\' && offset+wordBytes <= len(text):
			word := binary.LittleEndian.Uint64(text[offset:])
			binary.LittleEndian.PutUint64(output[length:], word)
			word ^= lowBits * '\\'
			zeroBytes := (word - lowBits) &^ word & highBits
			if zeroBytes == 0 { // a branch, so that the next load does not wait for this word
				offset, length = offset+wordBytes, length+wordBytes
				continue
			}
			plainCount := bits.TrailingZeros64(zeroBytes) / 8
			offset, length = offset+plainCount, length+plainCount
		case text[offset] != '\\':
			output[length] = text[offset]
			offset, length = offset+1, length+1
		case text[offset+1] != 'u':
			output[length] = unescapedBytes[text[offset+1]]
			offset, length = offset+2, length+1
		default:
			character := parseCodeUnit(text[offset:])
			if offset += codeUnitEscapeBytes; utf16.IsSurrogate(character) {
				character, offset = utf16.DecodeRune(character, parseCodeUnit(text[offset:])), offset+codeUnitEscapeBytes
			}
			length += utf8.EncodeRune(output[length:], character)
		}
	}
	return length
}

const codeUnitEscapeBytes = len(`\u0000`)

func parseCodeUnit(escape []byte) rune {
	var unit [2]byte
	_, _ = hex.Decode(unit[:], escape[2:codeUnitEscapeBytes])
	return rune(binary.BigEndian.Uint16(unit[:]))
}
