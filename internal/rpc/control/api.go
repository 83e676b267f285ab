// Package control is the sequencers' HTTP interface and its client: status,
// tags, log state, membership and token revocation. Bodies are JSON.
package control

import (
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// The routes of a sequencer. Only the leader serves those other than
// StatusPath and OverrideGatePath; any other sequencer answers unavailable.
const (
	StatusPath        = "/internal/status"
	TagsPath          = "/internal/tags"
	PutTagPath        = "/internal/tags/put"
	DeleteTagPath     = "/internal/tags/delete"
	CommittedViewPath = "/internal/view/committed"
	AddNodesPath      = "/internal/nodes/add"
	RemoveNodePath    = "/internal/nodes/remove"
	RevokeTokenPath   = "/internal/tokens/revoke"
	OverrideGatePath  = "/internal/gate/override"
)

// Limits of the replicated state.
const (
	MaxRevokedTokenCount = 10_000
	MaxTagNameBytes      = 255
	MaxTagCount          = 100_000
)

// Tag is a name for a published position.
type Tag struct {
	Name     string `json:"name"`
	Position uint64 `json:"position"`
}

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

// Request is the body of every POST route. Each route reads only
// the fields that it needs.
type Request struct {
	// ID is random, and equal in all retries, so that a request takes effect once.
	ID uint64 `json:"id"`
	// Name is a tag name, a node name or a token ID.
	Name     string `json:"name,omitempty"`
	Position uint64 `json:"position,omitempty"`
	// Force removes a log server that is down even if acknowledged saves may be lost with it.
	Force bool `json:"force,omitempty"`
	// Nodes are the nodes to add, with ID 0.
	Nodes []cluster.Node `json:"nodes,omitempty"`
	// ShardMembers names three log servers, spares or entries of Nodes, that form a new shard.
	ShardMembers []string `json:"shard_members,omitempty"`
}
