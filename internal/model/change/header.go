// Package change is cutlog's data model: operations, headers, outcomes, tree
// entries, their validation and their hashes.
package change

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The versions of the header layout. Only the second has Operation.RefusedModes.
const (
	headerVersionWithoutEpoch = 1
	headerVersionWithEpoch    = 2
)

// Kind is the type of an operation.
type Kind uint8

// The operation kinds.
const (
	Put Kind = iota + 1
	Delete
	Assert
)

// Mode is the type of a file.
type Mode uint8

// The modes. ModeKeep, in a put, keeps the current mode, or means ModeFile.
const (
	ModeKeep Mode = iota
	ModeFile
	ModeExecutable
	ModeSymlink
	ModeSubmodule
)

// ModeSet has the bit 1<<mode for each member. Only ModeSymlink and ModeSubmodule can be
// members, so a set and a Mode have no bit in common, and one integer encodes both.
type ModeSet uint8

const modeSetMask = 1<<ModeSymlink | 1<<ModeSubmodule

// Contains reports whether mode is a member of s.
func (s ModeSet) Contains(mode Mode) bool { return s>>mode&1 != 0 }

// Encoding says how a file's content is stored in a record's body.
type Encoding uint8

// The content encodings; package content implements them.
const (
	EncodingRaw Encoding = iota
	EncodingZstd
	// EncodingDelta names its base by locators. Only earlier releases wrote it.
	EncodingDelta
	EncodingS2
	// EncodingBaseDelta is a delta from the operation's own base.
	EncodingBaseDelta
)

// EncodingLost is the tombstone, in the archive and its copies, of content whose loss an operator has accepted. No record has it.
const EncodingLost Encoding = 16

// EncodingRedacted is the tombstone of redacted content. No record has it.
const EncodingRedacted Encoding = 17

// Operation is one file operation, without its content.
type Operation struct {
	Kind Kind
	Path string
	// The base is BaseSequence if that is not 0, and BaseVersion otherwise.
	BaseVersion  uint64
	BaseSequence uint64

	// The remaining fields are set only for Put.
	Mode Mode
	// RefusedModes, with ModeKeep, holds the modes in which git refuses the file. The writer
	// does not know the mode that is kept, and the resolver does not know the content.
	RefusedModes ModeSet
	Size         uint64
	SHA256       Hash
	Encoding     Encoding
	// StoredSize is the length of the encoded content. A record's body is the
	// concatenation of the encoded contents, in operation order.
	StoredSize uint32
}

// Code implements codec.Value.
func (o *Operation) Code(c *codec.Coder) {
	codec.Uint(c, &o.Kind)
	c.String(&o.Path)
	codec.Uint(c, &o.BaseVersion)
	codec.Uint(c, &o.BaseSequence)
	if o.Kind == Put {
		modes := uint8(o.Mode) | uint8(o.RefusedModes)
		if codec.Uint(c, &modes); c.IsDecoding() {
			o.Mode, o.RefusedModes = Mode(modes&^modeSetMask), ModeSet(modes&modeSetMask)
		}
		codec.Uint(c, &o.Size)
		c.Fixed(o.SHA256[:])
		codec.Uint(c, &o.Encoding)
		codec.Uint(c, &o.StoredSize)
	}
}

// Header is everything about a change except its identity and its content.
type Header struct {
	// UnixMilliseconds is the writer's clock. It is informational.
	UnixMilliseconds uint64
	// Epoch is the agent's epoch that saved the change, or 0 if the header does not say.
	Epoch            uint64
	RequiresPrevious bool
	Message          string
	Operations       []Operation
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Coder) {
	version := uint8(headerVersionWithEpoch)
	if h.Epoch == 0 {
		version = headerVersionWithoutEpoch
	}
	switch codec.Uint(c, &version); {
	case version == headerVersionWithEpoch:
		codec.Uint(c, &h.Epoch)
	case version != headerVersionWithoutEpoch:
		c.Fail("header has rule version %d, expected %d or %d", version, headerVersionWithoutEpoch, headerVersionWithEpoch)
	case c.IsDecoding():
		h.Epoch = 0
	}
	codec.Uint(c, &h.UnixMilliseconds)
	c.Bool(&h.RequiresPrevious)
	c.String(&h.Message)
	codec.Values(c, &h.Operations)
}

// Reset empties h and keeps its capacity, so that it no longer retains the input of ParseHeader.
func (h *Header) Reset() {
	clear(h.Operations)
	*h = Header{Operations: h.Operations[:0]}
}

// GetBodySize returns the length of the body that belongs to h.
func (h *Header) GetBodySize() uint64 {
	var size uint64
	for index := range h.Operations {
		size += uint64(h.Operations[index].StoredSize)
	}
	return size
}

var (
	kindNames = []string{Put: "put", Delete: "delete", Assert: "assert"}
	modeNames = []string{ModeFile: "file", ModeExecutable: "executable", ModeSymlink: "symlink", ModeSubmodule: "submodule"}
)

func formatEnum[T ~uint8](names []string, value T) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("unknown(%d)", uint8(value))
}

func parseEnum[T ~uint8](names []string, field string, text []byte, value *T) error {
	index := slices.Index(names, string(text))
	if index < 0 {
		return fmt.Errorf("%s is %.64q, expected one of %q", field, text, names[1:])
	}
	*value = T(index)
	return nil
}

func (k Kind) String() string { return formatEnum(kindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error { return parseEnum(kindNames, "op", text, k) }

func (m Mode) String() string { return formatEnum(modeNames, m) }

// MarshalText implements encoding.TextMarshaler.
func (m Mode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) error { return parseEnum(modeNames, "mode", text, m) }

// IsRegularMode reports whether mode is that of a file, executable or not.
func IsRegularMode(mode Mode) bool { return mode == ModeFile || mode == ModeExecutable }
