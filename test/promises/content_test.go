package promises

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Concurrent saves share the pools of body buffers and of encoders.
func TestSmallFilesReadBackThroughEveryInterface(t *testing.T) {
	t.Parallel()
	r := startRun(t, "--gateways", "2")
	goClient := r.recordDriver("go", r.dialGo(t.Context(), client.Config{DisableCache: true}, testcluster.Timeout))
	drivers := []recordedDriver{r.recordHTTP(r.gateways[0]), r.recordHTTP(r.gateways[1]), goClient}
	if python, err := exec.LookPath("python3"); err == nil {
		drivers = append(drivers, r.recordDriver("python", r.startPython(python, testcluster.Timeout)))
	}
	proposals := make([][]*proposal, len(drivers))
	var group sync.WaitGroup
	for index, driver := range drivers {
		g, agent := r.newGenerator(), fmt.Sprint("small-", index)
		opened := r.openAgent(driver, agent)
		if index == 1 { // these saves are forwarded to the other gateway
			opened = r.joinEpoch(0, opened.Epoch)
		}
		group.Go(func() {
			for offset, size := range boundarySizes {
				proposed := g.generateSmallFiles(agent, size, 256+g.IntN(8<<10))
				_, err := opened.save(uint64(offset+1), proposed, "outcome")
				assert.NoError(t, err)
				proposals[index] = append(proposals[index], proposed)
			}
		})
	}
	group.Wait()
	for _, size := range boundarySizes {
		path, content := fmt.Sprint("cli/", size), r.newGenerator().generateCompressible(size)
		proposed := r.recorder.newProposal("cli")
		proposed.addOperation(operation{Kind: "put"}, path, content)
		save := r.recordDriver("cli", nil).wrapSession(session{save: r.newCLIDriver(testcluster.Timeout).saveOperation}).save
		_, err := save(0, proposed, "outcome")
		require.NoError(t, err)
		proposals[0] = append(proposals[0], proposed)
	}
	// The restart empties the gateways' caches.
	applyToNodes(r.cluster.ListNodes(cluster.Gateway), (*testcluster.Node).Kill, (*testcluster.Node).Start)
	r.cluster.WaitUntilHealthy()
	for _, saved := range proposals {
		for _, proposed := range saved {
			for _, put := range proposed.operations {
				for _, driver := range drivers {
					require.Len(t, retryUnknown(r, func() (response, error) {
						return driver.runQuery(query{Kind: "file", Path: []byte(put.getPath())})
					}).Entries, 1)
				}
			}
			require.Equal(t, string(proposed.contents[0]), r.cluster.Run("cat", proposed.operations[0].getPath()))
		}
	}
	retryUnknown(r, func() (response, error) { return drivers[0].runQuery(query{Kind: "archive"}) })
	r.verifyRun()
}

// damageLogFiles edits the log files of a running server in place, and returns how many it changed.
func damageLogFiles(t *testing.T, server *testcluster.Node) (damagedCount int) {
	const damageSpacing = 20_000
	paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		for offset := damageSpacing; offset < len(bytes.TrimRight(data, "\x00")); offset += damageSpacing {
			_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			require.NoError(t, err)
			damagedCount++
		}
		require.NoError(t, file.Close())
	}
	return damagedCount
}

// The server has cached the locations and descriptors of the copies that become damaged, and are then replaced.
func TestReadsAfterRepairOfRunningLogServer(t *testing.T) {
	t.Parallel()
	r := startRun(t, "--archive", "none")
	g, opened := r.newGenerator(), r.openAgent(r.recordHTTP(r.gateways[0]), "agent")
	for sequence := uint64(1); sequence <= 20; sequence++ {
		proposed := g.generateSmallFiles("agent", selectElement(g, boundarySizes...), 256+g.IntN(8<<10), g.IntN(200_000))
		retryUnknown(r, func() (receipt, error) { return opened.save(sequence, proposed, "outcome") })
	}
	servers := r.cluster.ListNodes(cluster.LogServer)
	damaged, peers := servers[0], servers[1:]
	// After the restart, the server finds these records through its index.
	applyToNodes(servers[:1], (*testcluster.Node).Stop, (*testcluster.Node).Start)
	r.cluster.WaitUntilHealthy()
	// Indexers without their slots have to read all content from the log servers.
	removeSlots := func(indexer *testcluster.Node) {
		require.NoError(t, os.RemoveAll(filepath.Join(indexer.DataDirectory, "slots")))
	}
	readTree := func(timeout time.Duration) error {
		indexers := r.cluster.ListNodes(cluster.Indexer)
		applyToNodes(indexers, (*testcluster.Node).Stop, removeSlots, (*testcluster.Node).Start)
		r.cluster.Run("ls")
		_, err := r.recordDriver("go", r.dialGo(t.Context(), client.Config{DisableCache: true}, timeout)).runQuery(query{Kind: "archive"})
		return err
	}
	applyToNodes(peers, (*testcluster.Node).Pause)
	require.NoError(t, readTree(testcluster.Timeout))
	// The second round damages the repaired copies.
	for range 2 {
		require.NotZero(t, damageLogFiles(t, damaged))
		timeout := 500 * time.Millisecond
		require.Equal(t, codeUnknown, getCode(readTree(timeout)), "the only reachable copies are damaged")
		testcluster.WaitUntil(t, func() error {
			applyToNodes(peers, (*testcluster.Node).Resume)
			r.cluster.WaitUntilHealthy()
			applyToNodes(peers, (*testcluster.Node).Pause)
			timeout += timeout / 2
			return readTree(timeout)
		})
	}
	applyToNodes(peers, (*testcluster.Node).Resume)
	r.verifyRun()
}

// Above a few thousand operations, the indexers resolve a change in parallel, encode it later, and do not cache its deletions.
func TestChangesWithManyOperations(t *testing.T) {
	t.Parallel()
	const fileCount = 9000
	r := startRun(t)
	g, gateway := r.newGenerator(), r.recordHTTP(r.gateways[0])
	goClient := r.recordDriver("go", r.dialGo(t.Context(), client.Config{DisableCache: true}, testcluster.Timeout))
	sessions := map[string]*session{"http": new(r.openAgent(gateway, "http")), "go": new(r.openAgent(goClient, "go"))}
	formatPath := func(index int) string { return fmt.Sprintf("bulk/%d/%d", index%97, index) }
	versions := make([]uint64, fileCount)
	// saveFiles applies kind to every step-th file from first on, with current bases, and lets edit alter the result.
	saveFiles := func(agent, kind string, first, step int, expectedStatus string, edit func(*proposal)) {
		proposed, opened := r.recorder.newProposal(agent), sessions[agent]
		for index := first; index < fileCount; index += step {
			added := operation{Kind: kind, BaseVersion: versions[index]}
			if kind == "put" {
				added.Mode = selectElement(g, "", "", "file", "executable")
			}
			proposed.addOperation(added, formatPath(index), g.generateText(g.IntN(400)))
		}
		edit(proposed)
		received := retryUnknown(r, func() (receipt, error) { return opened.save(opened.NextSequence, proposed, "outcome") })
		require.Equal(t, expectedStatus, received.Status)
		opened.NextSequence++
		for index := first; index < fileCount && received.Status == "applied"; index += step {
			versions[index] = map[string]uint64{"put": received.Position}[kind]
		}
	}
	keep := func(*proposal) {}
	addConflicts := func(proposed *proposal) {
		for index := len(proposed.operations) - 1; index >= 0; index -= 401 {
			proposed.operations[index].BaseVersion += 100
		}
		proposed.addOperation(operation{Kind: "put"}, formatPath(0)+"/below", nil)
	}
	saveFiles("http", "put", 0, 1, "applied", keep)
	saveFiles("go", "put", 0, 1, "conflict", addConflicts)
	saveFiles("go", "delete", fileCount-1, 1, "applied", keep)
	saveFiles("go", "put", 0, 1, "applied", keep)
	// The last file's earlier deletion must not be named as the winner.
	saveFiles("http", "delete", 1, 1, "applied", keep)
	saveFiles("go", "put", fileCount-1, 1, "conflict", addConflicts)
	saveFiles("http", "put", 1, 2, "conflict", addConflicts)
	saveFiles("go", "put", 1, 2, "applied", keep)
	readEveryPosition := func(reader recordedDriver) {
		for position := uint64(1); position <= r.recorder.getPosition(); position++ {
			retryUnknown(r, func() (response, error) {
				return reader.runQuery(query{Kind: "diff", From: position - 1, At: &position})
			})
		}
	}
	readEveryPosition(gateway)
	applyToNodes(r.cluster.ListNodes(cluster.Indexer), (*testcluster.Node).Kill, (*testcluster.Node).Start)
	saveFiles("http", "put", 0, 1, "applied", keep)
	r.rebuildIndexers()
	readEveryPosition(goClient)
	r.verifyRun()
}
