package gitformat

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// ObjectFormat is a repository's hash algorithm. Its value is the number of hex digits in an object id.
type ObjectFormat int

// The object formats.
const (
	SHA1   ObjectFormat = 2 * sha1.Size
	SHA256 ObjectFormat = 2 * sha256.Size
)

// ComputeObjectID returns the id of an object of objectType, such as "blob".
func (f ObjectFormat) ComputeObjectID(objectType string, content []byte) string {
	hasher := sha1.New()
	if f == SHA256 {
		hasher = sha256.New()
	}
	fmt.Fprintf(hasher, "%s %d\x00", objectType, len(content))
	hasher.Write(content)
	return hex.EncodeToString(hasher.Sum(nil))
}
