package loadgen

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestJSONChangeEqualsTheStandardEncoding(t *testing.T) {
	content := append(bytes.Repeat([]byte{0}, 1500), getCorpus()[:5000]...)
	for character := range rune(300) {
		content = append(content, string(character)...)
	}
	saved := &request{Header: change.Header{RequiresPrevious: true}}
	saved.appendOperation(change.Operation{Kind: change.Put, Path: `a/"b"`, BaseSequence: 3}, &content)
	saved.appendOperation(change.Operation{Kind: change.Put, Path: "empty"}, new([]byte))
	saved.appendOperation(change.Operation{Kind: change.Delete, Path: "c", BaseVersion: 9}, nil)
	var body bytes.Buffer
	encodeJSONChange(&body, 7, saved)

	quoted, err := json.Marshal(string(content))
	require.NoError(t, err)
	require.Equal(t, `{"epoch":7,"requires_previous":true,"files":[{"op":"put","path":"a/\"b\"","base_sequence":3,"content":`+string(quoted)+
		`},{"op":"put","path":"empty","base_version":0,"content":""},{"op":"delete","path":"c","base_version":9}]}`+"\n", body.String())
}
