package cluster

import (
	"encoding/hex"
	"net"
	"net/url"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// TokenIDBytes is the length of a token ID before its hex encoding.
const TokenIDBytes = 8

// ValidateTokenID checks the form of a token ID. Its error does not repeat id,
// which may be a whole token given by mistake.
func ValidateTokenID(id string) error {
	if decoded, err := hex.DecodeString(id); err != nil || len(decoded) != TokenIDBytes || id != strings.ToLower(id) {
		return apierror.New(apierror.InvalidArgument, "a token ID is %d lower-case hex digits: the second field of the token", 2*TokenIDBytes)
	}
	return nil
}

// IsLoopbackAddress reports whether a host or host:port names this machine only.
func IsLoopbackAddress(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
