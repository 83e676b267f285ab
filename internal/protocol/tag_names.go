package protocol

import (
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// Limits of the replicated state.
const (
	MaxRevokedTokenCount = 10_000
	MaxTagNameBytes      = 255
	MaxTagCount          = 100_000
)

// ValidateTagName accepts names of A-Z a-z 0-9 . _ - / that start with a letter,
// so that no name can be read as a position. "head" is reserved.
func ValidateTagName(name string) error {
	if len(name) > MaxTagNameBytes {
		return apierror.New(apierror.LimitExceeded, "the tag name has %d bytes; the limit is %d", len(name), MaxTagNameBytes)
	}
	isLetter := func(r rune) bool { return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' }
	isForbidden := func(r rune) bool { return !isLetter(r) && !strings.ContainsRune("0123456789._-/", r) }
	if name == "" || !isLetter(rune(name[0])) || strings.ContainsFunc(name, isForbidden) {
		return apierror.New(apierror.InvalidArgument, "tag name %q must start with a letter and contain only A-Z a-z 0-9 . _ - /", name)
	}
	if strings.EqualFold(name, "head") {
		return apierror.New(apierror.InvalidArgument, "tag name %q is reserved for the newest position", name)
	}
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component == "." || component == ".." {
			return apierror.New(apierror.InvalidArgument, "tag name %q has the component %q", name, component)
		}
	}
	return nil
}
