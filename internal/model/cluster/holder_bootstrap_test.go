package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewOfAReleaseWithoutHistoryIDsNeedsAMajorityAndReplacesNoBootstrap(t *testing.T) {
	voters := []Node{{ID: 1, Role: Sequencer}, {ID: 2, Role: Sequencer}, {ID: 3, Role: Sequencer}}
	released, bootstrapped := &View{Nodes: voters, Version: 5}, &View{Nodes: voters, Version: 1, BootstrapVersion: SupportedVersion}
	for _, second := range []*View{released, bootstrapped} {
		holder := NewViewHolder(&View{Nodes: voters})
		holder.Offer(1, released)
		require.Zero(t, holder.Get().Version)
		holder.Offer(2, second)
		holder.Offer(1, released)
		require.Same(t, second, holder.Get())
	}
}
