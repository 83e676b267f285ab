package change

import (
	"encoding/json"
	"errors"
	"time"
	"unicode/utf8"
)

// This file holds the JSON forms of the HTTP API and of --json output. JSON
// strings cannot carry arbitrary bytes, so a path or a message that is not valid
// UTF-8 goes in a second field, in base64. Locators are internal and omitted.

// JSONPath is embedded in a JSON object that has a path.
type JSONPath struct {
	Path       string `json:"path,omitempty"`
	PathBase64 []byte `json:"path_base64,omitempty"`
}

func splitByValidity(value string) (text string, binary []byte) {
	if utf8.ValidString(value) {
		return value, nil
	}
	return "", []byte(value)
}

// NewJSONPath returns the JSON form of path.
func NewJSONPath(path string) JSONPath {
	text, binary := splitByValidity(path)
	return JSONPath{text, binary}
}

// DecodePath returns the path in whichever field is set.
func (p JSONPath) DecodePath() (string, error) {
	if p.Path != "" && len(p.PathBase64) > 0 {
		return "", errors.New("path and path_base64 are both set")
	}
	return p.Path + string(p.PathBase64), nil
}

// JSONEntry is the JSON form of an Entry. Encoding it directly is faster than
// encoding the Entry, whose output encoding/json scans a second time.
type JSONEntry struct {
	JSONPath
	Version uint64 `json:"version"`
	Mode    Mode   `json:"mode"`
	Size    uint64 `json:"size"`
	SHA256  Hash   `json:"sha256"`
}

// NewJSONEntry returns the JSON form of entry.
func NewJSONEntry(entry Entry) JSONEntry {
	return JSONEntry{NewJSONPath(entry.Path), entry.Version, entry.Mode, entry.Size, entry.SHA256}
}

// MarshalJSON implements json.Marshaler.
func (e Entry) MarshalJSON() ([]byte, error) { return json.Marshal(NewJSONEntry(e)) }

// UnmarshalJSON implements json.Unmarshaler.
func (e *Entry) UnmarshalJSON(data []byte) error {
	var form JSONEntry
	if err := json.Unmarshal(data, &form); err != nil {
		return err
	}
	path, err := form.DecodePath()
	*e = Entry{Path: path, Version: form.Version, Mode: form.Mode, Size: form.Size, SHA256: form.SHA256}
	return err
}

// MarshalJSON implements json.Marshaler.
func (e DirectoryEntry) MarshalJSON() ([]byte, error) {
	if !e.IsDirectory {
		return e.Entry.MarshalJSON()
	}
	return json.Marshal(struct {
		JSONPath
		Mode string `json:"mode"`
	}{NewJSONPath(e.Path), "directory"})
}

// JSONDifference is the JSON form of a Difference.
type JSONDifference struct {
	JSONPath
	Old *JSONEntry `json:"old"`
	New *JSONEntry `json:"new"`
}

// NewJSONDifference returns the JSON form of difference.
func NewJSONDifference(difference Difference) JSONDifference {
	convertSide := func(entry *Entry) *JSONEntry {
		if entry == nil {
			return nil
		}
		return new(NewJSONEntry(*entry))
	}
	return JSONDifference{NewJSONPath(difference.Path), convertSide(difference.Old), convertSide(difference.New)}
}

// MarshalJSON implements json.Marshaler.
func (d Difference) MarshalJSON() ([]byte, error) { return json.Marshal(NewJSONDifference(d)) }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Difference) UnmarshalJSON(data []byte) error {
	var form struct {
		JSONPath
		Old, New *Entry
	}
	if err := json.Unmarshal(data, &form); err != nil {
		return err
	}
	path, err := form.DecodePath()
	*d = Difference{Path: path, Old: form.Old, New: form.New}
	return err
}

type jsonConflict struct {
	JSONPath
	Reason   Reason `json:"reason"`
	Position uint64 `json:"position"`
	Agent    string `json:"agent,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (f Conflict) MarshalJSON() ([]byte, error) {
	return json.Marshal(jsonConflict{NewJSONPath(f.Path), f.Reason, f.Position, f.Agent})
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Conflict) UnmarshalJSON(data []byte) error {
	var form jsonConflict
	if err := json.Unmarshal(data, &form); err != nil {
		return err
	}
	path, err := form.DecodePath()
	*f = Conflict{path, form.Reason, form.Position, form.Agent}
	return err
}

// JSONReceipt is the JSON form of a Receipt.
type JSONReceipt struct {
	Agent     string     `json:"agent"`
	Sequence  uint64     `json:"sequence"`
	Status    Status     `json:"status"`
	Position  uint64     `json:"position,omitempty"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
}

// NewJSONReceipt returns the JSON form of receipt.
func NewJSONReceipt(receipt Receipt) JSONReceipt {
	return JSONReceipt{receipt.Agent, receipt.Sequence, receipt.Status, receipt.Position, receipt.Conflicts}
}

func (r JSONReceipt) decodeReceipt() Receipt {
	return Receipt{r.Agent, r.Sequence, Outcome{r.Status, r.Position, r.Conflicts}}
}

// MarshalJSON implements json.Marshaler.
func (r Receipt) MarshalJSON() ([]byte, error) { return json.Marshal(NewJSONReceipt(r)) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	var form JSONReceipt
	err := json.Unmarshal(data, &form)
	*r = form.decodeReceipt()
	return err
}

type jsonOperation struct {
	Kind Kind `json:"op"`
	JSONPath
	BaseVersion  *uint64 `json:"base_version,omitempty"`
	BaseSequence uint64  `json:"base_sequence,omitempty"`
	Mode         Mode    `json:"mode,omitempty"`
	Size         *uint64 `json:"size,omitempty"`
	SHA256       Hash    `json:"sha256,omitzero"`
}

func newJSONOperation(operation *Operation) jsonOperation {
	form := jsonOperation{Kind: operation.Kind, JSONPath: NewJSONPath(operation.Path), BaseSequence: operation.BaseSequence}
	if operation.BaseSequence == 0 {
		form.BaseVersion = &operation.BaseVersion
	}
	if operation.Kind == Put {
		form.Mode, form.Size, form.SHA256 = operation.Mode, &operation.Size, operation.SHA256
	}
	return form
}

func (o jsonOperation) decodeOperation() (Operation, error) {
	path, err := o.DecodePath()
	operation := Operation{Kind: o.Kind, Path: path, BaseSequence: o.BaseSequence, Mode: o.Mode, SHA256: o.SHA256}
	if o.BaseVersion != nil {
		operation.BaseVersion = *o.BaseVersion
	}
	if o.Size != nil {
		operation.Size = *o.Size
	}
	return operation, err
}

// JSONPublished is the JSON form of a Published: one line of the history.
type JSONPublished struct {
	JSONReceipt
	Message          string          `json:"message"`
	MessageBase64    []byte          `json:"message_base64,omitempty"`
	RequiresPrevious bool            `json:"requires_previous"`
	Time             time.Time       `json:"time"`
	HistoryHash      Hash            `json:"history_hash"`
	TreeDigest       Hash            `json:"tree_digest"`
	Files            []jsonOperation `json:"files"`
}

// maxUnixMilliseconds is the end of the year 9999, the last that RFC 3339 can express.
const maxUnixMilliseconds = 253_402_300_799_999

// GetTime returns the writer's clock in UTC. A writer may send any value, so it
// is clamped to what can be printed.
func (h *Header) GetTime() time.Time {
	return time.UnixMilli(int64(min(h.UnixMilliseconds, maxUnixMilliseconds))).UTC()
}

// NewJSONPublished returns the JSON form of published.
func NewJSONPublished(published *Published) JSONPublished {
	form := JSONPublished{
		JSONReceipt: NewJSONReceipt(published.Receipt), RequiresPrevious: published.RequiresPrevious,
		Time: published.GetTime(), HistoryHash: published.HistoryHash, TreeDigest: published.TreeDigest,
		Files: make([]jsonOperation, len(published.Operations)),
	}
	form.Message, form.MessageBase64 = splitByValidity(published.Message)
	for index := range published.Operations {
		form.Files[index] = newJSONOperation(&published.Operations[index])
	}
	return form
}

// MarshalJSON implements json.Marshaler.
func (p Published) MarshalJSON() ([]byte, error) { return json.Marshal(NewJSONPublished(&p)) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Published) UnmarshalJSON(data []byte) error {
	var form JSONPublished
	if err := json.Unmarshal(data, &form); err != nil {
		return err
	}
	*p = Published{Receipt: form.decodeReceipt(), HistoryHash: form.HistoryHash, TreeDigest: form.TreeDigest}
	p.UnixMilliseconds = uint64(max(form.Time.UnixMilli(), 0))
	p.RequiresPrevious, p.Message = form.RequiresPrevious, form.Message+string(form.MessageBase64)
	for _, file := range form.Files {
		operation, err := file.decodeOperation()
		if err != nil {
			return err
		}
		p.Operations = append(p.Operations, operation)
	}
	return nil
}
