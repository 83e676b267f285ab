package mcpserver

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

const (
	// maxLineBytes holds the largest change in base64.
	maxLineBytes = 400 << 20
	// maxEnvelopeBytes bounds a line without the arguments of its tool calls. The SDK decodes that part several times.
	maxEnvelopeBytes = 1 << 20
	maxBatchLength   = 1000
)

// message is a JSON-RPC message whose tool arguments are kept from the SDK.
type message struct {
	jsonrpc.Message
	// arguments aliases the line. It is nil if there are none.
	arguments []byte
	byteCount int
}

// readLine discards the rest of a line once it has more than maxLineBytes.
func readLine(input *bufio.Reader) ([]byte, error) {
	var parts [][]byte
	for byteCount := 0; ; {
		part, err := input.ReadSlice('\n')
		if byteCount <= maxLineBytes {
			parts, byteCount = append(parts, bytes.Clone(part)), byteCount+len(part)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return bytes.Join(parts, nil), err
		}
	}
}

// parseLine returns the message of a line that is not empty, or the messages of its batch.
func parseLine(line []byte) ([]message, error) {
	if err := bounded.CheckJSON(line, contentArguments...); err != nil {
		return nil, err
	}
	values, err := splitBatch(line)
	if err != nil {
		return nil, err
	}
	messages, envelopeBytes := make([]message, len(values)), 0
	for index, value := range values {
		start, end, err := findArguments(value)
		if err != nil {
			return nil, err
		}
		if envelopeBytes += len(value) - (end - start); envelopeBytes > maxEnvelopeBytes {
			return nil, fmt.Errorf("it has more than %d bytes besides tool arguments", maxEnvelopeBytes)
		}
		envelope := jsontext.Value(value)
		messages[index].byteCount = len(value)
		if end > 0 {
			messages[index].arguments, envelope = value[start:end], slices.Concat(value[:start], []byte("{}"), value[end:])
		}
		if err := envelope.Format(); err != nil { // unlike the SDK, this refuses repeated names and trailing text
			return nil, err
		}
		if messages[index].Message, err = jsonrpc.DecodeMessage(envelope); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

func isBatch(line []byte) bool { return line[0] == '[' }

func splitBatch(line []byte) (values [][]byte, err error) {
	if !isBatch(line) {
		return [][]byte{line}, nil
	}
	decoder := bounded.NewLaxJSONDecoder(line)
	for _, err = decoder.ReadToken(); err == nil && decoder.PeekKind() != ']' && len(values) <= maxBatchLength; {
		var value []byte
		value, err = decoder.ReadValue()
		end := int(decoder.InputOffset())
		values = append(values, line[end-len(value):end:end])
	}
	if err == nil && (len(values) == 0 || len(values) > maxBatchLength) {
		return nil, fmt.Errorf("a batch must have 1 to %d messages", maxBatchLength)
	} else if err == nil && string(bytes.TrimSpace(line[decoder.InputOffset():])) != "]" {
		return nil, errors.New("text follows the batch")
	}
	return values, err
}

// findArguments returns the range of params.arguments in a message, which is empty if there is none.
func findArguments(value []byte) (start, end int, err error) {
	for decoder := bounded.NewLaxJSONDecoder(value); decoder.InputOffset() <= maxEnvelopeBytes; {
		if _, err := decoder.ReadToken(); err != nil || decoder.StackDepth() == 0 {
			return 0, 0, err
		}
		if decoder.StackDepth() == 2 && decoder.StackPointer() == "/params/arguments" {
			arguments, err := decoder.ReadValue()
			return int(decoder.InputOffset()) - len(arguments), int(decoder.InputOffset()), err
		}
	}
	return 0, 0, nil
}

// A host waits for ever unless the error has its request's ID. These find one before or after the parameters.
const idPattern = `"id"\s*:\s*(-?[1-9]\d*|0|"[\w.:-]*")`

var leadingID, trailingID = regexp.MustCompile(`^\{[^{}]*?` + idPattern), regexp.MustCompile(`,\s*` + idPattern + `[^{}]*\}$`)

// encodeRefusal returns the response to a line that was not accepted.
func encodeRefusal(line []byte, cause error) []byte {
	const searchedBytes = 512
	id, code := []byte("null"), jsonrpc.CodeInvalidRequest
	if match := leadingID.FindSubmatch(line[:min(len(line), searchedBytes)]); match != nil {
		id = match[1]
	} else if match := trailingID.FindSubmatch(line[max(len(line)-searchedBytes, 0):]); match != nil {
		id = match[1]
	}
	if _, isMalformed := errors.AsType[*jsontext.SyntacticError](cause); isMalformed {
		code = jsonrpc.CodeParseError
	}
	text := fmt.Sprintf("nothing was done, because the line is no valid request: %.256s", cause)
	quoted, _ := jsontext.AppendQuote(nil, text) // it reports invalid UTF-8, which it has replaced
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":%s}}`, id, code, quoted)
}
