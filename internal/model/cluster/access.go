package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"net"
	"net/url"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// TokenIDBytes is the length of the random part of a token ID, before its hex encoding.
const TokenIDBytes = 8

// FormatTokenID appends four check digits, which the IDs from before cluster version 4 lack.
func FormatTokenID(random []byte) string {
	checksum := sha256.Sum256(random)
	return hex.EncodeToString(random) + hex.EncodeToString(checksum[:2])
}

// ValidateTokenID checks the form of a token ID. Its error does not repeat id,
// which may be a whole token given by mistake.
func ValidateTokenID(id string) error {
	decoded, _ := hex.DecodeString(id) // the comparisons cover its error
	random := decoded[:min(len(decoded), TokenIDBytes)]
	if len(random) < TokenIDBytes || id != hex.EncodeToString(random) && id != FormatTokenID(random) {
		return apierror.New(apierror.InvalidArgument, "the token ID is mistyped: expected the second field of the token, in lower case")
	}
	return nil
}

// IsLoopbackAddress reports whether a host or host:port names this machine only.
func IsLoopbackAddress(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
