package clusterfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewClusterMustTolerateTheLossOfAZone(t *testing.T) {
	for _, row := range []struct{ hosts, warning, refusal string }{
		{hosts: "a\nb\nc"},
		{hosts: "a zone=1\nb zone=1\nc zone=1"},
		{hosts: "a zone=1\nb zone=2\nc zone=3"},
		{hosts: "a zone=us-East\nb zone=us-east\nc zone=us-west", warning: "the loss of zone us-East would stop the voters"},
		{hosts: "a zone=1\nb zone=1\nc zone=2\nd zone=3 roles=sequencer", refusal: "the loss of zone 1 would stop shard 1"},
	} {
		hosts, err := ParseHosts("hosts", []byte(row.hosts))
		require.NoError(t, err)
		file, err := Plan(Counts{LogServers: 3, Sequencers: 3, Indexers: 2, SpareIndexers: 1, Gateways: 2})
		require.NoError(t, err)
		require.NoError(t, file.Place(hosts, 7420))
		warning, err := file.CheckZones()
		require.Equal(t, row.warning == "", warning == "", warning)
		if require.Contains(t, warning, row.warning); row.refusal == "" {
			require.NoError(t, err, row.hosts)
		} else {
			require.ErrorContains(t, err, row.refusal)
		}
	}
}
