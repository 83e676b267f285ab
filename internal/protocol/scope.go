package protocol

import (
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// MaxScopeBytes bounds Scope.WritePrefixes, which accompanies each record in its grant.
const MaxScopeBytes = 2048

// PrefixSeparator occurs in no path.
const PrefixSeparator = "\x00"

// Scope has the limits of a token, and of the grants that its holder may use. The zero value has none.
// Only the nodes that acknowledge a change check it, so no outcome depends on it.
type Scope struct {
	// ExpiryUnixSeconds, unless 0, is the first invalid time.
	ExpiryUnixSeconds uint64
	// WritePrefixes, unless empty, has the directories below which files may be put or deleted, joined by PrefixSeparator.
	WritePrefixes string
}

// Code implements codec.Value.
func (s *Scope) Code(c *codec.Coder) {
	codec.Uint(c, &s.ExpiryUnixSeconds)
	if c.String(&s.WritePrefixes); len(s.WritePrefixes) > MaxScopeBytes {
		c.Fail("the write prefixes have %d bytes, expected at most %d", len(s.WritePrefixes), MaxScopeBytes)
	}
}

// ListWritePrefixes needs a scope that has some.
func (s Scope) ListWritePrefixes() []string { return strings.Split(s.WritePrefixes, PrefixSeparator) }

// GetExpiry needs a scope that has one.
func (s Scope) GetExpiry() time.Time { return time.Unix(int64(s.ExpiryUnixSeconds), 0).UTC() }

// CheckExpiry reads the clock only if s has an expiry.
func (s Scope) CheckExpiry() error {
	if s.ExpiryUnixSeconds != 0 && !time.Now().Before(s.GetExpiry()) {
		return apierror.New(apierror.Unauthenticated, "the token expired at %s", s.GetExpiry().Format(time.RFC3339))
	}
	return nil
}

// CheckPaths refuses a change that puts or deletes a file outside the prefixes. It may assert any file.
func (s Scope) CheckPaths(header *change.Header) error {
	for index := 0; s.WritePrefixes != "" && index < len(header.Operations); index++ {
		if operation := &header.Operations[index]; operation.Kind != change.Assert && !s.containsPath(operation.Path) {
			return apierror.New(apierror.PermissionDenied, "the token may write only below %q, and the change would %s %q",
				s.ListWritePrefixes(), operation.Kind, operation.Path)
		}
	}
	return nil
}

func (s Scope) containsPath(path string) bool {
	for prefix := range strings.SplitSeq(s.WritePrefixes, PrefixSeparator) {
		if change.HasPrefix(path, prefix) {
			return true
		}
	}
	return false
}
