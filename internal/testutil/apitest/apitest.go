// Package apitest checks HTTP responses against the OpenAPI description.
package apitest

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"
)

const documentURL = "file:///openapi.yaml"

// Transport is an http.RoundTripper that fails a response which the description does not allow.
// Responses of routes that it does not describe pass unchecked.
type Transport struct {
	next     http.RoundTripper
	document map[string]any
	// routes matches requests to the keys of operationPointers.
	routes            *http.ServeMux
	operationPointers map[string]string

	mutex    sync.Mutex
	compiler *jsonschema.Compiler
}

// NewTransport checks the responses of next against the description at path.
func NewTransport(path string, next http.RoundTripper) (*Transport, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := &Transport{next: next, routes: http.NewServeMux(), operationPointers: map[string]string{}, compiler: jsonschema.NewCompiler()}
	if err := yaml.Unmarshal(text, &t.document); err != nil {
		return nil, err
	}
	// OpenAPI cannot say that a parameter holds slashes.
	wildcards := strings.NewReplacer("{path}", "{path...}", "/tags/{name}", "/tags/{name...}")
	for route, item := range t.findObject("#/paths") {
		for method := range item.(map[string]any) {
			if method != "parameters" {
				pattern := strings.ToUpper(method) + " " + wildcards.Replace(route)
				t.routes.Handle(pattern, http.NotFoundHandler())
				t.operationPointers[pattern] = "#/paths/" + escapeKey(route) + "/" + method
			}
		}
	}
	return t, t.compiler.AddResource(documentURL, t.document)
}

func escapeKey(key string) string { return strings.ReplaceAll(key, "/", "~1") }

// findObject returns the object at a JSON pointer, or nil.
func (t *Transport) findObject(pointer string) map[string]any {
	object := t.document
	for _, key := range strings.Split(pointer, "/")[1:] {
		object, _ = object[strings.ReplaceAll(key, "~1", "/")].(map[string]any)
	}
	return object
}

// RoundTrip implements http.RoundTripper. An invalid body fails when it is read.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	_, pattern := t.routes.Handler(request)
	operationPointer, isDescribed := t.operationPointers[pattern]
	if err != nil || !isDescribed {
		return response, err
	}
	schema, err := t.findSchema(operationPointer, response)
	if err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("%s: %w", pattern, err)
	}
	if schema != nil {
		response.Body = &validatingBody{Closer: response.Body, lines: bufio.NewReader(response.Body), schema: schema}
	}
	return response, nil
}

// CloseIdleConnections is called by http.Client.
func (t *Transport) CloseIdleConnections() { (&http.Client{Transport: t.next}).CloseIdleConnections() }

// findSchema returns nil for a body that is not JSON.
func (t *Transport) findSchema(operationPointer string, response *http.Response) (*jsonschema.Schema, error) {
	pointer := operationPointer + "/responses/" + strconv.Itoa(response.StatusCode)
	if t.findObject(pointer) == nil && response.StatusCode >= http.StatusBadRequest {
		pointer = operationPointer + "/responses/default"
	}
	if reference, isReference := t.findObject(pointer)["$ref"].(string); isReference {
		pointer = reference
	}
	if t.findObject(pointer) == nil {
		return nil, fmt.Errorf("status %d is not described", response.StatusCode)
	}
	if t.findObject(pointer+"/content") == nil {
		return nil, nil
	}
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	pointer += "/content/" + escapeKey(mediaType)
	if t.findObject(pointer) == nil {
		return nil, fmt.Errorf("content type %q is not described for status %d", mediaType, response.StatusCode)
	}
	if t.findObject(pointer+"/schema") == nil {
		return nil, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.compiler.Compile(documentURL + (&url.URL{Fragment: pointer[1:] + "/schema"}).String())
}

// validatingBody checks each line before it is delivered. The API writes every JSON value on one line.
type validatingBody struct {
	io.Closer
	lines  *bufio.Reader
	schema *jsonschema.Schema
	unread []byte
}

func (b *validatingBody) Read(buffer []byte) (int, error) {
	if len(b.unread) == 0 {
		line, err := b.lines.ReadBytes('\n')
		if err != nil && (!errors.Is(err, io.EOF) || len(line) == 0) {
			return 0, err
		}
		value, err := jsonschema.UnmarshalJSON(bytes.NewReader(line))
		if err == nil {
			err = b.schema.Validate(value)
		}
		if err != nil {
			return 0, fmt.Errorf("response %.500q violates the OpenAPI description: %w", line, err)
		}
		b.unread = line
	}
	byteCount := copy(buffer, b.unread)
	b.unread = b.unread[byteCount:]
	return byteCount, nil
}
