package indexer_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	ctx      context.Context
	dialer   *transport.Dialer
	client   *client.Client
	agent    *client.Agent
	indexers []*testcluster.Node
	receipts []client.Receipt
}

func startFixture(t *testing.T, arguments ...string) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, arguments...), t: t, ctx: testcluster.NewContext(t)}
	f.dialer, f.client, f.indexers = f.Connect(""), f.Dial(), f.ListNodes(cluster.Indexer)
	f.agent = f.openAgent("agent")
	return f
}

func (f *fixture) openAgent(name string) *client.Agent {
	agent, err := f.client.OpenAgent(f.ctx, name)
	require.NoError(f.t, err)
	return agent
}

func (f *fixture) save(files ...client.Operation) client.Receipt {
	receipt, err := f.agent.Save(f.ctx, client.Change{Files: files})
	require.NoError(f.t, err)
	f.receipts = append(f.receipts, receipt)
	return receipt
}

func makeCreation(path string) client.Operation {
	return client.Put(path, []byte(path), client.BaseVersion(0))
}

func makeBulkCreations(count int) (creations []client.Operation) {
	for file := range count {
		creations = append(creations, makeCreation(fmt.Sprint("bulk/file", file)))
	}
	return creations
}

// generateText returns the same lines of digits at each call.
func generateText(minLength int) (text []byte) {
	for random := rand.New(rand.NewPCG(1, 1)); len(text) < minLength; {
		text = fmt.Appendln(text, random.Uint64())
	}
	return text
}

// waitForReceipts waits until an indexer gives every receipt that save returned.
func (f *fixture) waitForReceipts(indexer *testcluster.Node) {
	testcluster.WaitUntil(f.t, func() error {
		for _, expected := range f.receipts {
			query := protocol.ChangeQuery{Agent: expected.Agent, Sequence: expected.Sequence}
			published, err := transport.CallNode(f.ctx, f.dialer, indexer.GetID(), protocol.FindChange, &query)
			if err != nil {
				return err
			}
			isSame := published.Status == expected.Status && published.Position == expected.Position
			if !isSame || !slices.Equal(published.Conflicts, expected.Conflicts) {
				return fmt.Errorf("%s has %+v, expected %+v", indexer.Name, published.Receipt, expected)
			}
		}
		return nil
	})
}

// waitForFile waits until an indexer returns the file that makeCreation put at path, at its latest position.
func (f *fixture) waitForFile(indexer *testcluster.Node, path string) {
	request := protocol.ReadFiles{Files: []protocol.FileQuery{{Path: path}}, WithContent: true}
	request.At.Mode = protocol.AtLatest
	testcluster.WaitUntil(f.t, func() error {
		response, err := transport.CallNode(f.ctx, f.dialer, indexer.GetID(), protocol.ReadFilesCall, &request)
		if err == nil && (len(response.Files) != 1 || len(response.Files[0].Parts) != 1 || string(response.Files[0].Parts[0].Data) != path) {
			return fmt.Errorf("%s returns %+v for %s", indexer.Name, response, path)
		}
		return err
	})
}
