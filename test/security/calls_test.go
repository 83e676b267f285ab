package security

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type callRule struct {
	name   string
	access auth.Access
	send   func(context.Context, *transport.Dialer, cluster.NodeID) error
}

func newCallRule[Request, Response any](call protocol.Call[Request, Response], access auth.Access) callRule {
	return callRule{call.Name, access, func(ctx context.Context, dialer *transport.Dialer, node cluster.NodeID) error {
		_, err := transport.CallNode(ctx, dialer, node, call, new(Request))
		return err
	}}
}

var callRulesByRole = map[cluster.Role][]callRule{
	cluster.LogServer: {
		newCallRule(protocol.ReadContent, auth.Reader), newCallRule(protocol.GetView, auth.Reader), newCallRule(protocol.ProbeLeader, auth.Node),
		newCallRule(protocol.ListUncutTails, auth.Admin),
	},
	cluster.Gateway: {
		newCallRule(protocol.CreateToken, auth.Admin), newCallRule(protocol.FollowHistoryCall, auth.Reader),
		newCallRule(protocol.GetFollowLoad, auth.Reader), newCallRule(protocol.RelayBlocksCall, auth.Node),
		newCallRule(protocol.ConfirmLeaderOutage, auth.Reader), newCallRule(protocol.ReadFilesCall, auth.Node),
		newCallRule(protocol.ReadTreeCall, auth.Node), newCallRule(protocol.ReadDifferencesCall, auth.Node),
		newCallRule(protocol.VerifyContentCall, auth.Node), newCallRule(protocol.WaitForTurnCall, auth.Node),
		newCallRule(protocol.SearchFilesCall, auth.Node), newCallRule(protocol.ListDirectoriesCall, auth.Node),
	},
	cluster.Indexer: {
		newCallRule(protocol.ReadStateCall, auth.Reader), newCallRule(protocol.ReadFilesCall, auth.Reader),
		newCallRule(protocol.ReadTreeCall, auth.Reader), newCallRule(protocol.ReadDifferencesCall, auth.Reader),
		newCallRule(protocol.ListHistory, auth.Reader), newCallRule(protocol.FindChange, auth.Reader),
		newCallRule(protocol.GetStatistics, auth.Reader), newCallRule(protocol.ReadSlotChunkCall, auth.Node),
		newCallRule(protocol.ReadWinnersCall, auth.Node), newCallRule(protocol.WaitForTurnCall, auth.Writer),
		newCallRule(protocol.ReadPositionsCall, auth.Node), newCallRule(protocol.ReadReceiptsCall, auth.Node),
		newCallRule(protocol.ReadOutcomesCall, auth.Node), newCallRule(protocol.SearchFilesCall, auth.Reader),
		newCallRule(protocol.FollowHistoryCall, auth.Reader), newCallRule(protocol.FollowBlocksCall, auth.Node),
		newCallRule(protocol.ReadBlocksCall, auth.Node), newCallRule(protocol.ReadResolverStateCall, auth.Node),
		newCallRule(protocol.ListAgents, auth.Reader), newCallRule(protocol.ReadAgentPage, auth.Node),
		newCallRule(protocol.ReadResolverStatisticsCall, auth.Node), newCallRule(protocol.ListDirectoriesCall, auth.Reader),
	},
	cluster.Sequencer: {
		newCallRule(protocol.GetStatus, auth.Reader), newCallRule(protocol.GetTag, auth.Reader),
		newCallRule(protocol.ListTags, auth.Reader),
		newCallRule(protocol.PutTag, auth.Writer), newCallRule(protocol.DeleteTag, auth.Writer),
		newCallRule(protocol.PutImportTag, auth.Writer), newCallRule(protocol.AcceptRebuild, auth.Admin),
		newCallRule(protocol.AddNodes, auth.Admin), newCallRule(protocol.RemoveNode, auth.Admin),
		newCallRule(protocol.RevokeToken, auth.Admin), newCallRule(protocol.MarkNodesStopped, auth.Admin),
		newCallRule(protocol.FinishRestore, auth.Admin), newCallRule(protocol.AcceptDataLoss, auth.Admin),
		newCallRule(protocol.OverrideGate, auth.Admin), newCallRule(protocol.GetCommittedView, auth.Node),
		newCallRule(protocol.StartCollection, auth.Admin), newCallRule(protocol.StartRedaction, auth.Admin),
		newCallRule(protocol.SuspendAgents, auth.Admin), newCallRule(protocol.ResumeAgents, auth.Admin),
		newCallRule(protocol.GetSuspensions, auth.Reader),
		newCallRule(protocol.SetMaxAge, auth.Admin), newCallRule(protocol.PollCuts, auth.Admin),
		newCallRule(protocol.ReportFailure, auth.Node), newCallRule(protocol.UpdateUndecodableFilesCall, auth.Node),
	},
}

// The tunnel must not lend the gateway's certificate.
func TestEachTokenCanMakeOnlyTheCallsOfItsRole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	ctx := testcluster.NewContext(t)
	for access, token := range map[auth.Access]string{
		auth.Reader: createToken(t, c, "--role", "reader").Token,
		auth.Writer: createToken(t, c, "--role", "writer", "--agent", "own-*").Token,
		auth.Admin:  c.Token,
	} {
		for _, tunnel := range []bool{false, true} {
			config := transport.ClientConfig{Servers: c.Servers, Token: token, CAFile: c.CAFile, Tunnel: tunnel}
			dialer, err := transport.Connect(ctx, config)
			require.NoError(t, err)
			t.Cleanup(dialer.Close)
			for _, node := range c.Nodes {
				for _, rule := range callRulesByRole[node.Role] {
					err := rule.send(ctx, dialer, node.GetID())
					require.Equal(t, access < rule.access, errors.Is(err, apierror.PermissionDenied),
						"%s calls %s on %s: %v", access, rule.name, node.Name, err)
					require.NotErrorIs(t, err, apierror.Unauthenticated)
				}
			}
		}
	}
}
