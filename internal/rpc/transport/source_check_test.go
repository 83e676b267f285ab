package transport

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestStreamIsAcceptedOnlyFromTheProcessAtTheKnownAddress(t *testing.T) {
	const otherAddress = "127.0.0.3:1"
	for name, test := range map[string]struct {
		role cluster.Role
		// respondingBoot is that of the process at the known address, or "" if none responds.
		respondingBoot                      string
		hasOtherAddress, isCopy, isAccepted bool
	}{
		"the known address":                {cluster.Sequencer, "", false, false, true},
		"an alias":                         {cluster.Sequencer, "sender", true, false, true},
		"a copy under an alias":            {cluster.Sequencer, "sender", true, true, true},
		"a copy that cannot be dialed":     {cluster.Sequencer, "", false, true, true},
		"a gateway that cannot be dialed":  {cluster.Gateway, "", true, false, true},
		"another sequencer":                {cluster.Sequencer, "original", true, false, false},
		"another gateway":                  {cluster.Gateway, "original", true, false, false},
		"a copy with the original address": {cluster.Sequencer, "original", false, true, false},
		"a sequencer at a silent address":  {cluster.Sequencer, "", true, false, false},
		"a copy whose original is down":    {cluster.LogServer, "", true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if test.respondingBoot == "" {
					panic(http.ErrAbortHandler)
				}
				writer.Header().Set(BootHeader, test.respondingBoot)
			}))
			defer server.Close()
			newDialer := func(self cluster.NodeID, senderAddress string) *Dialer {
				view := &cluster.View{Nodes: []cluster.Node{{ID: 1, Role: test.role, Address: senderAddress}, {ID: 2, Address: "127.0.0.2:1"}}}
				dialer := NewDialer(cluster.NewViewHolder(view), self, nil)
				t.Cleanup(dialer.Close)
				return dialer
			}
			sender, receiver := newDialer(1, server.Listener.Addr().String()), newDialer(2, server.Listener.Addr().String())
			if test.hasOtherAddress {
				sender = newDialer(1, otherAddress)
			}
			sender.Boot, sender.IsUnconfirmedCopy = "sender", func() bool { return test.isCopy }
			upgrade, err := sender.newStreamRequest(t.Context(), 2)
			require.NoError(t, err)
			err = receiver.checkSource(upgrade, 1)
			require.Equal(t, test.isAccepted, err == nil, err)
		})
	}
}
