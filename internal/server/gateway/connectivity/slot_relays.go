package connectivity

import (
	"context"
	"net/http"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// missedSlotsPath serves the slots whose owners did not respond to a gateway's last probe.
const missedSlotsPath = "/internal/connectivity/missed-slots"

// slotRelays names, for each slot that this gateway misses, the others that reach its owner.
type slotRelays [cluster.SlotCount][]cluster.NodeID

// FindSlotRelay implements indexquery.FindRelayFunc.
func (m *Monitor) FindSlotRelay(slot cluster.Slot) []cluster.NodeID {
	if relays := m.slotRelays.Load(); relays != nil {
		return relays[slot]
	}
	return nil
}

// selectGateway returns routeGateway, unless request is a tunnel to a group that it misses and another gateway reaches.
func (m *Monitor) selectGateway(request *http.Request, routeGateway cluster.NodeID) cluster.NodeID {
	target := parseTunnelTarget(request)
	if target == 0 {
		return routeGateway
	}
	group, _ := m.environment.Views.Get().FindGroupOf(target)
	if group.Slots.IsEmpty() {
		return routeGateway
	}
	relays := m.FindSlotRelay(group.Slots.GetFirst())
	if len(relays) == 0 || slices.Contains(relays, routeGateway) {
		return routeGateway
	}
	return slices.Max(relays)
}

func (m *Monitor) getMissedSlots() cluster.SlotSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.missedSlots
}

// updateSlotRelays covers the partitions in which no gateway reaches every group. A group that is down for all of them gets no relay.
func (m *Monitor) updateSlotRelays(ctx context.Context) {
	if m.getReport()[everyGroup] != unreachable {
		m.slotRelays.Store(nil)
		return
	}
	relays, missed := new(slotRelays), m.getMissedSlots()
	for gateway, missedByPeer := range fetchFromPeers[cluster.SlotSet](ctx, m, missedSlotsPath) {
		for slot := range missed.Subtract(missedByPeer).All() {
			relays[slot] = append(relays[slot], gateway)
		}
	}
	m.slotRelays.Store(relays)
}
