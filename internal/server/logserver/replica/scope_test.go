package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

func TestReplicaEnforcesTheScopeOfAGrant(t *testing.T) {
	const year3000 = 32_503_680_000
	limited := protocol.Scope{WritePrefixes: "docs" + protocol.PrefixSeparator + "src/a"}
	for _, test := range []struct {
		scope     protocol.Scope
		kind      change.Kind
		path      string
		isAllowed bool
	}{
		{limited, change.Put, "src/a/x", true}, {limited, change.Delete, "docs/b/c", true}, {limited, change.Assert, "ci.yml", true},
		{limited, change.Put, "src/ab/x", false}, {limited, change.Put, "src/a", false}, {limited, change.Put, "src", false},
		{limited, change.Delete, "ci.yml", false}, {limited, change.Put, "src/a/../x", false}, {limited, change.Put, "x/src/a/x", false},
		{protocol.Scope{ExpiryUnixSeconds: year3000}, change.Put, "x", true}, {protocol.Scope{ExpiryUnixSeconds: 1}, change.Put, "x", false},
	} {
		shard, server, _, _ := newTestShard(t, 1)
		segment := shard.openSegment()
		header := &change.Header{Operations: []change.Operation{{Kind: test.kind, Path: test.path}}}
		record := protocol.Record{Sequence: 1, Header: codec.Append(nil, header)}
		record.Checksum = record.ComputeChecksum()
		grant := protocol.SignScopedGrant(grantKey, &segment.Segment, test.scope)
		server.Step(shard.now, writerAddress, &protocol.Append{Segment: segment.ID, Grant: grant, Record: record})
		server.flush()
		require.Equal(t, test.isAllowed, len(takeMessages[protocol.Acknowledge](shard)) == 1, "%+v", test)
	}
}

// The simulator has no tokens, so TestReplicaEnforcesTheScopeOfAGrant must catch these.
func TestScopeMutations(t *testing.T) {
	const test = "TestReplicaEnforcesTheScopeOfAGrant"
	for _, original := range []string{"scope.CheckExpiry(), ", "scope.CheckPaths(header), "} {
		output, _ := mutationtest.NewCommand(t, []mutationtest.Mutation{{Path: "validate.go", Original: original}}, "-run", test).CombinedOutput()
		require.Contains(t, string(output), "--- FAIL: "+test, original)
	}
}
