package promises

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	combinedDuration = flag.Duration("combined", 0, "how long the combined test injects faults; it needs FUSE, and root to fill disks")
	restoreCount     = flag.Int("restores", 1, "how many times the combined test loses its cluster, and restores it")
)

const retention = 90 * time.Second

// combinedLayouts are selected by the seed. Each has three zones, repair and small disks.
var combinedLayouts = [][]string{
	{"--indexers", "3", "--spare-log-servers", "2", "--spare-sequencers", "1", "--spare-indexers", "1"},
	{"--indexers", "6", "--log-servers", "6"},
	{"--indexers", "3", "--resolvers", "3", "--spare-resolvers", "1", "--spare-log-servers", "1", "--spare-indexers", "3"},
}

// combinedRun is a run whose cluster trims, collects, redacts and repairs.
type combinedRun struct {
	*run
	archive    *faultyArchive
	archiveURL string
	proxies    []*testcluster.Proxy
	network    *testcluster.Network
	// secrets maps the versions of secretPath to their content.
	secrets sync.Map
	// auditedPosition is the last whose content auditHistory has read.
	auditedPosition uint64
}

// Each fault runs beside one or two other operations or failures. Every cluster but the last is lost under load, and restored.
func TestPromisesHoldInCombination(t *testing.T) {
	if *combinedDuration == 0 {
		t.Skip("it takes minutes; set -combined")
	}
	testcluster.FindProgram(t, "fusermount3")
	t.Setenv("CUTLOG_CHECKPOINT_INTERVAL", "4s")
	t.Setenv("CUTLOG_RESTORE_POINT_INTERVAL", "30s")
	r := &combinedRun{archive: startFaultyArchive(t)}
	r.archiveURL = r.archive.newURL()
	r.run = startRun(t, r.listArguments(0)...)
	r.interposeNetwork(0)
	r.proxies = []*testcluster.Proxy{r.cluster.StartProxy(""), r.cluster.StartProxy("")}
	r.cluster.Run("retention", "set", retention.String())
	r.recorder.removals.retention = retention
	r.startClients(nil)
	for index := 0; ; index++ {
		r.injectFaults(*combinedDuration / time.Duration(*restoreCount+1))
		if index == *restoreCount {
			r.verifyPurge()
			r.verifyAfterRebuild()
			return
		}
		r = r.loseAndRestore(index + 1)
	}
}

func (r *combinedRun) listArguments(clusterIndex int) []string {
	layout := combinedLayouts[(int(*seed)+clusterIndex)%len(combinedLayouts)]
	return slices.Concat(repairArguments, layout, []string{"--disk-limit", "96MiB", "--archive", r.archiveURL})
}

// interposeNetwork allows partitions in one cluster of four.
func (r *combinedRun) interposeNetwork(clusterIndex int) {
	if (int(*seed)+clusterIndex)%4 == 3 {
		r.network = r.cluster.InterposeNetwork()
	}
}

// startClients starts the workload on a cluster that has the given history.
func (r *combinedRun) startClients(history []historyLine) {
	r.t.Cleanup(r.saveLogs)
	historyID := r.cluster.Dial().GetHistoryID()
	for index := range r.gateways {
		r.gateways[index].historyID = historyID
	}
	r.startFollower(history)
	for _, proxy := range r.proxies {
		driver := r.gateways[0]
		driver.client, driver.server = &http.Client{Transport: proxy.NewTransport()}, "http://localhost"
		r.gateways = append(r.gateways, driver)
		retryUnknown(r.run, func() (response, error) { return driver.runQuery(query{Kind: "head"}) })
	}
	r.proxyServers = []string{r.proxies[0].Server, r.proxies[1].Server}
	proxied := r.recordDriver("go", r.dialGo(r.ctx, client.Config{DisableCache: true}, time.Second))
	r.proxyServers = nil
	direct := r.recordDriver("go", r.dialGo(r.ctx, client.Config{DisableCache: true}, 3*time.Second))
	httpSearcher, goSearcher, proxyReader := r.newGenerator(), r.newGenerator(), r.newGenerator()
	r.agents = append(r.agents, "bulk", "flood", "proxy-go", "mount-direct", "mount-proxy", "filler", "secret")
	r.startWorkload(
		func() { httpSearcher.readOnce(r.recordHTTP(httpSearcher.selectGateway()), "search") },
		func() { goSearcher.readOnce(direct, "search") },
		func() { proxyReader.readOnce(proxied, "file", "archive", "search", "history") },
		r.newGenerator().newImplicitWriter("proxy-go", proxied),
		r.newGenerator().newMountReader(r.newMountDriver("read-only-mount", nil, "--read-only")),
		r.newGenerator().newMountWriter("mount-direct", r.newMountDriver("direct-mount", nil)),
		r.newGenerator().newMountWriter("mount-proxy", r.newMountDriver("proxy-mount", r.proxies[0].GetEnvironment())),
		r.newGenerator().newRandomFileWriter("filler", 256<<10, direct, nil),
		r.newGenerator().newRandomFileWriter(secretPath, 1<<10, direct, &r.secrets),
	)
}

// saveLogs keeps the logs of a failed run, with the flag -artifacts.
func (r *combinedRun) saveLogs() {
	if !r.t.Failed() {
		return
	}
	directory := filepath.Join(r.t.ArtifactDir(), filepath.Base(r.cluster.Directory))
	require.NoError(r.t, os.MkdirAll(directory, 0o700))
	paths, _ := filepath.Glob(filepath.Join(r.cluster.Directory, "*.log"))
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(r.t, errors.Join(err, os.WriteFile(filepath.Join(directory, filepath.Base(path)), log, 0o600)))
	}
}

const secretPath = "secret"

func generateRandomBytes(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content) // never fails
	return content
}

// newRandomFileWriter replaces the file that has its agent's name with incompressible bytes. versions, unless nil, gets each.
func (g *generator) newRandomFileWriter(agent string, size int, driver recordedDriver, versions *sync.Map) func() {
	var opened session
	return func() {
		if g.sleepUpTo(8 * saveInterval); opened.NextSequence == 0 {
			opened, _ = driver.openAgent(agent) // NextSequence stays 0 after an error
			return
		}
		proposed, content := g.run.recorder.newProposal(agent), generateRandomBytes(size)
		proposed.addOperation(operation{Kind: "put", BaseVersion: g.run.getVersionHint(agent)}, agent, content)
		received, err := opened.save(opened.NextSequence, proposed, "outcome")
		if opened.NextSequence, proposed.contents = opened.NextSequence+1, nil; err != nil {
			opened.NextSequence = 0
		} else if versions != nil {
			versions.Store(received.Position, content)
		}
		if received.Status == "applied" { // the followers that update the hints may lag
			g.run.versionHints.Store(agent, received.Position)
		}
	}
}

// injectFaults begins faults until duration has passed, and audits the history after each.
func (r *combinedRun) injectFaults(duration time.Duration) {
	g, deadline := r.newGenerator(), time.Now().Add(duration)
	r.waitForSaves()
	for len(r.recorder.removals.keptPositions) == 0 {
		r.keepPosition(r.gateways[0], r.recorder.getPosition())
	}
	for {
		for _, injected := range r.listCombinedFaults(g) {
			if time.Now().After(deadline) {
				return
			}
			r.waitForFullMembership()
			operations := r.listOperations(r.newGenerator())
			var running sync.WaitGroup
			r.t.Cleanup(running.Wait)
			r.recorder.runLocked(func() { r.recorder.counts["fault "+injected.name]++ })
			for _, concurrent := range operations[:min(len(operations), 1+g.IntN(2))] {
				// Repair begins after replaceAfter, so either may come first.
				delay := time.Duration(g.Int64N(int64(2 * replaceAfter)))
				injected.name += fmt.Sprintf("; %s after %.1fs", concurrent.name, delay.Seconds())
				r.recorder.runLocked(func() { r.recorder.counts["operation "+concurrent.name]++ })
				running.Go(func() { time.Sleep(delay); concurrent.inject() })
			}
			r.injectFault(injected)
			running.Wait()
			r.waitUntilNodesRejoin()
			r.auditHistory(g, 10)
			if g.isOneIn(3) {
				r.keepPosition(r.gateways[0], r.recorder.getPosition())
			}
			if r.t.Failed() {
				r.verifyRun()
				r.t.FailNow()
			}
		}
	}
}

func (r *combinedRun) waitUntilNodesRejoin() {
	r.cluster.WaitForStatus(func(status *cluster.Status) error {
		if len(status.ReplacedNodes) > 0 || !status.HasLeader() {
			return fmt.Errorf("%q have not rejoined; problems are %q", status.ReplacedNodes, status.Problems)
		}
		return nil
	})
}

// keepPosition makes one attempt to give position a permanent tag.
func (r *combinedRun) keepPosition(gateway httpDriver, position uint64) {
	r.recorder.runLocked(func() { r.recorder.removals.taggedPositions[position] = true })
	body := fmt.Appendf(nil, `{"position":%d}`, position)
	err := gateway.callJSON(http.MethodPut, fmt.Sprint("/v1/tags/kept-", position), nil, body, &struct{}{})
	r.recorder.runLocked(func() {
		if r.recorder.countResponse("http permanent tag", err); err == nil {
			r.recorder.removals.keptPositions = append(r.recorder.removals.keptPositions, position)
		}
	})
}

// auditHistory requires a definite response for each tagged tree, and for one in sampleInterval of the puts since the last audit.
// The workers accept `unavailable`, which would hide lost data.
func (r *combinedRun) auditHistory(g *generator, sampleInterval int) {
	startTime, lines, removals := time.Now(), r.waitForFollower(), &r.recorder.removals
	queries := []query{{Kind: "archive"}, {Kind: "history", From: max(uint64(len(lines)), 200) - 199, At: new(uint64(len(lines)))}}
	for _, position := range removals.keptPositions {
		queries = append(queries, query{Kind: "archive", At: &position})
	}
	for _, line := range lines[r.auditedPosition:] {
		for _, file := range line.Files {
			if file.Kind == "put" && g.isOneIn(sampleInterval) && (line.Agent != "flood" || g.isOneIn(20)) {
				queries = append(queries, query{Kind: "put", At: &line.Position, Path: []byte(file.getPath())})
			}
		}
	}
	r.auditedPosition = uint64(len(lines))
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.Timeout)
	defer cancel()
	uncached := r.dialGo(ctx, client.Config{DisableCache: true}, 20*time.Second)
	defer uncached.client.Close()
	var readers sync.WaitGroup
	for part := range slices.Chunk(queries, len(queries)/16+1) {
		readers.Go(func() {
			for _, q := range part {
				for {
					if _, err := r.recordDriver("audit", uncached).runQuery(q); getCode(err) != codeUnknown {
						break
					} else if ctx.Err() != nil {
						r.t.Errorf("%s stays unreadable: %v", q, err)
						return
					}
				}
			}
		})
	}
	readers.Wait()
	r.t.Logf("%s audit of %d reads took %s", time.Now().Format("15:04:05.000"), len(queries), time.Since(startTime).Round(time.Second))
}

// verifyAfterRebuild reads all that is retained from empty indexers and resolvers, and checks the record.
func (r *combinedRun) verifyAfterRebuild() {
	r.stopWorkers()
	r.waitForFullMembership()
	r.readFinalHistory()
	r.rebuildIndexers()
	r.auditedPosition = retryUnknown(r.run, func() (uint64, error) {
		var retained struct {
			OldestPosition uint64 `json:"oldest_position"`
		}
		err := r.gateways[0].callJSON(http.MethodGet, "/v1/retention", nil, nil, &retained)
		return max(retained.OldestPosition, 1) - 1, err
	})
	r.auditHistory(r.newGenerator(), 1)
	r.verifyRun()
	r.follower.stop()
	for _, call := range []string{"mount archive ok", "mount save ok", "http search ok", "go search ok", "audit put ok"} {
		require.NotZero(r.t, r.recorder.getCount(call), call)
	}
}

// loseAndRestore kills the cluster, and restores it at the address of its first gateway while its clients, proxies and mounts still run.
// It then verifies the old cluster on its own disks, and returns a run of the new one.
func (r *combinedRun) loseAndRestore(clusterIndex int) *combinedRun {
	g := r.newGenerator()
	r.waitForFullMembership()
	minPosition := r.readCommandPosition("backup")
	g.sleepUpTo(8 * time.Second)
	r.newClients.Lock()
	r.recorder.runLocked(func() { r.recorder.isReplaced = true })
	r.cluster.KillAll()

	next := &combinedRun{archive: r.archive, archiveURL: r.archive.newURL(), proxies: r.proxies}
	// The short timeout makes it a restore by reference.
	copyTimeout := selectElement(g, "1ms", "1m")
	address := strings.TrimPrefix(r.cluster.Servers[0], "http://")
	arguments := append(next.listArguments(clusterIndex), "--listen", address, "--restore-copy-timeout="+copyTimeout)
	namesPoint := g.isOneIn(2)
	if namesPoint {
		var listed struct {
			Points []head `json:"restore_points"`
		}
		require.NoError(r.t, json.Unmarshal([]byte(r.cluster.Run("backup", "--list", "--json", "--archive", r.archiveURL)), &listed))
		minPosition = selectElement(g, slices.DeleteFunc(listed.Points, func(point head) bool { return point.Position == 0 })...).Position
		arguments = append(arguments, fmt.Sprint("--restore-position=", minPosition))
	}
	next.run = newRun(r.t, testcluster.Restore(r.t, r.archiveURL, arguments...))
	next.generatorCount = r.generatorCount + 1000
	restoredPosition := next.readCommandPosition("head")
	r.t.Logf("restored position %d of %d, with a copy timeout of %s", restoredPosition, r.recorder.getPosition(), copyTimeout)
	require.GreaterOrEqual(r.t, restoredPosition, minPosition)
	mismatchCount := r.recorder.getCount("http save history_mismatch")
	time.Sleep(10 * time.Second)
	require.Greater(r.t, r.recorder.getCount("http save history_mismatch"), mismatchCount, "no old client has reached the new cluster")
	require.Equal(r.t, restoredPosition, next.readCommandPosition("head"), "an old client has saved in the new cluster")
	next.cluster.KillAll()

	r.cluster.Resume()
	r.waitForSaves()
	r.verifyAfterRebuild()
	r.cluster.KillAll()

	next.cluster.Resume()
	next.interposeNetwork(clusterIndex)
	lines, _ := r.follower.getLines()
	next.recorder.inheritHistory(r.recorder, lines[:restoredPosition])
	if namesPoint {
		next.recorder.removals.rewindTo(restoredPosition, next.cluster.Run("tag"))
		next.repeatCommand("agent", "resume", "*")
	}
	for _, line := range lines[:restoredPosition] {
		next.updateVersionHints(line)
	}
	next.auditedPosition = restoredPosition - min(restoredPosition, 5000)
	next.startClients(lines[:restoredPosition])
	return next
}

// inheritHistory prepares the record of a cluster that was restored with the given history.
func (r *recorder) inheritHistory(source *recorder, history []historyLine) {
	r.proposals, r.removals, r.restoredPosition = maps.Clone(source.proposals), source.removals, uint64(len(history))
	for _, line := range history {
		r.getKnowledge(line.Agent)
		r.learnReceipt(line.Agent, line.receipt)
	}
	r.counts["fault restore"]++
}

// rewindTo keeps what applies to an earlier restore point, whose tags are in tagListing. Only a redaction must have reached that point.
func (r *removalRecord) rewindTo(position uint64, tagListing string) {
	r.keptPositions = slices.DeleteFunc(r.keptPositions, func(kept uint64) bool {
		return !slices.Contains(strings.Fields(tagListing), fmt.Sprint("kept-", kept))
	})
	r.commands = slices.DeleteFunc(r.commands, func(command *removal) bool { return max(command.before, command.from) > position })
	for _, command := range r.commands {
		if command.to = min(command.to, position); command.path == "" {
			command.completionTime = time.Time{}
		}
	}
}

// listOperations returns, in random order, what may run in another goroutine beside a fault.
func (r *combinedRun) listOperations(g *generator) []fault {
	// Each gets a generator of its own, because two may run at once.
	bind := func(operation func(*generator)) func() {
		own := r.newGenerator()
		return func() { operation(own) }
	}
	operations := []fault{
		{"gc", bind(func(g *generator) { r.collectHistory(g) })},
		{"gc --now", bind(func(g *generator) { r.collectHistory(g, "--now") })},
		{"redact", bind(r.redactVersions)},
		{"redact", bind(r.redactVersions)},
		{"backup", func() { r.repeatCommand("backup", "--verify") }},
		{"suspend", bind(func(g *generator) { g.suspendAgents(3 * time.Second) })},
		{"overload", bind(r.overloadCluster)},
		{"archive outage", bind(r.archive.interrupt)},
		{"archive outage", bind(r.archive.interrupt)},
	}
	g.Shuffle(len(operations), func(left, right int) { operations[left], operations[right] = operations[right], operations[left] })
	return slices.CompactFunc(operations, func(left, right fault) bool { return left.name == right.name })
}

// runRemoval records a command, and reports whether it has purged every node.
func (r *combinedRun) runRemoval(command *removal, arguments ...string) bool {
	command.startTime = time.Now()
	r.recorder.runLocked(func() { r.recorder.removals.commands = append(r.recorder.removals.commands, command) })
	// A redaction finds no content if a concurrent collection has expired its whole range.
	isCollected := func(code string) (isCovered bool) {
		r.recorder.runLocked(func() {
			isCovered = slices.ContainsFunc(r.recorder.removals.commands, func(other *removal) bool { return other.before > command.to })
		})
		return isCovered && command.path != "" && code == "not_found"
	}
	// A fault may keep any node down. The result still names each that has not purged.
	var names []string
	for _, node := range r.cluster.Nodes {
		names = append(names, node.Name)
	}
	output, isSuccessful := r.repeatCommandUnless(isCollected, append(arguments, "--force", "--assume-stopped", strings.Join(names, ","))...)
	isComplete := isSuccessful && !bytes.Contains(output, []byte(`"down_nodes"`)) && !bytes.Contains(output, []byte(`"removed_nodes"`))
	r.t.Logf("%q took %s, isComplete=%t", arguments, time.Since(command.startTime).Round(time.Second), isComplete)
	if isComplete {
		r.recorder.runLocked(func() { command.completionTime = time.Now() })
	}
	return isComplete
}

// collectHistory never passes the follower, which is the source of the model's order.
func (r *combinedRun) collectHistory(g *generator, flags ...string) {
	lines, _ := r.follower.getLines()
	before := uint64(len(lines) - g.IntN(min(len(lines), selectElement(g, 1, 1000, 10_000))))
	// A tag that races with the command must either be refused or keep its tree.
	var tagging sync.WaitGroup
	defer tagging.Wait()
	tagging.Go(func() {
		g.sleepUpTo(200 * time.Millisecond)
		r.keepPosition(g.selectGateway(), before-g.Uint64N(min(before, 100)))
	})
	r.runRemoval(&removal{before: before}, append([]string{"gc", "--before", fmt.Sprint(before)}, flags...)...)
}

// redactVersions redacts recent versions of one path, and reads them.
func (r *combinedRun) redactVersions(g *generator) {
	path := selectElement(g, secretPath, secretPath, "large/large-go", "large/large-http", "d0/a/a", "d0/a", "own/http-1/0")
	lines, _ := r.follower.getLines()
	// The range ends before an applied put, so it cannot have the current version.
	var puts []uint64
	for index := len(lines) - 1; index >= 0 && len(puts) < 8; index-- {
		if slices.ContainsFunc(lines[index].Files, func(file operation) bool { return file.Kind == "put" && file.getPath() == path }) &&
			(len(puts) > 0 || lines[index].Status == "applied") {
			puts = append(puts, lines[index].Position)
		}
	}
	if len(puts) < 2 {
		return
	}
	r.redactRange(path, puts[len(puts)-1], puts[1])
	for _, position := range puts {
		_, _ = r.recordHTTP(g.selectGateway()).runQuery(query{Kind: "put", At: &position, Path: []byte(path)}) // recorded
	}
}

// redactRange searches the disks and the archive for the last redacted version of secretPath, if the command has purged every node.
func (r *combinedRun) redactRange(path string, from, to uint64) {
	command := &removal{path: path, from: from, to: to}
	if !r.runRemoval(command, "redact", path, "--from", fmt.Sprint(from), "--to", fmt.Sprint(to)) || path != secretPath {
		return
	}
	if secret, isKnown := r.secrets.Load(to); isKnown {
		holders := r.findCopies(secret.([]byte)[:32])
		r.recordDriver("admin", nil).recordCheck("search of disks", nil, 0, func(*model) error {
			if len(holders) > 0 {
				return fmt.Errorf("version %d of %s is in %q after its redaction", to, path, holders)
			}
			return nil
		})
	}
}

// verifyPurge redacts the version of secretPath before the current one, which the search must find first.
func (r *combinedRun) verifyPurge() {
	var versions []uint64
	testcluster.WaitUntil(r.t, func() error {
		versions = nil
		for _, line := range slices.Backward(r.waitForFollower()) {
			if _, isKnown := r.secrets.Load(line.Position); isKnown && line.Status == "applied" {
				if versions = append(versions, line.Position); len(versions) == 2 {
					return nil
				}
			}
		}
		return fmt.Errorf("the applied versions of %s are %v, expected 2", secretPath, versions)
	})
	secret, _ := r.secrets.Load(versions[1])
	require.NotEmpty(r.t, r.findCopies(secret.([]byte)[:32]))
	r.redactRange(secretPath, 1, versions[1])
}

// findCopies returns the nodes' files and the archive's objects that have the bytes.
func (r *combinedRun) findCopies(secret []byte) (holders []string) {
	_ = filepath.WalkDir(r.cluster.Directory, func(path string, file fs.DirEntry, err error) error { // files are deleted meanwhile
		if name := filepath.Base(path); filepath.Dir(path) == r.cluster.Directory && (name == "cache" || strings.HasSuffix(name, "-mount")) {
			return fs.SkipDir
		} else if err == nil && file.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, secret) {
				holders = append(holders, path)
			}
		}
		return nil
	})
	return append(holders, r.archive.findObjects(r.archiveURL, secret)...)
}

// overloadCluster sends more saves at once than an agent's window holds, beside many HTTP reads.
func (r *combinedRun) overloadCluster(g *generator) {
	const saveCount, readCount = 12_000, 1000
	driver := r.recordDriver("go", r.dialGo(r.ctx, client.Config{}, 10*time.Second))
	opened, err := driver.openAgent("flood")
	var requests sync.WaitGroup
	for index := 0; index < saveCount && err == nil; index++ {
		proposed := r.recorder.newProposal("flood")
		proposed.addOperation(operation{Kind: "put"}, fmt.Sprint("flood/", g.IntN(50)), g.generateText(100))
		requests.Go(func() { _, _ = opened.save(0, proposed, "outcome") }) // recorded
	}
	for range readCount {
		gateway, q := r.recordHTTP(g.selectGateway()), g.generateQuery("file", "tree", "archive", "search")
		requests.Go(func() { _, _ = gateway.runQuery(q) }) // recorded
	}
	requests.Wait()
}
