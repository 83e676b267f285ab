package mcpserver

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// Results are paged, because hosts refuse one above about 25,000 tokens. The sizes are those of the JSON text.
const (
	// maxPageBytes is under 25,000 tokens even in base64 (journal/mcp-arguments.md).
	maxPageBytes = 32 << 10
	// maxDetailBytes bounds the message, and the paths or conflicts, of a change that shares its page.
	maxDetailBytes   = 4 << 10
	maxErrorBytes    = 2000
	defaultItemCount = 200
	maxItemCount     = 2000
)

func encodeResult(result any) (jsontext.Value, error) {
	encoded, err := json.Marshal(result)
	text := jsontext.Value(encoded)
	if err == nil {
		err = text.Format() // this undoes the escapes of <, > and &, which a model would copy into its edits
	}
	return text, err
}

func measureResult(result any) int {
	text, _ := encodeResult(result) // the encoding of the whole result reports an error
	return len(text)
}

// shortenError keeps both ends, because an error may repeat an argument between its subject and its cause.
func shortenError(err error) error {
	if text := err.Error(); len(text) > maxErrorBytes {
		return fmt.Errorf("%s...%s", text[:maxErrorBytes/2], text[len(text)-maxErrorBytes/2:])
	}
	return err
}

// listPage collects the items of one page. Its first item always fits.
type listPage[Item any] struct {
	items     []Item
	maxCount  uint64
	freeBytes int
}

// newListPage takes the default for a requestedCount of 0.
func newListPage[Item any](requestedCount uint64, maxBytes int) *listPage[Item] {
	return &listPage[Item]{[]Item{}, min(cmp.Or(requestedCount, defaultItemCount), maxItemCount), maxBytes}
}

// addItem returns false if the page is full.
func (p *listPage[Item]) addItem(item Item) bool {
	p.freeBytes -= measureResult(item) + len(",")
	if uint64(len(p.items)) == p.maxCount || p.freeBytes < 0 && len(p.items) > 0 {
		return false
	}
	p.items = append(p.items, item)
	return true
}

// takeItems returns the first items that fit in a page of maxBytes.
func takeItems[Item any](items []Item, requestedCount uint64, maxBytes int) []Item {
	page := newListPage[Item](requestedCount, maxBytes)
	for index := 0; index < len(items) && page.addItem(items[index]); index++ {
	}
	return page.items
}

// fitText returns the length of the longest prefix of whole characters whose JSON string has at most maxBytes.
func fitText(text []byte, maxBytes int) (length int) {
	for length < len(text) {
		character, size := utf8.DecodeRune(text[length:])
		switch {
		case character == '\n' || character == '\t' || character == '\r' || character == '"' || character == '\\':
			maxBytes -= len(`\n`)
		case character < ' ' || size == 1 && character == utf8.RuneError:
			maxBytes -= len(`\u0000`)
		default:
			maxBytes -= size
		}
		if maxBytes < 0 {
			break
		}
		length += size
	}
	return length
}

func checkOffset(name string, offset uint64, count int, unit string) error {
	if offset > uint64(count) {
		return apierror.New(apierror.InvalidArgument, "%s is %d, but there are %d %s", name, offset, count, unit)
	}
	return nil
}

// getPage returns about maxBytes of content from offset, as text if it is UTF-8. Text ends with a whole line, unless that is very long.
func getPage(content []byte, offset uint64, maxBytes int) (result map[string]any, length int, _ error) {
	if err := checkOffset("offset", offset, len(content), "bytes"); err != nil {
		return nil, 0, err
	}
	rest := content[offset:]
	length = fitText(rest, maxBytes)
	if lineEnd := bytes.LastIndexByte(rest[:length], '\n') + 1; length < len(rest) && lineEnd > length/2 {
		length = lineEnd
	}
	if utf8.Valid(rest[:length]) {
		result = map[string]any{"content": string(rest[:length])}
	} else {
		length = min(len(rest), base64.StdEncoding.DecodedLen(maxBytes))
		result = map[string]any{"content_base64": base64.StdEncoding.EncodeToString(rest[:length])}
	}
	if length < len(rest) {
		result["next_offset"] = offset + uint64(length)
	}
	return result, length, nil
}
