package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

func FuzzVerifyToken(f *testing.F) {
	const claims = tokenVersion + ":0123456789abcdef:writer:night-*"
	key := []byte("key")
	issued := claims + ":" + computeTokenMAC(key, claims)
	for _, seed := range []string{issued, issued + ":", claims, claims + ":" + computeTokenMAC([]byte("other"), claims), ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, token string) {
		principal, err := verifyToken(key, token)
		if token != issued {
			require.ErrorIs(t, err, apierror.Unauthenticated)
			return
		}
		require.NoError(t, err)
		require.Equal(t, Principal{Access: Writer, TokenID: "0123456789abcdef", Agent: "night-*"}, principal)
	})
}
