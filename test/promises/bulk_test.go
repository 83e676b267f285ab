package promises

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const bulkFileCount = 100_000

// bulkOperationCounts surround the counts above which a block is stored in parts, and a change is resolved in parallel.
var bulkOperationCounts = []int{bulkFileCount, 2000, 4095, 9000, 4096, 1500, 30_000, 4097, 2000, 9000, 3000, 5000}

// bulkTree is what the writers of large changes have been told. It is safe for concurrent use.
type bulkTree struct {
	mutex sync.Mutex
	// lastWrites also holds the positions of deletions, for which versions holds 0.
	versions, lastWrites [bulkFileCount]uint64
	receipts             []receipt
}

func formatBulkPath(index int) string { return fmt.Sprintf("bulk/%d/%d", index%97, index) }

// generateChange covers count files from first on. It may have a few wrong bases, or only wrong ones.
func (b *bulkTree) generateChange(g *generator, agent string, first, count int) *proposal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	proposed, wrongBaseSpacing := g.run.recorder.newProposal(agent), selectElement(g, 0, 0, 0, 0, 1, 401)
	for index := first; index < first+count; index++ {
		added := operation{Kind: selectElement(g, "put", "put", "put", "delete", "assert"), BaseVersion: b.versions[index]}
		if added.Kind == "put" {
			added.Mode = selectElement(g, "", "", "file", "executable")
		}
		if wrongBaseSpacing != 0 && index%wrongBaseSpacing == 0 {
			added.BaseVersion++
		}
		proposed.addOperation(added, formatBulkPath(index), g.generateText(selectElement(g, 0, 20, 20, 20, 600)))
	}
	return proposed
}

func (b *bulkTree) recordOutcome(received receipt, first int, operations []operation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.receipts = append(b.receipts, received)
	for offset, applied := range operations {
		if index := first + offset; received.Status == "applied" && applied.Kind != "assert" && received.Position > b.lastWrites[index] {
			b.lastWrites[index], b.versions[index] = received.Position, 0
			if applied.Kind == "put" {
				b.versions[index] = received.Position
			}
		}
	}
}

// runWriter retries each change until it has an outcome, and then reads one directory at its position.
func (b *bulkTree) runWriter(g *generator, agent string, opened session, reader recordedDriver) {
	for sequence := opened.NextSequence; g.run.ctx.Err() == nil; sequence++ {
		count := bulkOperationCounts[int(sequence-1)%len(bulkOperationCounts)]
		first := g.IntN(bulkFileCount - count + 1)
		proposed := b.generateChange(g, agent, first, count)
		var received receipt
		for received.Position == 0 && g.run.ctx.Err() == nil {
			received, _ = opened.save(sequence, proposed, "outcome") // recorded
			g.sleepUpTo(saveInterval)
		}
		if proposed.contents = nil; received.Position != 0 {
			b.recordOutcome(received, first, proposed.operations)
			_, _ = reader.runQuery(query{Kind: "tree", At: &received.Position, Prefix: fmt.Appendf(nil, "bulk/%d", g.IntN(97))})
		}
		g.sleepUpTo(4 * time.Second)
	}
}

// forceHistoryCopy wipes an indexer while the log servers are down, so that it cannot replay.
func (g *generator) forceHistoryCopy() {
	c := g.run.cluster
	c.WaitUntilHealthy()
	logServers, wiped := c.ListNodes(cluster.LogServer), g.selectNodes(cluster.Indexer, 1)
	position := g.run.recorder.getPosition()
	g.run.waitForHistory(position, c.ListNodes(cluster.Indexer)...)
	applyToNodes(logServers, (*testcluster.Node).Kill)
	applyToNodes(wiped, (*testcluster.Node).Kill, (*testcluster.Node).Wipe, (*testcluster.Node).Start)
	g.run.waitForHistory(position, wiped...)
	applyToNodes(logServers, (*testcluster.Node).Start)
}

// readFromEachIndexer reads every large change while the other indexer is down. The model checks both records.
func (r *run) readFromEachIndexer(receipts []receipt) {
	g, gateway := r.newGenerator(), r.recordHTTP(r.gateways[0])
	for _, killed := range r.cluster.ListNodes(cluster.Indexer) {
		r.cluster.WaitUntilHealthy()
		killed.Kill()
		queries := []query{{Kind: "head"}, {Kind: "tree"}, {Kind: "history", At: new(r.recorder.getPosition())}}
		for _, saved := range receipts {
			retryUnknown(r, func() (receipt, error) { return gateway.getReceipt(saved.Agent, saved.Sequence) })
			queries = append(queries, query{
				Kind: "diff", From: saved.Position - 1, At: &saved.Position, Prefix: fmt.Appendf(nil, "bulk/%d", g.IntN(97)),
			})
		}
		for _, q := range queries {
			retryUnknown(r, func() (response, error) { return gateway.runQuery(q) })
		}
		killed.Start()
	}
}

func TestLargeChangesUnderIndexerFaults(t *testing.T) {
	if !*testsLarge {
		t.Skip("needs -large")
	}
	r := startRun(t, "--gateways", "2")
	gateway := r.gateways[0]
	gateway.ctx = r.ctx
	drivers := []recordedDriver{r.recordHTTP(gateway), r.recordDriver("go", r.dialGo(r.ctx, client.Config{DisableCache: true}, time.Minute))}
	tree := &bulkTree{}
	for _, driver := range drivers {
		g, agent := r.newGenerator(), "bulk-"+driver.name
		opened := r.openAgent(driver, agent)
		r.workers.Go(func() { tree.runWriter(g, agent, opened, driver) })
	}
	for index := range 4 {
		agent := fmt.Sprint("http-", index)
		r.agents = append(r.agents, agent)
		writer := r.newGenerator().newHTTPWriter(agent)
		r.workers.Go(func() {
			for r.ctx.Err() == nil {
				writer.runRound()
			}
		})
	}
	r.waitForSaves()
	g := r.newGenerator()
	faults := []fault{{"copy a history", g.forceHistoryCopy}}
	for _, listed := range g.listFaults() {
		if strings.Contains(listed.name, string(cluster.Indexer)) || listed.name == "kill all nodes" {
			faults = append(faults, listed)
		}
	}
	// The last copy leaves one indexer with its peer's history for the final reads.
	for _, injected := range append(faults, faults[0]) {
		g.sleepUpTo(2 * time.Second)
		r.injectFault(injected)
	}
	r.stopWorkers()
	r.readFromEachIndexer(tree.receipts)
	countsBySize := map[string]int{}
	for _, line := range r.verifyRun().lines {
		if len(line.Files) >= 1000 {
			countsBySize[fmt.Sprint(len(line.Files), " ", line.Status)]++
		}
	}
	t.Logf("large changes: %v", countsBySize)
	require.NotEmpty(t, countsBySize)
}
