package promises

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

// pathField is a path in its one valid JSON form.
type pathField struct {
	Text   string `json:"path,omitempty"`
	Base64 string `json:"path_base64,omitempty"`
}

func newPathField(path string) pathField {
	if utf8.ValidString(path) {
		return pathField{Text: path}
	}
	return pathField{Base64: base64.StdEncoding.EncodeToString([]byte(path))}
}

func (p pathField) getPath() string {
	decoded, _ := base64.StdEncoding.DecodeString(p.Base64) // a wrong value fails the comparison
	return p.Text + string(decoded)
}

type operation struct {
	Kind string `json:"op"`
	pathField
	BaseVersion  uint64 `json:"base_version"`
	BaseSequence uint64 `json:"base_sequence"`
	Mode         string `json:"mode"`
	Size         int    `json:"size"`
	SHA256       string `json:"sha256"`
}

type conflict struct {
	pathField
	Reason   string `json:"reason"`
	Position uint64 `json:"position"`
	Agent    string `json:"agent"`
}

type receipt struct {
	Agent     string     `json:"agent"`
	Sequence  uint64     `json:"sequence"`
	Status    string     `json:"status"`
	Position  uint64     `json:"position"`
	Conflicts []conflict `json:"conflicts"`
}

type hashes struct {
	HistoryHash string `json:"history_hash"`
	TreeDigest  string `json:"tree_digest"`
}

type historyLine struct {
	receipt
	hashes
	Message          string      `json:"message"`
	RequiresPrevious bool        `json:"requires_previous"`
	Files            []operation `json:"files"`
}

type head struct {
	Position uint64 `json:"position"`
	hashes
}

type entry struct {
	pathField
	Version uint64 `json:"version"`
	Mode    string `json:"mode"`
	Size    int    `json:"size"`
	SHA256  string `json:"sha256"`
}

type difference struct {
	pathField
	Old *entry `json:"old"`
	New *entry `json:"new"`
}

// archivedFile is what a tar file tells about an entry.
type archivedFile struct{ Path, Mode, SHA256 string }

// match is a line that a search has found.
type match struct {
	pathField
	Version    uint64   `json:"version"`
	Line       int      `json:"line"`
	Text       string   `json:"text,omitempty"`
	Base64     []byte   `json:"text_base64,omitempty"`
	Unreadable *failure `json:"unreadable,omitempty"`
}

func hashContent(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// proposal is a change that a client sends. Its message is unique.
type proposal struct {
	agent, message   string
	requiresPrevious bool
	operations       []operation
	contents         [][]byte
	creationTime     time.Time
}

func (p *proposal) addOperation(added operation, path string, content []byte) {
	added.pathField = newPathField(path)
	if added.Kind == "put" {
		added.Size, added.SHA256 = len(content), hashContent(content)
	}
	p.operations, p.contents = append(p.operations, added), append(p.contents, content)
}

func (p *proposal) buildBody(epoch uint64) map[string]any {
	files := make([]map[string]any, len(p.operations))
	for index, current := range p.operations {
		file := map[string]any{"op": current.Kind, "base_version": current.BaseVersion}
		if current.BaseSequence != 0 {
			file = map[string]any{"op": current.Kind, "base_sequence": current.BaseSequence}
		}
		setBytesField(file, "path", []byte(current.getPath()))
		if current.Kind == "put" {
			setBytesField(file, "content", p.contents[index])
		}
		if current.Mode != "" {
			file["mode"] = current.Mode
		}
		files[index] = file
	}
	return map[string]any{"epoch": epoch, "message": p.message, "requires_previous": p.requiresPrevious, "files": files}
}

func setBytesField(fields map[string]any, name string, value []byte) {
	if utf8.Valid(value) {
		fields[name] = string(value)
	} else {
		fields[name+"_base64"] = value
	}
}

// failure is an error with one of the API's codes.
type failure struct {
	Code         string `json:"code"`
	Message      string `json:"message"`
	NextSequence uint64 `json:"next_sequence"`
	// OldestPosition is set with position_expired.
	OldestPosition uint64 `json:"oldest_position"`
}

func (f *failure) Error() string { return f.Code + ": " + f.Message }

const (
	codeOK      = "ok"
	codeUnknown = "unavailable"
)

func isHistoryMismatch(err error) bool {
	coded, isCoded := errors.AsType[*failure](err)
	return isCoded && coded.Code == "history_mismatch"
}

// getCode counts an error without a code, such as a broken connection, as unknown. So is the response of another cluster.
func getCode(err error) string {
	if coded, isCoded := errors.AsType[*failure](err); isCoded && !isHistoryMismatch(err) {
		return coded.Code
	} else if err != nil {
		return codeUnknown
	}
	return codeOK
}

// query is a read. A nil At is the head, or latest if MinPosition is set.
type query struct {
	Kind    string  `json:"kind"`
	At      *uint64 `json:"at"`
	From    uint64  `json:"from"`
	Path    []byte  `json:"path"`
	Prefix  []byte  `json:"prefix"`
	Agent   string  `json:"agent"`
	Reverse bool    `json:"reverse"`
	Limit   int     `json:"limit"`
	// Text is the literal of a search.
	Text string `json:"-"`
	// MinPosition is sent over HTTP. A Go client has seen it, and must apply it by itself.
	MinPosition *uint64 `json:"-"`
}

func (q query) String() string {
	at := "head"
	if q.At != nil {
		at = fmt.Sprint(*q.At)
	} else if q.MinPosition != nil {
		at = fmt.Sprint("latest min_position=", *q.MinPosition)
	}
	return fmt.Sprintf("%s at=%s from=%d path=%q prefix=%q agent=%q reverse=%t limit=%d text=%q",
		q.Kind, at, q.From, q.Path, q.Prefix, q.Agent, q.Reverse, q.Limit, q.Text)
}

// response is the result of a query. An absent file has no entry.
type response struct {
	Head        *head          `json:"head,omitempty"`
	Entries     []entry        `json:"entries,omitempty"`
	Differences []difference   `json:"differences,omitempty"`
	Changes     []historyLine  `json:"changes,omitempty"`
	Archive     []archivedFile `json:"archive,omitempty"`
	Matches     []match        `json:"matches,omitempty"`
	// position is the one that the response names, if it names one.
	position *uint64
	// content is that of a file that a Go client read.
	content []byte
}

// session is an agent in one epoch.
type session struct {
	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
	// save may ignore sequence and use the client's own count.
	save func(sequence uint64, proposed *proposal, wait string) (receipt, error)
}

// driver is one way to use the product.
type driver interface {
	openAgent(agent string) (session, error)
	getReceipt(agent string, sequence uint64) (receipt, error)
	runQuery(query) (response, error)
}
