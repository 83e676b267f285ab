package change

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestDigestHashesTheConcatenatedOperations(t *testing.T) {
	header := Header{RequiresPrevious: true, Message: "m"}
	require.Equal(t, Hash(sha256.Sum256([]byte("\x01\x01m"))), header.ComputeRequestDigest())
	header.Operations = []Operation{{Kind: Delete, Path: "a", BaseVersion: 5}, {Kind: Put, Path: "b", BaseSequence: 6, Mode: ModeFile}}
	input := append([]byte("\x01\x01m"+"\x02\x01a\x05\x00"+"\x01\x01b\x00\x06\x01"), make([]byte, sha256.Size)...)
	require.Equal(t, Hash(sha256.Sum256(input)), header.ComputeRequestDigest())
}
