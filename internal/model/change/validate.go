package change

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The limits on a change.
const (
	MaxPathBytes      = 4096
	MaxComponentBytes = 255
	MaxFileBytes      = 128 << 20
	MaxChangeBytes    = 256 << 20
	MaxOperations     = 100_000
	MaxTotalPathBytes = 8 << 20
	MaxMessageBytes   = 64 << 10
	MaxAgentNameBytes = 128

	// MaxHeaderBytes exceeds the encoding of any header within the limits above.
	MaxHeaderBytes = 16 << 20
)

// CheckLimit returns a LimitExceeded error that names the limit if value exceeds it.
func CheckLimit[T int | int64 | uint64](name string, value, limit T) error {
	if value > limit {
		return apierror.New(apierror.LimitExceeded, "%s is %d, the limit is %d", name, value, limit)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// ValidateAgentName checks the length and the alphabet of an agent name.
func ValidateAgentName(name string) error {
	if err := CheckLimit("agent name length in bytes", len(name), MaxAgentNameBytes); err != nil {
		return err
	}
	isForbidden := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '.' && r != '_' && r != '-'
	}
	if name == "" || strings.ContainsFunc(name, isForbidden) {
		return newInvalidError("agent name %q must be 1 to %d characters of A-Z a-z 0-9 . _ -", name, MaxAgentNameBytes)
	}
	return nil
}

// ValidatePath checks one file path.
func ValidatePath(path string) error {
	if err := CheckLimit("path length in bytes", len(path), MaxPathBytes); err != nil {
		return err
	}
	if strings.IndexByte(path, 0) >= 0 {
		return newInvalidError("path %q contains a NUL byte", path)
	}
	for component := range strings.SplitSeq(path, "/") {
		if component == "" {
			return newInvalidError("path %q has an empty component", path)
		}
		if component[0] == '.' && (component == "." || component == ".." || strings.EqualFold(component, ".git")) {
			return newInvalidError("path %q has the forbidden component %q", path, component)
		}
		if err := CheckLimit("path component length in bytes", len(component), MaxComponentBytes); err != nil {
			return err
		}
	}
	return nil
}

// NormalizePrefix validates a directory prefix and removes one trailing slash.
// The empty prefix is the whole tree.
func NormalizePrefix(prefix string) (string, error) {
	if prefix = strings.TrimSuffix(prefix, "/"); prefix == "" {
		return "", nil
	}
	return prefix, ValidatePath(prefix)
}

// HasPrefix reports whether path is inside the directory prefix, which is normalized.
func HasPrefix(path, prefix string) bool {
	return prefix == "" || len(path) > len(prefix) && path[len(prefix)] == '/' && path[:len(prefix)] == prefix
}

// MaxSymlinkBytes is Linux's limit on a link's target.
const MaxSymlinkBytes = 4095

// IsSymlinkTarget reports whether a file system can hold a link to content. Earlier
// releases stored symlinks with any content, so readers must check it too.
func IsSymlinkTarget(content []byte) bool {
	return 0 < len(content) && len(content) <= MaxSymlinkBytes && bytes.IndexByte(content, 0) < 0
}

// Validate checks h as the change with the given sequence number. It decides which stored
// changes are invalid, so it changes only with the header version. Package gitrules has the rules for new saves.
func (h *Header) Validate(sequence uint64) error {
	if len(h.Operations) == 0 {
		return newInvalidError("a change needs at least one file operation")
	}
	if err := CheckLimit("operation count", len(h.Operations), MaxOperations); err != nil {
		return err
	}
	if err := CheckLimit("message length in bytes", len(h.Message), MaxMessageBytes); err != nil {
		return err
	}
	var pathBytes int
	var contentBytes uint64
	for index := range h.Operations {
		operation := &h.Operations[index]
		if err := operation.validate(sequence); err != nil {
			return err
		}
		if operation.RefusedModes != 0 && (h.Epoch == 0 || operation.Mode != ModeKeep) {
			return newInvalidError("path %q: refused modes need an epoch, and a put without a mode", operation.Path)
		}
		pathBytes += len(operation.Path)
		contentBytes += operation.Size
	}
	if err := CheckLimit("total path length in bytes", pathBytes, MaxTotalPathBytes); err != nil {
		return err
	}
	if err := CheckLimit("change size in bytes", contentBytes, MaxChangeBytes); err != nil {
		return err
	}
	return h.checkDistinctPaths()
}

var pathSeed = maphash.MakeSeed()

// checkDistinctPaths uses a hash table with linear probing, because a map of more than 8 paths allocates.
func (h *Header) checkDistinctPaths() error {
	const stackBucketCount = 256
	if len(h.Operations) == 1 {
		return nil
	}
	buckets := make([]uint32, stackBucketCount) // an operation's index plus 1, or 0
	if minCount := uint(2 * len(h.Operations)); minCount > stackBucketCount {
		buckets = make([]uint32, 1<<bits.Len(minCount))
	}
	mask := uint64(len(buckets) - 1)
	for index := range h.Operations {
		path := h.Operations[index].Path
		bucket := maphash.String(pathSeed, path) & mask
		for ; buckets[bucket] != 0; bucket = (bucket + 1) & mask {
			if h.Operations[buckets[bucket]-1].Path == path {
				return newInvalidError("path %q appears twice in one change", path)
			}
		}
		buckets[bucket] = uint32(index + 1)
	}
	return nil
}

func (o *Operation) validate(sequence uint64) error {
	if err := ValidatePath(o.Path); err != nil {
		return err
	}
	if err := CheckLimit("file size in bytes", o.Size, MaxFileBytes); err != nil {
		return err
	}
	switch {
	case o.Kind < Put || o.Kind > Assert:
		return newInvalidError("path %q: op must be put, delete or assert", o.Path)
	case o.BaseVersion != 0 && o.BaseSequence != 0:
		return newInvalidError("path %q: base_version and base_sequence are both set", o.Path)
	case o.BaseSequence != 0 && o.BaseSequence >= sequence:
		return newInvalidError("path %q: base_sequence %d is not earlier than sequence %d", o.Path, o.BaseSequence, sequence)
	case o.Mode > ModeSubmodule:
		return newInvalidError("path %q: mode is %s", o.Path, o.Mode)
	case o.Mode == ModeSymlink && strings.EqualFold(o.Path[strings.LastIndexByte(o.Path, '/')+1:], ".gitmodules"):
		return newInvalidError("path %q: .gitmodules must not be a symlink", o.Path)
	case o.Encoding > EncodingBaseDelta:
		return newInvalidError("path %q: unknown content encoding %d", o.Path, o.Encoding)
	case uint64(o.StoredSize) > o.Size:
		// A writer stores content raw when encoding does not shrink it.
		return newInvalidError("path %q: stored size %d exceeds size %d", o.Path, o.StoredSize, o.Size)
	}
	return nil
}

// ParseHeader decodes and validates data into header, whose capacity it reuses. Its strings alias data, which must not be modified.
func ParseHeader(data []byte, sequence uint64, header *Header) error {
	if err := CheckLimit("header length in bytes", len(data), MaxHeaderBytes); err != nil {
		return err
	}
	if err := codec.DecodeImmutable(data, header); err != nil {
		return newInvalidError("header of sequence %d: %v", sequence, err)
	}
	return header.Validate(sequence)
}
