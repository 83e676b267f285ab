package localfs

import (
	"errors"
	"os"
)

// ReferenceProbe applies only to overlayfs, which macOS does not have.
type ReferenceProbe struct{}

// Close does nothing.
func (*ReferenceProbe) Close() {}

// IsReferenced fails with errors.ErrUnsupported.
func (*ReferenceProbe) IsReferenced(*os.Root, string, string, string) (bool, error) {
	return false, errors.ErrUnsupported
}

// SupportsReferenceProbe returns false, because macOS has no overlayfs.
func SupportsReferenceProbe(*os.Root) (bool, error) { return false, nil }
