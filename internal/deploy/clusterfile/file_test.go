package clusterfile

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var smallCounts = Counts{LogServers: 3, Sequencers: 3, Indexers: 1, Gateways: 1}

func planText(t testing.TB) string {
	file, err := Plan(smallCounts)
	require.NoError(t, err)
	file.TLS = true
	require.NoError(t, file.Place([]Host{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 7420))
	text, err := toml.Marshal(file)
	require.NoError(t, err)
	return string(text)
}

func TestPlacementSpreadsShardsAndSequencers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		hosts := make([]Host, 3+random.IntN(30))
		for index := range hosts {
			hosts[index] = Host{Name: fmt.Sprint("host", index), Zone: fmt.Sprint(index % 3)}
		}
		file, err := Plan(Counts{LogServers: 3 + random.IntN(100), Sequencers: 3 + 2*random.IntN(2), Aggregators: 2, Indexers: 2, Gateways: 2})
		require.NoError(t, err)
		file.TLS = true
		require.NoError(t, file.Place(hosts, 7420))
		_, err = file.validate()
		require.NoError(t, err)
		view := file.GetView()
		for _, shard := range view.Shards {
			zones := map[string]bool{}
			for _, id := range shard.Members {
				member, _ := view.FindNode(id)
				zones[member.Zone] = true
			}
			require.Len(t, zones, cluster.ReplicaCount, "seed %d", seed)
		}
		sequencers, hostCounts := view.ListNodes(cluster.Sequencer), map[string]int{}
		for _, id := range sequencers {
			member, _ := view.FindNode(id)
			hostCounts[member.Host]++
			require.Less(t, 2*hostCounts[member.Host], len(sequencers), "seed %d", seed)
		}
	}
}

func TestPlacementRefusesTooFewHosts(t *testing.T) {
	file, err := Plan(smallCounts)
	require.NoError(t, err)
	require.ErrorContains(t, file.Place([]Host{{Name: "a"}, {Name: "b"}}, 7420), "no host can take sequencer-3")
}

func TestMistakesAreReportedWithLineAndCause(t *testing.T) {
	text := planText(t)
	for _, mistake := range []struct{ old, replacement, lineContent, cause string }{
		{"name = 'indexer-1'", "label = 'indexer-1'", "label", `unknown key "label"`},
		{"id = 5", "id = 'five'", "five", "cannot decode"},
		{"id = 5", "id = 4", "[[node]]\nid = 4\nname = 'indexer-1'", `id 4 is already used by node "sequencer-3"`},
		{"'indexer'", "'index'", "[[node]]\nid = 5", `role is "index"`},
		{"shard = 1", "shard = 2", "[[node]]\nid = 6", "shard 2 has 1 log servers"},
		{"tls = true", "tls = false", "[[node]]\nid = 1", "is not loopback"},
		{"host = 'c'", "host = 'b'", "[[node]]\nid = 3", "too many of the sequencers"},
		{"format_version = 1", "format_version = 2", "format_version", "this release reads version 1"},
	} {
		edited := strings.Replace(text, mistake.old, mistake.replacement, 1)
		_, line, err := parseFile([]byte(edited))
		require.ErrorContains(t, err, mistake.cause)
		require.Equal(t, 1+strings.Count(edited[:strings.Index(edited, mistake.lineContent)], "\n"), line, mistake.cause)
	}
}

func TestFilesWithBOMAndCRLFReadLikeCleanOnes(t *testing.T) {
	convert := func(text string) []byte { return []byte("\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n")) }
	text := planText(t)
	expected, _, err := parseFile([]byte(text))
	require.NoError(t, err)
	actual, _, err := parseFile(convert(text))
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	hosts, err := ParseHosts("hosts", convert("a zone=1 # first\n\nb roles=gateway,indexer\n"))
	require.NoError(t, err)
	require.Equal(t, []Host{{Name: "a", Zone: "1"}, {Name: "b", Roles: []cluster.Role{cluster.Gateway, cluster.Indexer}}}, hosts)
}

func TestHostMistakes(t *testing.T) {
	for text, expectedError := range map[string]string{
		"a\nA": "hosts:2: host A is already listed on line 1", "../a": "hosts:1: host is", "a zone1": `got "zone1"`, "a roles=x": `role is "x"`,
		"a:7420": "without a port", "a zone=1 zone=2": "second zone", "a zone=1,roles=gateway": "spaces separate",
		`a zone="1"`: "without quotes", "# a": "lists no host",
	} {
		_, err := ParseHosts("hosts", []byte(text))
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(planText(f)))
	f.Add([]byte("a zone=1 roles=gateway"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, line, err := parseFile(data); err == nil {
			require.NotEmpty(t, file.GetView().Shards)
		} else {
			require.Positive(t, line)
		}
		hosts, _ := ParseHosts("hosts", data)
		for _, host := range hosts {
			require.NotContains(t, host.Name, "/")
		}
	})
}
