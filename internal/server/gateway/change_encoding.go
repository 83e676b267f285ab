package gateway

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// changeEncoder writes the body of a save, without its epoch, and holds at most a chunk of it. output keeps the first error.
type changeEncoder struct {
	output    *bufio.Writer
	separator string
}

func newChangeEncoder(output *bufio.Writer, message string) *changeEncoder {
	e := &changeEncoder{output: output}
	e.writeText("{")
	e.writeBytesField("message", []byte(message))
	e.writeText(`,"files":[`)
	return e
}

func (e *changeEncoder) writeText(text string) { _, _ = e.output.WriteString(text) }

// writeFile implements rebase.VisitFunc.
func (e *changeEncoder) writeFile(_ int, file save.File) error {
	baseName, base := "base_version", file.BaseVersion
	if file.BaseSequence != 0 {
		baseName, base = "base_sequence", file.BaseSequence
	}
	e.writeText(fmt.Sprintf(`%s{"op":"%s","%s":%d,`, e.separator, file.Kind, baseName, base))
	e.separator = ","
	if e.writeBytesField("path", []byte(file.Path)); file.Kind == change.Put {
		if file.Mode != change.ModeKeep {
			e.writeText(`,"mode":"` + file.Mode.String() + `"`)
		}
		e.writeText(",")
		e.writeBytesField("content", file.Content)
	}
	return e.output.WriteByte('}')
}

func (e *changeEncoder) finish() error {
	e.writeText("]}\n")
	return e.output.Flush()
}

// isTextShorter reports whether value can be a JSON string that is at most a few bytes longer than its base64.
// The limit on the body of a save allows for no more.
func isTextShorter(value []byte) bool {
	const slackBytes = 128
	addedBytes := 3 * (bytes.Count(value, []byte("\u2028")) + bytes.Count(value, []byte("\u2029")))
	for _, character := range value {
		if character == '\n' || character == '\t' || character == '\r' || character == '"' || character == '\\' {
			addedBytes++
		} else if character < ' ' {
			addedBytes += 5
		}
	}
	return addedBytes <= len(value)/3+slackBytes && utf8.Valid(value)
}

func (e *changeEncoder) writeBytesField(name string, value []byte) {
	defer e.writeText(`"`)
	if !isTextShorter(value) {
		e.writeText(`"` + name + `_base64":"`)
		encoder := base64.NewEncoder(base64.StdEncoding, e.output)
		_, _ = encoder.Write(value)
		_ = encoder.Close()
		return
	}
	e.writeText(`"` + name + `":"`)
	var quoted bytes.Buffer
	encoder := json.NewEncoder(&quoted)
	for encoder.SetEscapeHTML(false); len(value) > 0; quoted.Reset() {
		end := min(len(value), chunkBytes)
		for end < len(value) && !utf8.RuneStart(value[end]) {
			end++
		}
		_ = encoder.Encode(string(value[:end])) // a string always encodes
		_, _ = e.output.Write(quoted.Bytes()[len(`"`) : quoted.Len()-len("\"\n")])
		value = value[end:]
	}
}
