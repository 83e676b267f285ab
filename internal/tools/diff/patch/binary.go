package patch

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	base85Digits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"
	// lengthDigits[n-1] starts a line that encodes n bytes.
	lengthDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
)

// writeBinaryPatch writes both contents whole, so that the patch also applies in reverse.
func writeBinaryPatch(output *bytes.Buffer, oldContent, newContent []byte) {
	output.WriteString("GIT binary patch\n")
	for _, content := range [][]byte{newContent, oldContent} {
		fmt.Fprintf(output, "literal %d\n", len(content))
		var compressed bytes.Buffer
		compressor := zlib.NewWriter(&compressed)
		_, _ = compressor.Write(content) // a bytes.Buffer never fails
		compressor.Close()
		for line := range slices.Chunk(compressed.Bytes(), len(lengthDigits)) {
			writeBase85Line(output, line)
		}
		output.WriteByte('\n')
	}
}

func writeBase85Line(output *bytes.Buffer, line []byte) {
	output.WriteByte(lengthDigits[len(line)-1])
	for group := range slices.Chunk(line, 4) {
		var padded [4]byte
		var digits [5]byte
		copy(padded[:], group)
		for index, value := len(digits)-1, binary.BigEndian.Uint32(padded[:]); index >= 0; index, value = index-1, value/85 {
			digits[index] = base85Digits[value%85]
		}
		output.Write(digits[:])
	}
	output.WriteByte('\n')
}
