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
	// A block has one bit of a mask for each byte. A copy of a whole block from any offset in it stays within its window.
	blockBytes, windowBytes = 64, 2 * 64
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
		if len(text)-offset >= windowBytes {
			writtenCount, readCount, blockBits := unquoteBlocks(output[length:], text[offset:])
			offset, length, seenBits = offset+readCount, length+writtenCount, seenBits|blockBits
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

// unquoteBlocks decodes plain bytes and escapes of two bytes, until any other byte or the last windowBytes of text.
// seenBits is the union of the words that it has loaded. It finds all escapes of a block at once, because a
// branch for each word or escape of source code is mispredicted (journal/agent-machine-cpu.md).
func unquoteBlocks(output, text []byte) (length, offset int, seenBits uint64) {
	for len(text)-offset >= windowBytes {
		source, target := (*[windowBytes]byte)(text[offset:]), (*[windowBytes]byte)(output[length:])
		specialMask, blockBits := findSpecialBytes(source)
		writtenCount, readCount, isComplete := unquoteBlock(target, source, specialMask)
		length, offset, seenBits = length+int(writtenCount), offset+int(readCount), seenBits|blockBits
		if !isComplete {
			break
		}
	}
	return length, offset, seenBits
}

// unquoteBlock stops early, without isComplete, at a special byte that does not begin an escape of two bytes.
func unquoteBlock(target, source *[windowBytes]byte, specialMask uint64) (writtenCount, readCount uint, isComplete bool) {
	for {
		// A copy of constant length needs no branch. The bytes after the current run are overwritten later.
		to, from := target[writtenCount%blockBytes:], source[readCount%blockBytes:]
		*(*[16]byte)(to) = [16]byte(from)
		*(*[16]byte)(to[16:]) = [16]byte(from[16:])
		*(*[16]byte)(to[32:]) = [16]byte(from[32:])
		*(*[16]byte)(to[48:]) = [16]byte(from[48:])
		if specialMask == 0 {
			return writtenCount + blockBytes - readCount, blockBytes, true
		}
		index := uint(bits.TrailingZeros64(specialMask)) % blockBytes
		writtenCount += index - readCount
		unescaped := unescapedBytes[source[index+1]]
		if source[index] != '\\' || unescaped == 0 {
			return writtenCount, index, false
		}
		target[writtenCount%blockBytes] = unescaped
		if readCount, writtenCount = index+2, writtenCount+1; readCount >= blockBytes {
			return writtenCount, readCount, true
		}
		specialMask &^= 3 << index
	}
}

// findSpecialBytes sets bit n if byte n of the block is a control character, a quote or a backslash.
func findSpecialBytes(source *[windowBytes]byte) (specialMask, seenBits uint64) {
	const gatherFactor = 0x0002040810204081
	for index := blockBytes - wordBytes; index >= 0; index -= wordBytes {
		word := binary.LittleEndian.Uint64(source[index:])
		lowWord := word &^ highBits
		isPlain := ((lowWord^lowBits*0x02)+lowBits*(0x80-0x21))&((lowWord^lowBits*'\\')+lowBits*0x7f) | word
		specialMask, seenBits = specialMask<<8|isPlain&highBits*gatherFactor>>56, seenBits|word
	}
	return ^specialMask, seenBits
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
