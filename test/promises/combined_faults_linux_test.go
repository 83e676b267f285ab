package promises

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// listCombinedFaults returns the scripted orders, and as many of the plain repairs, in random order.
func (r *combinedRun) listCombinedFaults(g *generator) []fault {
	kill, start, wipe := (*testcluster.Node).Kill, (*testcluster.Node).Start, (*testcluster.Node).Wipe
	interruptProxies := func(interrupt, restore func(*testcluster.Proxy)) func() {
		return func() {
			proxies := r.proxies[:1+g.IntN(2)]
			for _, proxy := range proxies {
				interrupt(proxy)
			}
			g.sleepUpTo(4 * replaceAfter)
			for _, proxy := range proxies {
				restore(proxy)
			}
		}
	}
	faults := []fault{
		{"kill proxies", interruptProxies((*testcluster.Proxy).Kill, (*testcluster.Proxy).Start)},
		{"pause proxies", interruptProxies((*testcluster.Proxy).Pause, (*testcluster.Proxy).Resume)},
		{"a replaced zone returns as another is lost", func() {
			zones := g.Perm(3)
			first, second := r.cluster.ListNodesInZone(fmt.Sprint(zones[0]+1)), r.cluster.ListNodesInZone(fmt.Sprint(zones[1]+1))
			applyToNodes(first, kill)
			time.Sleep(replaceAfter)
			g.sleepUpTo(3 * replaceAfter)
			applyToNodes(second, kill)
			applyToNodes(first, start)
			g.sleepUpTo(5 * replaceAfter)
			applyToNodes(second, start)
		}},
		{"wipe a zone after an archive outage has filled the disks", func() {
			zone := r.cluster.ListNodesInZone(fmt.Sprint(1 + g.IntN(3)))
			defer r.archive.startOutage(g)()
			r.fillLogServers(g)
			applyToNodes(zone, kill, wipe)
			g.sleepUpTo(4 * replaceAfter)
			applyToNodes(zone, start)
			g.sleepUpTo(replaceAfter)
		}},
		{"wipe all indexers and resolvers", func() {
			g.sleepUpTo(2 * replaceAfter)
			applyToNodes(slices.Concat(r.cluster.ListNodes(cluster.Indexer), r.cluster.ListNodes(cluster.Resolver)), kill, wipe, start)
		}},
	}
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer, cluster.Resolver} {
		if len(r.cluster.ListNodes(role)) == 0 {
			continue
		}
		if os.Geteuid() == 0 {
			faults = append(faults, fault{"fill the disk of a " + string(role), func() { r.fillDisk(g.selectMembers(role)[0], g) }})
		}
		faults = append(faults,
			fault{"a replaced " + string(role) + " returns during the loss of another zone", func() {
				replaced := g.selectMembers(role)[0]
				replaced.Kill()
				r.awaitRepair(replaced, g.isOneIn(2))
				zone := []*testcluster.Node{replaced}
				for slices.Contains(zone, replaced) {
					zone = r.cluster.ListNodesInZone(fmt.Sprint(1 + g.IntN(3)))
				}
				applyToNodes(zone, kill)
				replaced.Start()
				g.sleepUpTo(4 * replaceAfter)
				applyToNodes(zone, start)
			}},
			fault{"repair a " + string(role) + " during a removal that the archive delays", func() {
				lost, endOutage, own := g.selectMembers(role)[0], r.archive.startOutage(g), r.newGenerator()
				var removal sync.WaitGroup
				removal.Go(selectElement(g, func() { r.collectHistory(own, "--now") }, func() { r.redactVersions(own) }))
				lost.Kill()
				r.awaitRepair(lost, false)
				endOutage()
				g.sleepUpTo(replaceAfter)
				lost.Start()
				removal.Wait()
			}},
		)
	}
	repairs := g.listRepairFaults()
	if r.network != nil {
		faults = slices.Concat(faults, g.listIsolations(r.network), g.listIsolations(r.network), g.listIsolations(r.network))
	}
	return g.shuffleFaults(append(faults, repairs[:min(len(repairs), len(faults))]...))
}

// fillLogServers saves large files until one is refused or stays without an outcome.
func (r *combinedRun) fillLogServers(g *generator) {
	driver := r.recordDriver("go", r.dialGo(r.ctx, client.Config{DisableCache: true}, 5*time.Second))
	for opened, err := driver.openAgent("bulk"); err == nil; {
		proposed := r.recorder.newProposal("bulk")
		proposed.addOperation(operation{Kind: "put", BaseVersion: r.getVersionHint("bulk")}, "bulk", generateRandomBytes(2<<20))
		_, err = opened.save(0, proposed, "outcome")
		if proposed.contents = nil; err != nil {
			r.t.Logf("the last large save: %v", err)
		}
		g.sleepUpTo(saveInterval)
	}
}

// fillDisk moves a node to a file system of its own, and takes all its free space while the node runs.
func (r *combinedRun) fillDisk(node *testcluster.Node, g *generator) {
	moveFiles := func(changeMount func() error) {
		node.Kill()
		copied := node.CopyDisk()
		require.NoError(r.t, changeMount())
		require.NoError(r.t, os.CopyFS(node.DataDirectory, os.DirFS(copied)))
		require.NoError(r.t, os.RemoveAll(copied))
		node.Start()
	}
	moveFiles(func() error {
		node.Wipe()
		return errors.Join(os.Mkdir(node.DataDirectory, 0o700), unix.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, "size=1g"))
	})
	r.t.Cleanup(func() { _ = unix.Unmount(node.DataDirectory, unix.MNT_DETACH) }) // only a failed test leaves it mounted
	r.waitForSaves()
	testcluster.WaitUntil(r.t, func() error { // the size must not be below the usage, which grows
		var usage unix.Statfs_t
		require.NoError(r.t, unix.Statfs(node.DataDirectory, &usage))
		return unix.Mount("tmpfs", node.DataDirectory, "tmpfs", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", usage.Blocks-usage.Bfree+1))
	})
	r.awaitRepair(node, true)
	g.sleepUpTo(replaceAfter)
	require.NoError(r.t, unix.Mount("tmpfs", node.DataDirectory, "tmpfs", unix.MS_REMOUNT, "size=1g"))
	r.waitForSaves()
	moveFiles(func() error { return unix.Unmount(node.DataDirectory, unix.MNT_DETACH) })
}
