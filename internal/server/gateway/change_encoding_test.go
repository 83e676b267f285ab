package gateway

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestAnEncodedChangeIsTheBodyOfASave(t *testing.T) {
	characters := rapid.SampledFrom([]string{"a", "é", "\U0001F600", "\u2028", "\n", "\"", "\\", "<", "\x01", "\x7f", "\xff", "words"})
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOfN(characters, 1, 6).Draw(t, "characters"), "")
		content := bytes.Repeat([]byte(text), rapid.SampledFrom([]int{1, chunkBytes / 3}).Draw(t, "repeatCount"))
		expected := save.Request{Message: text, Files: []save.File{
			{Kind: change.Put, Path: text, BaseVersion: 7, Content: content},
			{Kind: change.Put, Path: "b", BaseSequence: 3, Mode: change.ModeExecutable, Content: []byte("b")},
			{Kind: change.Delete, Path: "c", BaseVersion: 1},
			{Kind: change.Assert, Path: "d"},
		}}
		var output bytes.Buffer
		encoder := newChangeEncoder(bufio.NewWriter(&output), expected.Message)
		for index, file := range expected.Files {
			require.NoError(t, encoder.writeFile(index, file))
		}
		require.NoError(t, encoder.finish())
		require.Less(t, output.Len(), base64.StdEncoding.EncodedLen(len(content))+1024)
		_, decoded, err := decodeChange(append([]byte(`{"epoch":1,`), output.Bytes()[1:]...), nil)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	})
}
