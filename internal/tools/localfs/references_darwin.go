package localfs

import "os"

// ReferenceProbe applies only to overlayfs, which macOS does not have.
type ReferenceProbe struct{}

// Close does nothing.
func (*ReferenceProbe) Close() {}

// IsReferenced returns false.
func (*ReferenceProbe) IsReferenced(*os.Root, string, string) (bool, error) { return false, nil }
