package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Grant is an encoded Scope and Segment, followed by a MAC under the cluster key. With it,
// a log server trusts a writer's description of a segment without a sequencer.
type Grant []byte

const grantMACSize = 16

type grantClaims struct {
	scope   Scope
	segment Segment
}

func (g *grantClaims) Code(c *codec.Coder) {
	g.scope.Code(c)
	g.segment.Code(c)
}

func computeGrantMAC(key, encodedClaims []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("cutlog scoped grant\x00"))
	mac.Write(encodedClaims)
	return mac.Sum(nil)[:grantMACSize]
}

// SignGrant returns the grant for segment, without limits.
func SignGrant(key []byte, segment *Segment) Grant { return SignScopedGrant(key, segment, Scope{}) }

// SignScopedGrant returns the grant for the records of segment that scope allows.
func SignScopedGrant(key []byte, segment *Segment, scope Scope) Grant {
	encoded := codec.Append(nil, &grantClaims{scope, *segment})
	return append(encoded, computeGrantMAC(key, encoded)...)
}

// Decode returns the segment without checking the MAC.
func (g Grant) Decode() (Segment, error) {
	var claims grantClaims
	err := codec.Decode(g[:max(len(g)-grantMACSize, 0)], &claims)
	return claims.segment, err
}

// grantHolder is the first fields of grantClaims.
type grantHolder struct {
	scope Scope
	agent string
}

func (h *grantHolder) Code(c *codec.Coder) {
	h.scope.Code(c)
	c.String(&h.agent)
}

// GetAgent returns the agent that the grant names. Like GetScope, it means nothing if Verify fails.
func (g Grant) GetAgent() string {
	var holder grantHolder
	_, _ = codec.DecodePrefix(g, &holder) // Verify reports the error
	return holder.agent
}

// GetScope allocates nothing for a grant without limits, whose scope is two zero bytes.
func (g Grant) GetScope() Scope {
	if len(g) >= 2 && g[0] == 0 && g[1] == 0 {
		return Scope{}
	}
	var scope Scope
	_, _ = codec.DecodePrefix(g, &scope) // Verify reports the error
	return scope
}

// Verify checks the MAC and returns the segment.
func (g Grant) Verify(key []byte) (Segment, error) {
	split := max(len(g)-grantMACSize, 0)
	if !hmac.Equal(g[split:], computeGrantMAC(key, g[:split])) {
		return Segment{}, errors.New("the segment grant was not signed by this cluster, or for this token")
	}
	return g.Decode()
}
