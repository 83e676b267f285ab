package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// A token is "cutlog1:ID:ROLE:AGENT:MAC". A gateway signs it with the history's key. Offline, where
// there may be no history yet, the cluster key signs it.
const (
	tokenVersion = "cutlog1"
)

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
}

// Validate checks the role, and that exactly a writer has an agent pattern.
func (r TokenRequest) Validate() error {
	access, err := parseRole(r.Role)
	if err != nil {
		return err
	}
	if (access == Writer) != (r.Agent != "") {
		return apierror.New(apierror.InvalidArgument, "a writer token needs an agent name or a prefix ending in *, and "+
			"other roles take none; got role %s and agent %.130q", access, r.Agent)
	}
	if name := strings.TrimSuffix(r.Agent, "*"); name != "" {
		return change.ValidateAgentName(name)
	}
	return nil
}

// Token is a new token, and the ID by which it is revoked.
type Token struct {
	ID    string `json:"id"`
	Token string `json:"token"`
}

// CreateToken signs a new token with key.
func CreateToken(key []byte, request TokenRequest) (Token, error) {
	if err := request.Validate(); err != nil {
		return Token{}, err
	}
	id := cluster.FormatTokenID(generateRandomBytes(cluster.TokenIDBytes))
	claims := strings.Join([]string{tokenVersion, id, request.Role, request.Agent}, ":")
	return Token{ID: id, Token: claims + ":" + computeTokenMAC(key, claims)}, nil
}

// ParseToken returns what a token claims, without verifying it.
func ParseToken(token string) (Principal, error) {
	if fields := strings.SplitN(token, ":", 6); len(fields) == 5 && fields[0] == tokenVersion {
		if access, err := parseRole(fields[2]); err == nil {
			return Principal{Access: access, TokenID: fields[1], Agent: fields[3]}, nil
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
