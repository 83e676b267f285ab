package promises

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestMalformedSavesAreRefusedAndConsumeNoSequence(t *testing.T) {
	t.Parallel()
	r := startRun(t)
	opened := r.openAgent(r.recordHTTP(r.gateways[0]), strings.Repeat("a", 128))
	const valid = `{"op":"put","path":"x","base_version":0,"content":""}`
	formatBody := func(files string) string { return fmt.Sprintf(`{"epoch":%d,"files":[%s]}`, opened.Epoch, files) }
	bodies := []string{
		"", "{", "null", "[]", formatBody(""), formatBody("null"), formatBody(valid) + "x",
		formatBody(valid + "," + valid), `{"epoch":-1,"files":[` + valid + `]}`,
	}
	for _, path := range []string{"", ".", "..", "/x", "x/", "x//y", "x/./y", "x/../y", `x\u0000`, ".git", "x/.GiT/y", `\ud800`, "\xff"} {
		bodies = append(bodies, formatBody(`{"op":"put","path":"`+path+`","base_version":0,"content":""}`))
	}
	for _, fields := range []string{
		`"op":"put","content":""`, `"op":"put","base_version":0`, `"op":"move","base_version":0`, `"base_version":0`,
		`"op":"put","content":"","base_version":null`, `"op":"put","content":null,"base_version":0`,
		`"op":"put","content":"","base_version":0,"base_sequence":0`, `"op":"put","content":"","base_sequence":0`,
		`"op":"put","content":"","base_sequence":1`, `"op":"put","content":"","base_version":1.5`,
		`"op":"put","content":"","base_version":18446744073709551616`,
		`"op":"put","content":"a","content_base64":"YQ==","base_version":0`, `"op":"put","content_base64":"!","base_version":0`,
		`"op":"put","content":"\udc00","base_version":0`, "\"op\":\"put\",\"content\":\"\xff\",\"base_version\":0",
		`"op":"put","content":"","base_version":0,"mode":"symlink"`, `"op":"put","content":"","base_version":0,"mode":"directory"`,
		`"op":"put","content":"","base_version":0,"path_base64":"YQ=="`, `"op":"delete","content":"a","base_version":0`,
	} {
		bodies = append(bodies, formatBody(`{"path":"x/.gitmodules",`+fields+`}`))
	}
	for _, body := range bodies {
		err := r.gateways[0].callJSON(http.MethodPut, formatChangePath(r.agents[0], 1), nil, []byte(body), &receipt{})
		require.Equal(t, "invalid_argument", getCode(err), "body %q: %v", body, err)
	}
	for agent, code := range map[string]string{strings.Repeat("a", 129): "limit_exceeded", "a b": "invalid_argument"} {
		_, err := r.gateways[0].openAgent(agent)
		assert.Equal(t, code, getCode(err), "agent %q: %v", agent, err)
	}
	retryUnknown(r, func() (receipt, error) {
		return opened.save(1, r.newGenerator().generateProposal(r.agents[0], 1), "outcome")
	})
	require.EqualValues(t, 1, r.verifyRun().getHeadPosition())
}

// buildPath returns a path of size bytes, with the longest components.
func buildPath(directory string, size int) string {
	path := directory
	for size-len(path) > 256 {
		path += "/" + strings.Repeat("p", min(255, size-len(path)-3))
	}
	return path + "/" + strings.Repeat("p", size-len(path)-1)
}

// limitCase fills a proposal to a limit, plus excess.
type limitCase struct {
	name    string
	isLarge bool
	fill    func(proposed *proposal, directory string, excess int)
}

func (p *proposal) addPut(path string, size int) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(len(p.operations))}).Read(content) // never fails
	p.addOperation(operation{Kind: "put"}, path, content)
}

var limitCases = []limitCase{
	{"path", false, func(p *proposal, directory string, excess int) { p.addPut(buildPath(directory, 4096+excess), 1) }},
	{"component", false, func(p *proposal, directory string, excess int) {
		p.addPut(directory+"/"+strings.Repeat("c", 255+excess), 1)
	}},
	{"message", false, func(p *proposal, directory string, excess int) {
		p.message += strings.Repeat("\x01", 64<<10+excess-len(p.message))
		p.addPut(directory+"/file", 1)
	}},
	{"operations", true, func(p *proposal, directory string, excess int) {
		for index := range 100_000 + excess {
			p.addPut(fmt.Sprint(directory, "/", index), 10)
		}
	}},
	{"paths", true, func(p *proposal, directory string, excess int) {
		for index := range 4096 {
			p.addPut(buildPath(fmt.Sprint(directory, "/", index), 2048+excess*(index/4095)), 1)
		}
	}},
	{"file", true, func(p *proposal, directory string, excess int) { p.addPut(directory+"/file", 128<<20+excess) }},
	{"change", true, func(p *proposal, directory string, excess int) {
		p.addPut(directory+"/first", 128<<20)
		p.addPut(directory+"/second", 128<<20)
		p.addPut(directory+"/third", excess)
	}},
}

// Each change at a limit is saved twice, applying and losing, and is read back after every node was killed.
func TestLimitsAreExact(t *testing.T) {
	t.Parallel()
	r := startRun(t, "--gateways", "2")
	goClient := r.recordDriver("go", r.dialGo(t.Context(), client.Config{DisableCache: true}, testcluster.Timeout))
	drivers := []recordedDriver{r.recordHTTP(r.gateways[1]), goClient}
	sessions := []session{r.joinEpoch(1, r.openAgent(r.recordHTTP(r.gateways[0]), "http").Epoch), r.openAgent(goClient, "go")}
	sequence := uint64(0)
	for _, limit := range limitCases {
		if limit.isLarge && !*testsLarge {
			continue
		}
		sequence++
		for index, agent := range r.agents {
			refused := &proposal{agent: agent}
			limit.fill(refused, limit.name, 1)
			unrecorded := r.gateways[1].joinEpoch(sessions[0].Epoch)
			if agent == "go" {
				unrecorded = retryUnknown(r, func() (session, error) { return goClient.driver.openAgent("refused") })
			}
			_, err := unrecorded.save(sequence, refused, "outcome")
			require.Equal(t, "limit_exceeded", getCode(err), "%s limit through %s: %.300v", limit.name, agent, err)

			proposed := r.recorder.newProposal(agent)
			limit.fill(proposed, limit.name, 0)
			r.recorder.proposals[proposed.message] = proposed
			for range 2 {
				retryUnknown(r, func() (receipt, error) { return sessions[index].save(sequence, proposed, "outcome") })
			}
			proposed.contents = nil
		}
	}
	applyToNodes(r.cluster.Nodes, (*testcluster.Node).Kill, (*testcluster.Node).Start)
	for _, driver := range drivers {
		for _, kind := range []string{"tree", "diff", "history", "archive"} {
			retryUnknown(r, func() (response, error) { return driver.runQuery(query{Kind: kind, At: new(2 * sequence)}) })
		}
	}
	require.Equal(t, 2*sequence, r.verifyRun().getHeadPosition())
}
