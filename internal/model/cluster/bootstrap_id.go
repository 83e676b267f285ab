package cluster

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
)

// digestSeparator follows the digest of the initial state in a bootstrap ID. Earlier releases' IDs have neither.
const digestSeparator = "."

// NewBootstrapID identifies one voter's bootstrap of v. restoredCheckpoint is the encoded checkpoint that it continues, or nil.
// The digest omits the addresses, which each host's cluster file overrides.
func (v *View) NewBootstrapID(restoredCheckpoint []byte, hasPredecessor bool) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %x %v\n", v.ArchiveURL, restoredCheckpoint, v.Shards)
	for _, node := range v.Nodes {
		fmt.Fprintln(digest, node.ID, node.Name, node.Role, NormalizeHost(node.Host), strings.ToLower(node.Zone), node.Spare)
	}
	id := fmt.Sprintf("%x%s%s", digest.Sum(nil)[:8], digestSeparator, rand.Text())
	if hasPredecessor {
		id += SuccessorSuffix
	}
	return id
}

// GetBootstrapDigest returns what the View.BootstrapIDs of all voters with one initial state have in common.
func GetBootstrapDigest(bootstrapIDs []string) string {
	for _, id := range bootstrapIDs {
		if digest, _, found := strings.Cut(id, digestSeparator); found {
			return digest
		}
	}
	return ""
}
