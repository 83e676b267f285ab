package consensus

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

// gateRule names a rule of the start gate.
type gateRule string

const (
	ruleGate             gateRule = "gate"
	ruleCurrentMajority  gateRule = "current majority"
	ruleFence            gateRule = "fence"
	ruleNewestMembership gateRule = "newest membership"
	ruleFloorVote        gateRule = "floor vote"
	ruleFloorCampaign    gateRule = "floor campaign"

	ruleIncarnation        gateRule = "incarnation"
	ruleRenewal            gateRule = "renewal of incarnations"
	ruleSupersededResponse gateRule = "superseded response"
)

const mutatedBuildVariable = "CUTLOG_TEST_MUTATED_GATE"

// omittedRule has an effect only in a build with gateMutations, so one build serves all rules.
var omittedRule gateRule

var gateMutations = []mutationtest.Mutation{
	{
		Path: "gate.go", Original: "g.checkFloor()\n\tg.respondToQueries()",
		Replacement: "if !g.hasPassed && omittedRule == ruleGate { g.passGate(protocol.EntryID{}) }; g.checkFloor(); g.respondToQueries()",
	},
	{Path: "gate_quorum.go", Original: "if g.hasCurrentResponse(voter) {",
		Replacement: "if g.hasCurrentResponse(voter) || g.responses[voter] != nil && omittedRule == ruleCurrentMajority {"},
	{Path: "incarnations.go", Original: ".Process != g.processID", // only a fence records an incarnation
		Replacement: ".Process != g.processID && omittedRule != ruleIncarnation && omittedRule != ruleFence && omittedRule != ruleGate"},
	{Path: "incarnations.go", Original: "if g.hasCurrentResponse(known.Node) {",
		Replacement: "if g.hasCurrentResponse(known.Node) && omittedRule != ruleRenewal {"},
	{Path: "incarnations.go", Original: "return response != nil && response.IsCurrent &&",
		Replacement: "return response != nil && response.IsCurrent && omittedRule == ruleSupersededResponse || " +
			"response != nil && response.IsCurrent &&"},
	{
		Path: "gate.go", Original: "FenceTerm == 0 {\n\t\tg.host.raiseTerm(",
		Replacement: "FenceTerm == 0 && omittedRule != ruleFence { g.host.raiseTerm(",
	},
	{
		Path: "gate.go", Original: "if g.learnMemberships(response) {",
		Replacement: "if (omittedRule != ruleNewestMembership || g.committed.Membership.Index == 0) && g.learnMemberships(response) {",
	},
	{Path: "gate.go", Original: "!candidate.IsBefore(g.floor)", Replacement: "!candidate.IsBefore(g.floor) || omittedRule == ruleFloorVote"},
	{Path: "gate.go", Original: "{ return g.isCurrent",
		Replacement: "{ return g.isCurrent || g.hasPassed && omittedRule == ruleFloorCampaign"},
}

// runWithEachRuleOmitted runs test once for each rule, in a child process that is built with gateMutations.
func runWithEachRuleOmitted(t *testing.T, test func(*testing.T, gateScenario)) {
	if os.Getenv(mutatedBuildVariable) != "" {
		for _, scenario := range gateScenarios {
			omittedRule = scenario.rule
			t.Run(string(scenario.rule), func(t *testing.T) { test(t, scenario) })
		}
		return
	}
	child := mutationtest.NewCommand(t, gateMutations, "-v", "-timeout", "0", "-run", "^"+t.Name()+"$",
		"-seeds", fmt.Sprint(*seedCount), "-first-seed", fmt.Sprint(*firstSeed))
	child.Env = append(os.Environ(), mutatedBuildVariable+"=1")
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name()+"/")
}
