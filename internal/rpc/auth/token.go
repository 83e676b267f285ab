package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A token is "cutlog1:ID:ROLE:AGENT:MAC". A gateway signs it with the history's key. Offline, where
// there may be no history yet, the cluster key signs it.
// One with limits is "cutlog2:ID:ROLE:AGENT:SCOPE:MAC", which the releases that would ignore them refuse.
const tokenVersion, scopedTokenVersion = "cutlog1", "cutlog2"

const maxLifetimeSeconds = 100 * 365 * 24 * 60 * 60

func parseRole(name string) (Access, error) {
	index := slices.Index(accessNames[:], name)
	if index < int(Reader) || index > int(Admin) {
		return Public, apierror.New(apierror.InvalidArgument, "role is %.64q, expected reader, writer or admin", name)
	}
	return Access(index), nil
}

func computeTokenMAC(key []byte, claims string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(claims))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// DeriveHistoryKey returns the key of the tokens that end with the next bootstrap.
func DeriveHistoryKey(clusterKey []byte, historyID string) []byte {
	return []byte(computeTokenMAC(clusterKey, "history:"+cluster.GetHistoryRoot(historyID)))
}

// TokenRequest describes a token to create.
type TokenRequest struct {
	Role string
	// Agent is a writer's agent name, or a prefix followed by *.
	Agent string
	// LifetimeSeconds is 0 for a token that does not expire.
	LifetimeSeconds uint64
	// WritePrefixes, unless empty, has the only directories below which a writer may put or delete files.
	WritePrefixes []string
}

// Validate checks the role and the limits, and that exactly a writer has an agent pattern.
func (r TokenRequest) Validate() error {
	access, err := parseRole(r.Role)
	if err != nil {
		return err
	}
	if (access == Writer) != (r.Agent != "") {
		return apierror.New(apierror.InvalidArgument, "a writer token needs an agent name or a prefix ending in *, and "+
			"other roles take none; got role %s and agent %.130q", access, r.Agent)
	}
	if access != Writer && len(r.WritePrefixes) > 0 {
		return apierror.New(apierror.InvalidArgument, "only a writer token takes write prefixes; got role %s", access)
	}
	if _, err := r.BuildScope(); err != nil {
		return err
	}
	if name := strings.TrimSuffix(r.Agent, "*"); name != "" {
		return change.ValidateAgentName(name)
	}
	return nil
}

// BuildScope returns the scope of a token that is created now. It rounds the expiry up to a second.
func (r TokenRequest) BuildScope() (scope protocol.Scope, _ error) {
	if r.LifetimeSeconds > maxLifetimeSeconds {
		return scope, apierror.New(apierror.InvalidArgument, "the lifetime is %d seconds, expected at most 100 years", r.LifetimeSeconds)
	}
	if r.LifetimeSeconds != 0 {
		scope.ExpiryUnixSeconds = uint64(time.Now().Add(time.Second-1).Unix()) + r.LifetimeSeconds
	}
	var prefixes []string
	for _, text := range r.WritePrefixes {
		prefix, err := change.NormalizePrefix(text)
		if err != nil || prefix == "" || strings.HasSuffix(prefix, "*") {
			return scope, apierror.New(apierror.InvalidArgument,
				"write prefix is %.256q, expected a directory relative to the root, such as src/api, without wildcards", text)
		}
		prefixes = append(prefixes, prefix)
	}
	scope.WritePrefixes = strings.Join(prefixes, protocol.PrefixSeparator)
	return scope, change.CheckLimit("size of the write prefixes", len(scope.WritePrefixes), protocol.MaxScopeBytes)
}

// Token is a new token, and the ID by which it is revoked.
type Token struct {
	ID    string `json:"id"`
	Token string `json:"token"`
}

// CreateToken signs a new token with key.
func CreateToken(key []byte, request TokenRequest) (Token, error) {
	scope, err := request.BuildScope()
	if err = cmp.Or(request.Validate(), err); err != nil {
		return Token{}, err
	}
	id := cluster.FormatTokenID(generateRandomBytes(cluster.TokenIDBytes))
	fields := []string{tokenVersion, id, request.Role, request.Agent}
	if scope != (protocol.Scope{}) {
		fields = append(fields, base64.RawURLEncoding.EncodeToString(codec.Append(nil, &scope)))
		fields[0] = scopedTokenVersion
	}
	claims := strings.Join(fields, ":")
	return Token{ID: id, Token: claims + ":" + computeTokenMAC(key, claims)}, nil
}

// ParseToken returns what a token claims, without verifying it.
func ParseToken(token string) (Principal, error) {
	var scope protocol.Scope
	fields := strings.SplitN(token, ":", 7)
	isWellFormed := len(fields) == 5 && fields[0] == tokenVersion
	if len(fields) == 6 && fields[0] == scopedTokenVersion {
		encoded, err := base64.RawURLEncoding.DecodeString(fields[4])
		isWellFormed = err == nil && codec.Decode(encoded, &scope) == nil
	}
	if isWellFormed {
		if access, err := parseRole(fields[2]); err == nil {
			return Principal{Access: access, TokenID: fields[1], Agent: fields[3], Scope: scope}, nil
		}
	}
	return Principal{}, apierror.New(apierror.Unauthenticated, "the token is malformed: expected the form %s:ID:ROLE:AGENT:MAC", tokenVersion)
}

// verifyToken returns the principal of a token that was signed with key.
func verifyToken(key []byte, token string) (Principal, error) {
	principal, err := ParseToken(token)
	if err != nil {
		return Principal{}, err
	}
	split := strings.LastIndexByte(token, ':')
	if !hmac.Equal([]byte(token[split+1:]), []byte(computeTokenMAC(key, token[:split]))) {
		return Principal{}, apierror.New(apierror.Unauthenticated,
			"the token was not issued by this cluster, or was issued before the cluster was re-created")
	}
	return principal, nil
}

func generateRandomBytes(count int) []byte {
	data := make([]byte, count)
	rand.Read(data)
	return data
}
