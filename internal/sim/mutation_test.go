package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldRunMutations = flag.Bool("mutations", false, "compile each broken rule and search for a seed that fails")

// mutations break one protocol rule each. They are applied through the go
// command's overlay, so production code has no switch for them.
var mutations = []struct{ name, file, original, replacement string }{
	{"acknowledge before the flush", "logserver/append.go", "Tail: s.tail})", "Tail: s.submitted})"},
	{"a sealed replica acknowledges", "logserver/seal.go", "s.stopAcknowledging(protocol.RefusedSealed)", ""},
	{"no check of the seal after the flush", "logserver/append.go", "s.acknowledgementDue = false; s.refusal != 0", "s.acknowledgementDue = false; false"},
	{"a restarted replica acknowledges", "logserver/segment.go", " || description.Replicas[index].Boot != r.Boot", ""},
	{"recovery trusts a restarted replica", "sequencer/recovery.go", "sealed.Boot != 0 && sealed.Boot == open.Replicas[index].Boot", "true"},
	{"recovery seals one replica", "sequencer/recovery.go", "matchingCount >= cluster.Quorum", "matchingCount >= 1"},
	{"recovery takes the last tail, not the longest", "sequencer/recovery.go", "r.end = max(r.end, answer.tail)", "r.end = answer.tail"},
	{"recovery does not copy to a majority", "sequencer/recovery.go", "holderCount >= cluster.Quorum", "holderCount >= 1"},
	{"a close ignores what is cut", "sequencer/state_log.go", "max(end, closed.Cut)", "max(end, closed.First-1)"},
	{"a cut passes a segment's end", "sequencer/state.go", "return min(tail, s.End)", "return tail"},
	{"a head query skips ReadIndex", "sequencer/leader.go", "nonce uint64) {\n\tm.node.ReadIndex(", "nonce uint64) {\n\tfunc(done func(error)) { done(nil) }("},
	{"one replica makes a tail durable", "aggregator/aggregator.go", "return max(min(a, b), min(max(a, b), c))", "return max(a, b, c)"},
	{"a roll drops an acknowledged record", "writer/ownership.go", "End: l.durable, Avoid", "End: max(l.durable, 1) - 1, Avoid"},
	{"the start gate is skipped", "consensus/gate.go", "return n.config.omittedRule != rule", "return rule != ruleGate"},
}

// TestMutations shows that the simulator catches each broken rule. Without
// -mutations it only checks that each one still applies.
func TestMutations(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("..", mutation.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), mutation.original), "occurrences of %q in %s", mutation.original, path)
			if !*shouldRunMutations {
				return
			}
			mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), mutation.original, mutation.replacement, 1)), 0o600))
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-run", "^TestSeeds$", ".", "-seeds", "3000").CombinedOutput()
			require.Error(t, err, "no seed failed")
			failure := regexp.MustCompile(`seed \d+: .*`).Find(output)
			require.NotNil(t, failure, "%s", output)
			t.Logf("%.200s", failure)
		})
	}
}
