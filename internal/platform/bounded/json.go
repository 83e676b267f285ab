package bounded

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// The limits of CheckJSON. A decoder copies names, strings and numbers, into its tables and its errors (journal/input-bounds.md).
const (
	// MaxJSONTokenBytes holds 64 KiB of text in which every byte is escaped.
	MaxJSONTokenBytes = 400 << 10
	maxJSONNameBytes  = 1 << 10
	maxJSONDepth      = 32
	maxJSONMembers    = 256
)

// NewLaxJSONDecoder returns a decoder that copies nothing of data, and that accepts whatever a stricter one does.
func NewLaxJSONDecoder(data []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// CheckJSON returns an error if the first value in data exceeds a limit. Only the values of contentMembers may be long strings.
// It stops at a syntax error and returns nil, because the caller's decoder stops there too.
func CheckJSON(data []byte, contentMembers ...string) error {
	var name []byte
	for decoder := NewLaxJSONDecoder(data); ; {
		start := decoder.InputOffset()
		token, err := decoder.ReadToken()
		if err != nil {
			return nil //nolint:nilerr // the caller's decoder reports it
		}
		text := bytes.TrimLeft(data[start:decoder.InputOffset()], " \t\r\n,:")
		depth, offset := decoder.StackDepth(), int(decoder.InputOffset())-len(text)
		container, tokenCount := decoder.StackIndex(depth)
		isName := container == '{' && tokenCount%2 == 1
		switch {
		case depth > maxJSONDepth:
			return fmt.Errorf("the JSON value at offset %d is nested more than %d levels deep", offset, maxJSONDepth)
		case isName && len(text) > maxJSONNameBytes:
			return fmt.Errorf("the JSON member name at offset %d has %d bytes, the limit is %d", offset, len(text), maxJSONNameBytes)
		case isName && tokenCount > 2*maxJSONMembers:
			return fmt.Errorf("the JSON object at offset %d has more than %d members", offset, maxJSONMembers)
		case isName:
			name = text
		case len(text) > MaxJSONTokenBytes:
			member, _ := jsontext.AppendUnquote(nil, name) // without a name, it is empty
			if token.Kind() != '"' || container != '{' || !slices.Contains(contentMembers, string(member)) {
				return fmt.Errorf("the JSON value at offset %d, after the member name %.64q, has %d bytes, the limit is %d",
					offset, member, len(text), MaxJSONTokenBytes)
			}
		}
		if depth == 0 {
			return nil
		}
	}
}
