// Package nights runs the main job: nights of agents on a real repository, from import to merge, while nodes fail.
package nights

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var isLong = flag.Bool("long-nights", false, "replay 300 commits, with 16 agents and every fault in every night")

const (
	nightCount    = 3
	revertedAgent = "agent-0"
	// linePrefix starts every line that an agent adds.
	linePrefix = "// written by "
)

type settings struct{ agentCount, sharedFileCount, commitsPerStep, savesPerStep int }

// edit inserts one line. Those of the reverted agent are apart from the others', so its revert has no conflict.
type edit struct {
	agent, path, line string
	// position is where it was applied, and content is what the agent saved there.
	position uint64
	content  string
}

func (e edit) apply(content string) string {
	lines, index := strings.SplitAfter(content, "\n"), 0
	for remaining := map[bool]int{true: 1, false: 4}[e.agent == revertedAgent]; remaining > 0 && index < len(lines)-1; index++ {
		if !strings.HasPrefix(lines[index], linePrefix) {
			remaining--
		}
	}
	return strings.Join(slices.Insert(lines, index, e.line), "")
}

type fault struct {
	role     cluster.Role
	isKilled bool
}

type campaign struct {
	*campaigntest.Fixture
	settings
	upstream    *upstream
	sharedPaths []string

	mutex sync.Mutex
	edits []edit
}

func TestThreeNightsGiveTheTreesThatGitGives(t *testing.T) {
	c := &campaign{settings: settings{agentCount: 4, sharedFileCount: 8, commitsPerStep: 2, savesPerStep: 12}}
	if *isLong {
		c.settings = settings{agentCount: 16, sharedFileCount: 100, commitsPerStep: 33, savesPerStep: 500}
	}
	c.Fixture = campaigntest.NewFixture(t, testcluster.Start(t, "--resolvers", "2", "--gateways", "2"))
	c.upstream = createUpstream(t, 3*nightCount*c.commitsPerStep)
	c.sharedPaths = c.upstream.listSharedPaths(c.sharedFileCount)
	var faults []fault
	for _, role := range cluster.Roles {
		faults = append(faults, fault{role, true}, fault{role, false})
	}
	c.importUpstream()
	start := fmt.Sprint(c.GetHead())
	for night := range nightCount {
		if night == 1 { // upstream has squashed that agent's work, and no import has seen that yet
			c.Run("revert", "--agent", revertedAgent, "--since", start)
			c.edits = slices.DeleteFunc(c.edits, func(applied edit) bool { return applied.agent == revertedAgent })
		}
		c.upstream.advance(c.commitsPerStep)
		if night == 1 { // the squash has no trailers, so upstream may have written the reverted lines itself
			require.Contains(t, c.RunIn("", campaigntest.ExitConflict, "import", c.upstream.directory).Stderr, "changed or reverted")
			c.Run("import", c.upstream.directory, "--on-conflict", "store")
		}
		c.importUpstream()
		nightFaults := faults[night*len(faults)/nightCount : (night+1)*len(faults)/nightCount]
		if *isLong {
			nightFaults = faults
		}
		c.runNight(night, nightFaults)
		c.upstream.advance(c.commitsPerStep)
		c.deliverExport(night)
		// The first collection keeps what the revert needs. The others remove the export's position.
		before := start
		if night > 0 {
			c.SaveFiles("scratch", campaigntest.Tree{"scratch": "1"})
			before = c.SaveFiles("scratch", campaigntest.Tree{"scratch": campaigntest.Absent})
		}
		c.Run("gc", "--before", before, "--force")
	}
	c.importUpstream()
	c.Run("export", c.upstream.directory, "--branch", "last")
	require.Equal(t, c.upstream.runGit("rev-parse", "main^{tree}"), c.upstream.runGit("rev-parse", "last^{tree}"))
	t.Logf("%d upstream commits, %d shared files, %d positions", c.upstream.index, len(c.sharedPaths), c.GetHead())
}

func (c *campaign) importUpstream() { c.Run("import", c.upstream.directory) }

// runNight lets agents save during each of faults. Upstream's commits are imported during the first.
func (c *campaign) runNight(night int, faults []fault) {
	firstEdit := len(c.edits)
	for index, injected := range faults {
		nodes := c.ListNodes(injected.role)
		node := nodes[night%len(nodes)]
		if injected.role == cluster.Sequencer {
			node = c.WaitForLeader()
		}
		c.T.Logf("night %d: %+v", night, injected)
		agents := c.startAgents(night, index)
		if injected.isKilled {
			node.Kill()
		} else {
			node.Pause()
		}
		if index == 0 {
			c.upstream.advance(c.commitsPerStep)
			c.importUpstream()
		}
		require.NoError(c.T, agents.Wait())
		if injected.isKilled {
			node.Start()
		} else {
			node.Resume()
		}
		c.WaitUntilHealthy()
	}
	for _, applied := range c.edits[firstEdit:] {
		file, err := c.Store.NewSnapshot(applied.position).ReadFile(testcluster.NewContext(c.T), applied.path)
		require.NoError(c.T, err)
		require.Equal(c.T, applied.position, file.Version)
		require.Equal(c.T, applied.content, string(file.Content))
	}
	c.Run("verify")
}

// startAgents begins savesPerStep saves. The reverted agent works only in the first night.
func (c *campaign) startAgents(night, step int) *errgroup.Group {
	agents := &errgroup.Group{}
	for index := min(night, 1); index < c.agentCount; index++ {
		agent, err := c.Store.OpenAgent(testcluster.NewContext(c.T), fmt.Sprint("agent-", index))
		require.NoError(c.T, err)
		random := rand.New(rand.NewPCG(uint64(index), uint64(night<<8|step)))
		agents.Go(func() error {
			for range c.savesPerStep / c.agentCount {
				if err := c.saveEdit(agent, random); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return agents
}

func (c *campaign) saveEdit(agent *client.Agent, random *rand.Rand) error {
	next := edit{agent: agent.Name(), path: c.sharedPaths[random.IntN(len(c.sharedPaths))]}
	next.line = fmt.Sprintf("%s%s: %x\n", linePrefix, next.agent, random.Uint64())
	if random.IntN(4) == 0 {
		next.path = fmt.Sprintf("campaign/%s/%d", next.agent, random.IntN(20))
	}
	ctx, cancel := context.WithTimeout(c.T.Context(), testcluster.Timeout)
	defer cancel()
	receipt, err := agent.Update(ctx, next.path, "", func(content []byte, _ bool) ([]byte, error) {
		next.content = next.apply(string(content))
		return []byte(next.content), nil
	})
	if err != nil || receipt.Status != client.StatusApplied {
		return cmp.Or(err, fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next.position = receipt.Position
	c.edits = append(c.edits, next)
	return nil
}

// deliverExport merges the export of the second night, and squashes the others as a git host does.
func (c *campaign) deliverExport(night int) {
	u := c.upstream
	c.Run("export", u.directory, "--branch", "night")
	if night == 1 {
		u.runGit("merge", "--no-ff", "--no-edit", "night")
	} else {
		u.runGit("merge", "--squash", "night")
		u.runGit("commit", "-m", "Squash")
		u.runGit("branch", "-D", "night")
	}
	slices.SortFunc(c.edits, func(left, right edit) int { return cmp.Compare(left.position, right.position) })
	require.Empty(c.T, u.runGit("diff", u.mergeWithoutStore(c.edits), "main"), "night %d", night)
}
