package loadgen

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"unicode/utf8"
)

// encodeJSONChange writes the bytes that encoding/json would, which took a third of an HTTP agent's CPU (journal/agent-machine-cpu.md).
func encodeJSONChange(output *bytes.Buffer, epoch uint64, request *request) {
	fmt.Fprintf(output, `{"epoch":%d,`, epoch)
	if request.RequiresPrevious {
		output.WriteString(`"requires_previous":true,`)
	}
	output.WriteString(`"files":[`)
	for index := range request.Operations {
		operation := &request.Operations[index]
		if index > 0 {
			output.WriteByte(',')
		}
		fmt.Fprintf(output, `{"op":"%s","path":`, operation.Kind)
		writeJSONString(output, []byte(operation.Path))
		if operation.BaseSequence == 0 {
			fmt.Fprintf(output, `,"base_version":%d`, operation.BaseVersion)
		} else {
			fmt.Fprintf(output, `,"base_sequence":%d`, operation.BaseSequence)
		}
		if content := request.contents[index]; content != nil {
			output.WriteString(`,"content":`)
			writeJSONString(output, *content)
		}
		output.WriteByte('}')
	}
	output.WriteString("]}\n")
}

// getJSONEscapes maps a byte to its form in a JSON string, in little-endian order, with that form's length in the highest byte.
var getJSONEscapes = sync.OnceValue(func() *[256]uint64 {
	var escapes [256]uint64
	for character := range escapes {
		form := [8]byte{0: byte(character), 7: 1}
		if character < utf8.RuneSelf {
			quoted, _ := json.Marshal(string(rune(character))) // a string cannot fail
			form[7] = byte(copy(form[:], quoted[1:len(quoted)-1]))
		}
		escapes[character] = binary.LittleEndian.Uint64(form[:])
	}
	return &escapes
})

// writeJSONString needs valid UTF-8. It has no branch on the bytes of text.
func writeJSONString(output *bytes.Buffer, text []byte) {
	const chunkBytes, maxEscapedBytes = 512, 512 * 8
	var escaped [maxEscapedBytes + 8]byte
	escapes := getJSONEscapes()
	output.WriteByte('"')
	for chunk := range slices.Chunk(text, chunkBytes) {
		var length uint64
		for _, character := range chunk {
			binary.LittleEndian.PutUint64(escaped[length%maxEscapedBytes:], escapes[character])
			length += escapes[character] >> 56
		}
		output.Write(escaped[:length])
	}
	output.WriteByte('"')
}
