package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const validSaveBody = "\xef\xbb\xbf" + `{"epoch":3,"message":"m\u00e9","requires_previous":true,"files":[
	{"op":"put","path":"a","base_version":0,"content":"x\n\ud83d\ude00","mode":"executable"},
	{"op":"put","path_base64":"/w==","base_sequence":41,"content_base64":"-_8","content":null},
	{"op":"put","path":"empty","base_version":0,"content_base64":""},
	{"op":"delete","path":"b","base_version":8123}]}`

func wrapFile(fields string) string { return `{"epoch":1,"files":[{` + fields + `}]}` }

// malformedSaveBodies maps each body to a part of its error message.
var malformedSaveBodies = map[string]string{
	``:                                   "malformed",
	`[]`:                                 "malformed",
	`{"epoch":1,"files":[]} {}`:          "after top-level value",
	`{"epoch":1,"files":[`:               "malformed",
	`{"epoch":1,"files":{}}`:             "expected an array",
	`{"epoch":1,"epoch":2}`:              "duplicate",
	`{"Epoch":1}`:                        "unknown",
	`{"epoch":-1}`:                       "/epoch",
	`{"epoch":1.5}`:                      "/epoch",
	`{"files":[]}`:                       "epoch is missing",
	`{"epoch":1,"message":5}`:            "expected a string",
	`{"epoch":1,"files":[null]}`:         "op is missing",
	wrapFile(`"op":"add"`):               "expected one of",
	wrapFile(`"op":"delete"`):            "path is missing",
	wrapFile(`"op":"put","base":1`):      "unknown",
	wrapFile(`"op":"delete","path":"a"`): "exactly one of",
	wrapFile(`"op":"delete","path":"a","base_version":null`):                        "exactly one of",
	wrapFile(`"op":"delete","path":"a","base_version":0,"base_sequence":1`):         "exactly one of",
	wrapFile(`"op":"delete","path":"a","base_sequence":0`):                          "base_sequence is 0",
	wrapFile(`"op":"delete","path":"a","base_version":0,"content":""`):              "neither content nor mode",
	wrapFile(`"op":"assert","path":"a","base_version":0,"mode":"file"`):             "neither content nor mode",
	wrapFile(`"op":"delete","path":"a","path_base64":"YQ==","base_version":0`):      "both set",
	wrapFile(`"op":"put","path":"a","base_version":0`):                              "needs content",
	wrapFile(`"op":"put","path":"a","base_version":0,"content_base64":"!"`):         "content_base64",
	wrapFile(`"op":"put","path":"a","base_version":0,"content":"","mode":"socket"`): "expected one of",
	wrapFile(`"op":"put","path":"a","base_version":0,"content":"\ud800"`):           "surrogate",
	wrapFile(`"op":"put","path":"a","base_version":0,"content":"` + "\xff" + `"`):   "invalid UTF-8",
}

func TestDecodeChange(t *testing.T) {
	epoch, request, err := decodeChange([]byte(validSaveBody), make([]byte, 256))
	require.NoError(t, err)
	require.EqualValues(t, 3, epoch)
	require.Equal(t, save.Request{Message: "mé", RequiresPrevious: true, Files: []save.File{
		{Kind: change.Put, Path: "a", Mode: change.ModeExecutable, Content: []byte("x\n😀")},
		{Kind: change.Put, Path: "\xff", BaseSequence: 41, Content: []byte{0xfb, 0xff}},
		{Kind: change.Put, Path: "empty", Content: []byte{}},
		{Kind: change.Delete, Path: "b", BaseVersion: 8123},
	}}, request)
}

func TestDecodeChangeNamesTheDefect(t *testing.T) {
	for body, expected := range malformedSaveBodies {
		_, _, err := decodeChange([]byte(body), nil)
		require.ErrorIs(t, err, apierror.InvalidArgument, body)
		require.ErrorContains(t, err, expected, body)
	}
}

func TestDecodeChangeStopsAtTheOperationLimit(t *testing.T) {
	body := `{"epoch":1,"files":[` + strings.Repeat(`{"op":"assert","path":"a","base_version":0},`, change.MaxOperations+1) + "never read"
	_, _, err := decodeChange([]byte(body), nil)
	require.ErrorIs(t, err, apierror.LimitExceeded)
}

func FuzzDecodeChange(f *testing.F) {
	f.Add([]byte(validSaveBody))
	for body := range malformedSaveBodies {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, request, err := decodeChange(body, make([]byte, 16))
		if err != nil {
			require.Contains(t, []apierror.Code{apierror.InvalidArgument, apierror.LimitExceeded}, apierror.From(err).Code)
			return
		}
		// Whatever is accepted, the standard decoder reads alike.
		var reference struct {
			Files []struct{ Path, Content *string }
		}
		require.NoError(t, json.Unmarshal(bytes.TrimPrefix(body, byteOrderMark), &reference))
		require.Len(t, request.Files, len(reference.Files))
		for index, file := range reference.Files {
			if file.Path != nil {
				require.Equal(t, *file.Path, request.Files[index].Path)
			}
			if file.Content != nil {
				require.Equal(t, *file.Content, string(request.Files[index].Content))
			}
		}
	})
}

// BenchmarkDecodeChange compares decodeChange with encoding/json on a save of 55 KiB of Go source.
func BenchmarkDecodeChange(b *testing.B) {
	var source []byte
	names, err := filepath.Glob("*.go")
	require.NoError(b, err)
	for _, name := range names {
		text, err := os.ReadFile(name)
		require.NoError(b, err)
		source = append(source, text...)
	}
	buffer := make([]byte, 128<<10)
	content, err := json.Marshal(string(source[:55<<10]))
	require.NoError(b, err)
	body := []byte(wrapFile(fmt.Sprintf(`"op":"put","path":"src/a.go","base_version":8123,"content":%s`, content)))
	b.Run("decodeChange", func(b *testing.B) {
		for b.Loop() {
			_, _, err = decodeChange(body, buffer)
		}
		require.NoError(b, err)
	})
	b.Run("encoding-json", func(b *testing.B) {
		for b.Loop() {
			var form struct {
				Files []struct{ Op, Path, Content string }
			}
			err = json.Unmarshal(body, &form)
		}
		require.NoError(b, err)
	})
}

func FuzzUnquoteString(f *testing.F) {
	for _, text := range []string{
		`"12345678\n1234567\\\"]\/\b\f\r\té\u00E9\u0000\ud83d\ude00123456789"`, `"\ud83d\u0041"`, `"\ude00"`, `"\u12"`, `"\x"`, `"1\`, `" !#"`,
		"\"12345\x1f678\"", "\"12345\xc3678\"", "\"\xff\"", "\"\x7f\u00a2\u00dc\ufffd12345678\"",
	} {
		f.Add([]byte(text))
	}
	for _, special := range []string{`\n`, `\\\\\"`, `\\"`, `\t\u003c\ud83d\ude00\n`, `\x`, `"`, "\x1f", "é\x7f", "\xa2", "\xdc"} {
		for offset := range windowBytes + 2 {
			f.Add([]byte(`"` + strings.Repeat("a", offset) + special + strings.Repeat(`bc\t`, blockBytes) + `"`))
		}
	}
	f.Fuzz(func(t *testing.T, quoted []byte) {
		if !bytes.HasPrefix(quoted, []byte(`"`)) {
			return
		}
		output := make([]byte, len(quoted))
		length, quotedLength := unquoteString(output, quoted)
		expected, err := jsontext.AppendUnquote(nil, quoted)
		if require.Equal(t, err == nil, quotedLength == len(quoted), "%v", err); err == nil {
			require.Equal(t, string(expected), string(output[:length]))
		}
	})
}

func FuzzExtractingContentsChangesNoResult(f *testing.F) {
	f.Add([]byte(validSaveBody))
	f.Add([]byte(validSaveBody[len(byteOrderMark):]))
	f.Add([]byte(`{"message":"content","epoch":1,"files":[{"op":"put","path":"a\"content","content" : "content","base_version":0},` +
		`{"op":"put","path":"content","c\u006fntent":"","base_version":0},{"content":"","op":"put","path":"b","base_version":0}]}`))
	for body := range malformedSaveBodies {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		epoch, request, err := decodeChange(body, make([]byte, 16))
		expectedEpoch, expectedRequest, expectedError := decodeOutline(outline{text: body})
		require.Equal(t, []any{expectedEpoch, expectedRequest, expectedError}, []any{epoch, request, err})
	})
}
