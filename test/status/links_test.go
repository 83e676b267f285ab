// Package status tests that `cutlog status` is true under faults.
package status

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// settlingTime is how long the status must stay clean under a fault before one more node fails.
// On a machine so slow that a broken link is listed later, the test accepts the late problem.
const settlingTime = 8 * time.Second

type linkFault struct {
	source, target  cluster.Role
	isBidirectional bool
}

// isListed reports whether a problem blames the links of the fault. The failure of a single node causes none of those.
func (f linkFault) isListed(status *cluster.Status) bool {
	return slices.ContainsFunc(status.Problems, func(problem string) bool {
		return strings.Contains(problem, " has no connection to ") &&
			strings.Contains(problem, string(f.source)) && strings.Contains(problem, string(f.target))
	})
}

func listLinkFaults(sourceIndex int) (faults []linkFault) {
	for targetIndex, target := range cluster.Roles {
		faults = append(faults, linkFault{cluster.Roles[sourceIndex], target, false})
		if targetIndex > sourceIndex {
			faults = append(faults, linkFault{cluster.Roles[sourceIndex], target, true})
		}
	}
	return faults
}

// invokeStatus returns an empty status if the command printed none.
func invokeStatus(c *testcluster.Cluster) (status *cluster.Status, exitCode int) {
	result, status := c.Invoke(testcluster.Invocation{Arguments: []string{"status", "--json"}}), new(cluster.Status)
	_ = json.Unmarshal([]byte(result.Stdout), status)
	return status, result.ExitCode
}

// isStatusSettledClean ignores a short problem, such as an election that the fault causes.
func isStatusSettledClean(c *testcluster.Cluster, fault linkFault) bool {
	const lastingProblemTime = 3 * time.Second
	for startTime, lastCleanTime := time.Now(), time.Now(); ; time.Sleep(200 * time.Millisecond) {
		switch status, exitCode := invokeStatus(c); {
		case exitCode == 0 && time.Since(startTime) >= settlingTime:
			return true
		case exitCode == 0:
			lastCleanTime = time.Now()
		case fault.isListed(status) || time.Since(lastCleanTime) >= lastingProblemTime:
			return false
		}
	}
}

func saveAndReadFile(c *testcluster.Cluster) error {
	path := fmt.Sprint("file-", time.Now().UnixNano())
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", path, "--timeout", "10s"}, Stdin: path})
	if result.ExitCode == 0 {
		result = c.Invoke(testcluster.Invocation{Arguments: []string{"cat", path, "--timeout", "10s"}})
	}
	if result.Stdout != path {
		return fmt.Errorf("the save and read of %s returned %+v", path, result)
	}
	return nil
}

func TestCleanStatusUnderEachLinkFaultToleratesOneMoreFailure(t *testing.T) {
	t.Parallel()
	for sourceIndex, source := range cluster.Roles {
		t.Run(string(source), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, "--aggregators", "2", "--resolvers", "2", "--gateways", "2")
			network := c.InterposeNetwork()
			for _, fault := range listLinkFaults(sourceIndex) {
				sources, targets := c.ListNodes(fault.source), c.ListNodes(fault.target)
				if network.BlockDials(sources, targets); fault.isBidirectional {
					network.BlockDials(targets, sources)
				}
				isClean := isStatusSettledClean(c, fault)
				if t.Logf("fault %+v: isClean=%t", fault, isClean); isClean {
					failOneNodeOfEachRole(t, c, fault)
				}
				network.Heal()
				c.WaitUntilHealthy()
			}
		})
	}
}

func failOneNodeOfEachRole(t *testing.T, c *testcluster.Cluster, fault linkFault) {
	isListed := false
	waitUnlessListed := func(check func() error) {
		testcluster.WaitUntil(t, func() error {
			if status, _ := invokeStatus(c); isListed || fault.isListed(status) {
				isListed = true
				return nil
			}
			return check()
		})
	}
	for index := 0; index < len(cluster.Roles) && !isListed; index++ {
		failed := c.ListNodes(cluster.Roles[index])[0]
		if failed.Role == cluster.Sequencer {
			failed = c.WaitForLeader()
		}
		failed.Kill()
		waitUnlessListed(func() error { return saveAndReadFile(c) })
		failed.Start()
		waitUnlessListed(c.CheckHealth)
	}
}

func TestSingleBrokenLinksAreNamed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	network, logServers := c.InterposeNetwork(), c.ListNodes(cluster.LogServer)
	network.BlockDials(c.ListNodes(cluster.Indexer)[:1], logServers[:1])
	network.BlockDials(logServers[1:2], logServers[2:])
	c.WaitForProblem("indexer-1 has no connection to logserver-1")
	c.WaitForProblem("logserver-2 has no connection to logserver-3")
	network.Heal()
	c.WaitUntilHealthy()
}
