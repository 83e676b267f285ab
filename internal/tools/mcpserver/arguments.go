package mcpserver

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/jsonschema-go/jsonschema"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

// The schemas state one form of each argument. Models and hosts also send others, which these types
// accept if they have only one meaning (journal/mcp-arguments.md). Null is the same as an absent argument.

// contentArguments may be long strings.
var contentArguments = []string{"content", "content_base64", "old_text", "new_text", "files"}

var decodingOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
	json.UnmarshalFromFunc(decodeOptionalInteger), json.UnmarshalFromFunc(decodeInteger), json.UnmarshalFromFunc(decodeBoolean),
)))

// readScalar returns the text of a string, number or boolean, or "" for null.
func readScalar(decoder *jsontext.Decoder, expected string) (string, error) {
	token, err := decoder.ReadToken()
	switch kind := token.Kind(); {
	case err != nil || kind == 'n':
		return "", err
	case kind == '{' || kind == '[':
		return "", errors.New("expected " + expected)
	}
	return token.String(), nil
}

func decodeOptionalInteger(decoder *jsontext.Decoder, value **uint64) error {
	const expected = "an integer from 0"
	text, err := readScalar(decoder, expected)
	if text == "" {
		return err
	}
	parsed, err := strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 64)
	if err != nil {
		return fmt.Errorf("it is %.32q, expected %s", text, expected)
	}
	*value = &parsed
	return nil
}

func decodeInteger(decoder *jsontext.Decoder, value *uint64) error {
	var parsed *uint64
	err := decodeOptionalInteger(decoder, &parsed)
	if parsed != nil {
		*value = *parsed
	}
	return err
}

func decodeBoolean(decoder *jsontext.Decoder, value *bool) error {
	text, err := readScalar(decoder, "true or false")
	if text != "" {
		*value, err = strconv.ParseBool(text)
	}
	return err
}

// positionArgument is a position or a tag.
type positionArgument string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (p *positionArgument) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var text string
	var err error
	switch decoder.PeekKind() {
	case '0':
		var position uint64
		err = decodeInteger(decoder, &position)
		text = strconv.FormatUint(position, 10)
	case 't', 'f':
		err = errors.New("expected a position or a tag")
	default:
		text, err = readScalar(decoder, "a position or a tag")
	}
	*p = positionArgument(text)
	return err
}

// pathArgument is relative to the root of the tree. A leading slash stays invalid, because it may begin a path of the host.
type pathArgument string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *pathArgument) UnmarshalText(text []byte) error {
	for bytes.HasPrefix(text, []byte("./")) {
		text = text[len("./"):]
	}
	if *p = pathArgument(text); *p == "." {
		*p = ""
	}
	return nil
}

// fileInputs is an array, its only element, or a string with the JSON of either.
type fileInputs []fileInput

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (f *fileInputs) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	switch decoder.PeekKind() {
	case '"':
		var text jsontext.Value
		quoted, err := decoder.ReadValue()
		if err == nil {
			text, err = jsontext.AppendUnquote(make([]byte, 0, len(quoted)), quoted)
		}
		if err != nil || text.Kind() == '"' {
			return errors.Join(errors.New("expected an array"), err)
		}
		if err := bounded.CheckJSON(text, contentArguments...); err != nil {
			return err
		}
		return json.Unmarshal(text, f, decodingOptions)
	case '[':
		_, err := decoder.ReadToken()
		for err == nil && decoder.PeekKind() != ']' {
			err = f.decodeElement(decoder)
		}
		if err == nil {
			_, err = decoder.ReadToken()
		}
		return err
	default:
		return f.decodeElement(decoder)
	}
}

func (f *fileInputs) decodeElement(decoder *jsontext.Decoder) error {
	if err := change.CheckLimit("operation count", len(*f)+1, change.MaxOperations); err != nil {
		return err
	}
	*f = append(*f, fileInput{})
	return json.UnmarshalDecode(decoder, &(*f)[len(*f)-1])
}

// decodeArguments refuses unknown and repeated names, lone surrogates and invalid UTF-8.
func decodeArguments(arguments []byte, input any) error {
	if arguments == nil {
		return nil
	}
	err := json.Unmarshal(arguments, input, decodingOptions)
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	switch {
	case !isSemantic:
		return err
	case errors.Is(semantic.Err, json.ErrUnknownName):
		return fmt.Errorf("%.64q is unknown; the arguments are: %s", semantic.JSONPointer, strings.Join(listNames(semantic.GoType), ", "))
	case semantic.Err != nil:
		return fmt.Errorf("%s: %w", semantic.JSONPointer, semantic.Err)
	}
	return fmt.Errorf("%q has the wrong JSON type, expected a %s", semantic.JSONPointer, semantic.GoType.Kind())
}

func listNames(input reflect.Type) (names []string) {
	for field := range input.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return names
}

func buildSchema[Input any]() *jsonschema.Schema {
	schema, err := jsonschema.For[Input](nil)
	if err != nil {
		panic(err) // Input is a type of this package
	}
	removeNullTypes(schema)
	return schema
}

// removeNullTypes turns ["null", TYPE] into TYPE, because some hosts refuse an array of types.
func removeNullTypes(schema *jsonschema.Schema) {
	if len(schema.Types) > 0 {
		schema.Type, schema.Types = schema.Types[len(schema.Types)-1], nil
	}
	for _, property := range schema.Properties {
		removeNullTypes(property)
	}
	if schema.Items != nil {
		removeNullTypes(schema.Items)
	}
}
