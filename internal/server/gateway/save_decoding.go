package gateway

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

// Request bodies do not use encoding/json. It replaces invalid UTF-8 and lone surrogates,
// which would store other bytes than the agent sent; it accepts repeated fields
// and names in any letter case; and it is slower (journal/gateway-saves.md).

var (
	byteOrderMark = []byte("\xef\xbb\xbf")
	strictOptions = json.RejectUnknownMembers(true)
)

func decodeStrictJSON(body []byte, value any) error {
	body = bytes.TrimPrefix(body, byteOrderMark)
	if len(body) > bounded.MaxJSONTokenBytes { // a shorter body cannot cost much, so most saves are scanned only once
		if err := bounded.CheckJSON(body, "content", "content_base64"); err != nil {
			return apierror.New(apierror.LimitExceeded, "%v", err)
		}
	}
	err := json.Unmarshal(body, value, strictOptions)
	if coded, isCoded := errors.AsType[*apierror.Error](err); isCoded {
		return coded
	} else if err != nil {
		return apierror.New(apierror.InvalidArgument, "malformed JSON body: %.300s", err)
	}
	return nil
}

type jsonChange struct {
	Epoch            uint64     `json:"epoch"`
	Message          jsonBytes  `json:"message"`
	MessageBase64    jsonBase64 `json:"message_base64"`
	RequiresPrevious bool       `json:"requires_previous"`
	Files            jsonFiles  `json:"files"`
}

type jsonFile struct {
	Kind          change.Kind `json:"op"`
	Path          jsonBytes   `json:"path"`
	PathBase64    jsonBase64  `json:"path_base64"`
	BaseVersion   *uint64     `json:"base_version"`
	BaseSequence  *uint64     `json:"base_sequence"`
	Mode          change.Mode `json:"mode"`
	Content       jsonContent `json:"content"`
	ContentBase64 jsonBase64  `json:"content_base64"`
}

// jsonBytes is a JSON string. It is nil if the field is absent or null, and never aliases the input.
type jsonBytes []byte

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (b *jsonBytes) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	quoted, err := readQuoted(decoder)
	if quoted != nil {
		*b = unquoteToNewSlice(quoted)
	}
	return err
}

// readQuoted returns a valid string with its quotes, or nil for null.
func readQuoted(decoder *jsontext.Decoder) ([]byte, error) {
	value, err := decoder.ReadValue()
	switch {
	case err != nil || value.Kind() == 'n':
		return nil, err
	case value.Kind() != '"':
		return nil, errors.New("expected a string")
	}
	return value, nil
}

// jsonContent is a jsonBytes whose value may be among the contents of an outline.
type jsonContent struct {
	text      jsonBytes
	extracted map[int64][]byte
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *jsonContent) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	err := c.text.UnmarshalJSONFrom(decoder)
	if text, isExtracted := c.extracted[decoder.InputOffset()]; isExtracted {
		c.text = text
	}
	return err
}

// jsonBase64 is a decoded base64 string, in either alphabet, with or without padding.
type jsonBase64 struct {
	// data is nil if the field is absent or null.
	data []byte
	err  error
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (b *jsonBase64) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	quoted, err := readQuoted(decoder)
	if quoted == nil {
		return err
	}
	encoded, encoding := quoted[1:len(quoted)-1], base64.RawStdEncoding
	var output []byte
	if bytes.IndexByte(quoted, '\\') >= 0 {
		encoded = unquoteToNewSlice(quoted)
		output = encoded[:0] // the decoder writes only where it has read
	} else {
		output = make([]byte, 0, encoding.DecodedLen(len(encoded)))
	}
	if bytes.IndexByte(encoded, '-') >= 0 || bytes.IndexByte(encoded, '_') >= 0 {
		encoding = base64.RawURLEncoding
	}
	b.data, b.err = encoding.AppendDecode(output, bytes.TrimRight(encoded, "=\r\n"))
	return nil
}

func unquoteToNewSlice(quoted []byte) []byte {
	output := make([]byte, len(quoted))
	length, _ := unquoteString(output, quoted)
	return output[:length]
}

// jsonFiles converts each element as it is read, so that an excessive count is refused early.
type jsonFiles struct {
	files     []save.File
	extracted map[int64][]byte
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (f *jsonFiles) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '[' {
		return errors.New("expected an array")
	}
	for pathBytes := 0; decoder.PeekKind() != ']'; {
		form := jsonFile{Content: jsonContent{extracted: f.extracted}}
		if err := json.UnmarshalDecode(decoder, &form); err != nil {
			return err
		}
		if err := change.CheckLimit("operation count", len(f.files)+1, change.MaxOperations); err != nil {
			return err
		}
		file, err := form.decodeFile()
		if err != nil {
			return apierror.New(apierror.InvalidArgument, "files[%d]: %v", len(f.files), err)
		}
		pathBytes += len(file.Path)
		if err := change.CheckLimit("total path length in bytes", pathBytes, change.MaxTotalPathBytes); err != nil {
			return err
		}
		f.files = append(f.files, file)
	}
	_, err := decoder.ReadToken()
	return err
}

// selectBytes returns the value of a field that has a text form and a base64 form.
func selectBytes(name string, text jsonBytes, binary jsonBase64) ([]byte, error) {
	switch {
	case binary.data == nil:
		return text, nil
	case text != nil:
		return nil, fmt.Errorf("%s and %s_base64 are both set", name, name)
	case binary.err != nil:
		return nil, fmt.Errorf("%s_base64: %w", name, binary.err)
	}
	return binary.data, nil
}

func (f *jsonFile) decodeFile() (file save.File, err error) {
	path, err := selectBytes("path", f.Path, f.PathBase64)
	if err != nil {
		return file, err
	}
	file = save.File{Kind: f.Kind, Path: string(path), Mode: f.Mode}
	if file.Content, err = selectBytes("content", f.Content.text, f.ContentBase64); err != nil {
		return file, err
	}
	switch {
	case f.Kind == 0:
		err = errors.New("op is missing, expected put, delete or assert")
	case path == nil:
		err = errors.New("path is missing")
	case f.Kind == change.Put && file.Content == nil:
		err = errors.New("a put needs content or content_base64")
	case f.Kind != change.Put && (file.Content != nil || f.Mode != change.ModeKeep):
		err = fmt.Errorf("op %s takes neither content nor mode", f.Kind)
	case (f.BaseVersion == nil) == (f.BaseSequence == nil):
		err = errors.New("exactly one of base_version and base_sequence must be set")
	case f.BaseVersion != nil:
		file.BaseVersion = *f.BaseVersion
	case *f.BaseSequence == 0:
		err = errors.New("base_sequence is 0, but sequences start at 1")
	default:
		file.BaseSequence = *f.BaseSequence
	}
	return file, err
}

// decodeChange parses the body of a save. The result does not alias body, but may use the capacity of buffer.
func decodeChange(body, buffer []byte) (epoch uint64, request save.Request, err error) {
	// The decoder's offsets do not count a byte order mark.
	if extracted, isValid := extractContents(body, buffer); isValid && !bytes.HasPrefix(body, byteOrderMark) {
		if epoch, request, err = decodeOutline(extracted); err == nil {
			return epoch, request, nil
		}
	}
	return decodeOutline(outline{text: body}) // its errors have the offsets of body
}

func decodeOutline(body outline) (epoch uint64, request save.Request, err error) {
	form := jsonChange{Files: jsonFiles{extracted: body.contents}}
	if err := decodeStrictJSON(body.text, &form); err != nil {
		return 0, request, err
	}
	message, err := selectBytes("message", form.Message, form.MessageBase64)
	if err != nil {
		return 0, request, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if form.Epoch == 0 {
		return 0, request, apierror.New(apierror.InvalidArgument, "epoch is missing or 0, expected the epoch that open returned")
	}
	return form.Epoch, save.Request{Message: string(message), RequiresPrevious: form.RequiresPrevious, Files: form.Files.files}, nil
}
