package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"
)

// The library validates a string one byte at a time, once to check the limits and once to decode it. Nearly all of a
// save is content, so that is validated and unquoted here in one pass, and the library gets the rest (journal/gateway-cpu.md).

const (
	wordBytes, lowBits, highBits = 8, 0x0101010101010101, 0x8080808080808080
	codeUnitEscapeBytes          = len(`\u0000`)
	// maxOutlineBytes bounds the copy of a body that is mostly not text content.
	maxOutlineBytes = 1 << 20
)

var unescapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// outline is a body in which an empty string replaces the value of each member "content".
type outline struct {
	text []byte
	// contents maps the offset after each of those empty strings to the decoded value.
	contents map[int64][]byte
}

// extractContents returns false if a content is invalid, or the rest of body is too long. The contents use buffer if that is large enough.
func extractContents(body, buffer []byte) (extracted outline, isValid bool) {
	extracted.contents = map[int64][]byte{}
	for isContent := false; ; {
		start := bytes.IndexByte(body, '"')
		if start < 0 {
			start = len(body)
		}
		end := start
		isContent = isContent && string(bytes.Trim(body[:start], " \t\r\n")) == ":"
		if start < len(body) && !isContent {
			end += measureString(body[start:])
		}
		if len(extracted.text)+end > maxOutlineBytes {
			return outline{}, false
		}
		if extracted.text = append(extracted.text, body[:end]...); start == len(body) {
			return extracted, true
		}
		if isContent {
			if cap(buffer) < len(body) {
				buffer = make([]byte, len(body))
			}
			length, quotedLength := unquoteString(buffer[:len(body)], body[start:])
			if quotedLength == 0 {
				return outline{}, false
			}
			extracted.text, end = append(extracted.text, `""`...), start+quotedLength
			extracted.contents[int64(len(extracted.text))], buffer = buffer[:length:length], buffer[length:length]
		}
		isContent, body = !isContent && string(body[start:end]) == `"content"`, body[end:]
	}
}

// measureString returns the length, with its quotes, of the string at the start of text, or that of text if the string has no end.
func measureString(text []byte) int {
	for offset := 1; offset < min(len(text), maxOutlineBytes); offset++ {
		switch text[offset] {
		case '"':
			return offset + 1
		case '\\':
			offset++
		}
	}
	return len(text)
}

// unquoteString decodes the JSON string at the start of text into output, which must be as long as text.
// quotedLength is 0 if the string is invalid.
func unquoteString(output, text []byte) (length, quotedLength int) {
	var seenBits uint64
	for offset := 1; offset < len(text); {
		if offset+wordBytes <= len(text) {
			word := binary.LittleEndian.Uint64(text[offset:])
			binary.LittleEndian.PutUint64(output[length:], word)
			seenBits |= word
			// The lowest set bit is in the first control character, quote or backslash.
			special := (((word ^ lowBits*0x02) - lowBits*0x21) | ((word ^ lowBits*'\\') - lowBits)) &^ word & highBits
			if special == 0 { // a branch, so that the next load does not wait for this word
				offset, length = offset+wordBytes, length+wordBytes
				continue
			}
			plainCount := bits.TrailingZeros64(special) / 8
			offset, length = offset+plainCount, length+plainCount
		}
		switch character := text[offset]; {
		case character == '\\' && offset+1 < len(text) && unescapedBytes[text[offset+1]] != 0:
			output[length] = unescapedBytes[text[offset+1]]
			offset, length = offset+2, length+1
		case character == '\\':
			decoded, escapeLength := parseCodePoint(text[offset:])
			if escapeLength == 0 {
				return 0, 0
			}
			offset, length = offset+escapeLength, length+utf8.EncodeRune(output[length:], decoded)
		case character == '"' && (seenBits&highBits == 0 || utf8.Valid(text[:offset])):
			return length, offset + 1
		case character == '"' || character < ' ':
			return 0, 0
		default:
			output[length], seenBits = character, seenBits|uint64(character)
			offset, length = offset+1, length+1
		}
	}
	return 0, 0
}

// parseCodePoint returns the length 0 unless text starts with one \u escape, or with a surrogate pair of them.
func parseCodePoint(text []byte) (character rune, length int) {
	if character = parseCodeUnit(text); character < 0 {
		return 0, 0
	} else if !utf16.IsSurrogate(character) {
		return character, codeUnitEscapeBytes
	}
	if character = utf16.DecodeRune(character, parseCodeUnit(text[codeUnitEscapeBytes:])); character == utf8.RuneError {
		return 0, 0
	}
	return character, 2 * codeUnitEscapeBytes
}

// parseCodeUnit returns -1 unless text starts with a \u escape.
func parseCodeUnit(text []byte) rune {
	var unit [2]byte
	if len(text) < codeUnitEscapeBytes || string(text[:2]) != `\u` {
		return -1
	} else if _, err := hex.Decode(unit[:], text[2:codeUnitEscapeBytes]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}
