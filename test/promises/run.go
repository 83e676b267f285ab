package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	seed          = flag.Uint64("seed", 1, "seed of the workload and of the faults")
	roundCount    = flag.Int("rounds", 0, "how many times to inject every kind of fault; 0 injects a few")
	faultPattern  = flag.String("faults", "", "inject only the faults whose names match this regular expression")
	faultDuration = flag.Duration("duration", 0, "begin no further fault on a cluster after this time; 0 is no limit")
	fillerRate    = flag.Int("filler-rate", 0,
		"further saves a second in the read tier's test, so that slots are copied and resolvers take snapshots")
	maxOutage  = flag.Duration("outage", time.Second, "the longest time that a fault lasts")
	testsLarge = flag.Bool("large", false,
		"also run the long tests: the size limits, which need about 6 GiB of memory, large changes under faults, and killed syncs")
)

const maxReportedViolations = 15

// run is one cluster with its clients and their record.
type run struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	recorder *recorder
	// gateways wait long enough for any response.
	gateways []httpDriver
	// proxyServers, if set, replace the gateways for the Go and Python clients and the command line.
	proxyServers []string
	agents       []string
	// versionHints maps a path to a recent version, so that most changes apply.
	versionHints   sync.Map
	generatorCount uint64
	// follower is set if the cluster may remove history, and then keeps all of it.
	follower *historyFollower
	// newClients is locked while a client without a history ID could reach another cluster.
	newClients sync.RWMutex

	// ctx ends the workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

func startRun(t *testing.T, arguments ...string) *run {
	return newRun(t, testcluster.Start(t, arguments...))
}

func newRun(t *testing.T, started *testcluster.Cluster) *run {
	r := &run{t: t, cluster: started, recorder: newRecorder()}
	r.ctx, r.cancel = context.WithCancel(t.Context())
	t.Cleanup(r.stopWorkers)
	httpClient := r.newHTTPClient()
	for _, server := range r.cluster.Servers {
		r.gateways = append(r.gateways, httpDriver{t.Context(), httpClient, server, r.cluster.Token, time.Minute, testcluster.Timeout, ""})
	}
	return r
}

func (r *run) newGenerator() *generator {
	r.generatorCount++
	return r.newGeneratorForStream(r.generatorCount)
}

func (r *run) newGeneratorForStream(stream uint64) *generator {
	return &generator{rand.New(rand.NewPCG(*seed+uint64(len(r.t.Name()))<<32, stream)), r, map[string]uint64{}, ""}
}

func (g *generator) selectGateway() httpDriver {
	gateway := selectElement(g, g.run.gateways...)
	gateway.ctx, gateway.serverTimeout = g.run.ctx, selectElement(g, time.Millisecond, 400*time.Millisecond, 3*time.Second)
	if gateway.clientTimeout = gateway.serverTimeout + time.Second; g.isOneIn(20) {
		gateway.clientTimeout = time.Duration(g.IntN(10_000)) * time.Microsecond
	}
	return gateway
}

func (r *run) recordDriver(name string, recorded driver) recordedDriver {
	return recordedDriver{name, recorded, r.recorder}
}

func (r *run) recordHTTP(gateway httpDriver) recordedDriver { return r.recordDriver("http", gateway) }

// dialGo is for readers with DisableCache, because the clients of a process
// share a cache, which would respond with what the writers put there.
func (r *run) dialGo(ctx context.Context, config client.Config, timeout time.Duration) goDriver {
	config.Servers, config.Token, config.CAFile = r.cluster.Servers, r.cluster.Token, r.cluster.CAFile
	if r.proxyServers != nil {
		config.Servers, config.Token, config.CAFile = r.proxyServers, "", ""
	}
	connected, err := client.Dial(testcluster.NewContext(r.t), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connected.Close() })
	return goDriver{ctx, connected, timeout}
}

// getClientEnvironment returns the environment of a child process that is a client.
func (r *run) getClientEnvironment() []string {
	environment := append(os.Environ(), r.cluster.GetEnvironment()...)
	if r.proxyServers != nil {
		environment = append(environment, "CUTLOG_SERVER="+strings.Join(r.proxyServers, ","), "CUTLOG_TOKEN=")
	}
	return environment
}

func (r *run) getVersionHint(path string) uint64 {
	stored, _ := r.versionHints.Load(path)
	version, _ := stored.(uint64)
	return version
}

func (r *run) updateVersionHints(line historyLine) {
	for _, file := range line.Files {
		if line.Status == "applied" && file.Kind != "assert" && line.Position > r.getVersionHint(file.getPath()) {
			r.versionHints.Store(file.getPath(), map[string]uint64{"put": line.Position}[file.Kind])
		}
	}
}

func (r *run) stopWorkers() {
	r.cancel()
	r.workers.Wait()
}

// startWorkload starts every kind of client, and a worker for each of steps. The agents named shared-* have several rival writers.
func (r *run) startWorkload(steps ...func()) {
	addWorker := func(agent string, build func(g *generator, agent string) func()) {
		if agent != "" {
			r.agents = append(r.agents, agent)
		}
		steps = append(steps, build(r.newGenerator(), agent))
	}
	direct := r.dialGo(r.ctx, client.Config{DisableCache: true}, time.Second)
	tunneled := r.dialGo(r.ctx, client.Config{DisableCache: true, Tunnel: true}, time.Second)
	cached := r.dialGo(r.ctx, client.Config{}, 3*time.Second)
	goDrivers := []recordedDriver{r.recordDriver("go", direct), r.recordDriver("go", tunneled)}
	cli := r.newCLIDriver(2 * time.Second)
	allKinds := []string{"head", "head", "file", "file", "file", "tree", "diff", "history", "archive"}

	for _, agent := range []string{"http-1", "http-2", "http-3", "http-4", "http-5", "shared-1", "shared-1", "shared-2", "shared-3"} {
		addWorker(agent, func(g *generator, agent string) func() { return g.newHTTPWriter(agent).runRound })
	}
	addWorker("takeover", func(g *generator, agent string) func() { return g.newHTTPWriter(agent, goDrivers...).runRound })
	for index, driver := range goDrivers {
		for _, agent := range []string{fmt.Sprint("go-", index), "shared-2"} {
			addWorker(agent, func(g *generator, agent string) func() { return g.newGoWriter(agent, driver).runRound })
		}
		for _, agent := range []string{fmt.Sprint("implicit-", index), "shared-3"} {
			addWorker(agent, func(g *generator, agent string) func() { return g.newImplicitWriter(agent, driver) })
		}
		addWorker("", func(g *generator, _ string) func() { return func() { g.readOnce(driver, allKinds...) } })
	}
	for range 3 {
		addWorker("", func(g *generator, _ string) func() {
			return func() { g.readOnce(r.recordHTTP(g.selectGateway()), allKinds...) }
		})
	}
	addWorker("large-http", func(g *generator, agent string) func() {
		return g.newLargeFileWriter(agent, func() recordedDriver { return r.recordHTTP(g.selectGateway()) })
	})
	addWorker("large-go", func(g *generator, agent string) func() {
		return g.newLargeFileWriter(agent, func() recordedDriver { return r.recordDriver("go", cached) })
	})
	addWorker("cli", func(g *generator, agent string) func() {
		return func() {
			if r.newClients.TryRLock() {
				g.saveThroughCLI(agent, cli)
				g.readOnce(r.recordDriver("cli", cli), "head", "tree", "diff", "history")
				r.newClients.RUnlock()
			}
			g.sleepUpTo(10 * saveInterval)
		}
	})
	if python, err := exec.LookPath("python3"); err == nil {
		addWorker("python", func(g *generator, agent string) func() {
			driver := r.recordDriver("python", r.startPython(python, time.Second))
			save := g.newImplicitWriter(agent, driver)
			return func() { save(); g.readOnce(driver, "head", "file", "tree", "diff", "history") }
		})
	}
	addWorker("", func(g *generator, _ string) func() { return g.newTagWriter() })
	for _, filter := range []query{{}, {Prefix: []byte("d1/a")}, {Agent: "shared-1"}} {
		addWorker("", func(g *generator, _ string) func() {
			return r.newFollower("http", filter, func() followFunction { return g.selectGateway().followHistory })
		})
		steps = append(steps, r.newFollower("go", filter, func() followFunction { return cached.followHistory }))
	}
	// These have generators of their own, so that a seed selects the same faults with and without them.
	for index, build := range []func(*generator) func(){
		func(g *generator) func() { return g.newConditionalWriter("conditional-1").runRound },
		func(g *generator) func() { return g.newConditionalWriter("conditional-2").runRound },
		func(g *generator) func() { return g.newConditionalWriter("conditional-2").runRound },
		func(g *generator) func() { return g.sendStaleOpen },
		func(g *generator) func() {
			return g.newSmallFileWriter("small-http", goDrivers[0], func() recordedDriver { return r.recordHTTP(g.selectGateway()) })
		},
		func(g *generator) func() {
			return g.newSmallFileWriter("small-go", goDrivers[1], func() recordedDriver { return goDrivers[0] })
		},
	} {
		steps = append(steps, build(r.newGeneratorForStream(^uint64(index))))
	}
	r.agents = append(r.agents, "conditional-1", "conditional-2", "small-http", "small-go")
	for _, step := range steps {
		r.workers.Go(func() {
			for r.ctx.Err() == nil {
				step()
			}
		})
	}
}

// waitForSaves waits until changes are acknowledged and published.
func (r *run) waitForSaves() { testcluster.WaitUntil(r.t, r.newProgressCheck()) }

// newProgressCheck returns a check that succeeds once further changes are acknowledged and published.
func (r *run) newProgressCheck() func() error {
	const changeCount = 100
	position, saveCount := r.recorder.getPosition()+changeCount, r.recorder.getCount("http save ok")+changeCount
	return func() error {
		if r.recorder.getPosition() < position || r.recorder.getCount("http save ok") < saveCount {
			return fmt.Errorf("saves did not reach position %d", position)
		}
		return nil
	}
}

// retryUnknown repeats call until its response is definite, and requires success.
func retryUnknown[T any](r *run, call func() (T, error)) (result T) {
	r.t.Helper()
	var err error
	testcluster.WaitUntil(r.t, func() error {
		if result, err = call(); getCode(err) == codeUnknown {
			return err
		}
		return nil
	})
	require.NoError(r.t, err)
	return result
}

// readFinalHistory fences every agent, and waits until all its changes are published.
func (r *run) readFinalHistory() []historyLine {
	gateway := r.recordHTTP(r.gateways[0])
	for _, agent := range r.agents {
		if last := retryUnknown(r, func() (session, error) { return gateway.openAgent(agent) }).NextSequence - 1; last > 0 {
			retryUnknown(r, func() (received receipt, err error) {
				if received, err = gateway.getReceipt(agent, last); received.Status == "durable" {
					err = fmt.Errorf("%s/%d is not published", agent, last)
				} else if getCode(err) == "sequence_expired" {
					err = nil
				}
				return received, err
			})
		}
	}
	if r.follower != nil {
		return r.waitForFollower()
	}
	return retryUnknown(r, func() (response, error) { return r.gateways[0].runQuery(query{Kind: "history"}) }).Changes
}

// verifyRun reads back each version of the large files and the whole tree, and checks the record.
func (r *run) verifyRun() *model {
	r.stopWorkers()
	history := r.readFinalHistory()
	uncached := r.recordDriver("go", r.dialGo(r.t.Context(), client.Config{DisableCache: true}, testcluster.Timeout))
	for _, line := range history {
		if strings.HasPrefix(line.Agent, "large-") && r.follower == nil {
			for _, kind := range []string{"put", "file"} {
				retryUnknown(r, func() (response, error) {
					return uncached.runQuery(query{Kind: kind, At: &line.Position, Path: []byte(line.Files[0].getPath())})
				})
			}
		}
	}
	retryUnknown(r, func() (response, error) { return uncached.runQuery(query{Kind: "archive"}) })
	r.reportCrashes()
	m, violations := r.recorder.verifyRecord(history)
	counts := r.recorder.counts
	for _, line := range history {
		counts["history "+line.Status]++
		if len(line.Conflicts) > 0 {
			counts["history "+line.Conflicts[0].Reason]++
		}
	}
	var summary strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "%s=%d; ", name, counts[name])
	}
	r.t.Logf("counts: %s", &summary)
	if len(violations) > 0 {
		r.t.Fatalf("seed %d has %d violations:\n%s",
			*seed, len(violations), strings.Join(violations[:min(len(violations), maxReportedViolations)], "\n"))
	}
	return m
}
