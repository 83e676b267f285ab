package indexquery

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// errRedirected means that the dialer has a newer view, by which the caller must route again.
var errRedirected = errors.New("the slots have another owner")

// route is a set of slots that one group owns in one version of the view.
type route struct {
	slots       cluster.SlotSet
	viewVersion uint64
	// lastMember, if not nil, makes calls ask the members in the order of a search, whichever is nearer or was late.
	// It receives the member that has responded, which the next call asks first.
	lastMember *cluster.NodeID
}

// planRoutes splits slots by their owners.
func (c *Client) planRoutes(slots cluster.SlotSet) (routes []route) {
	view := c.dialer.Views.Get()
	if slots.Len() == 1 {
		return []route{{slots: slots, viewVersion: view.Version}}
	}
	for _, group := range view.ListGroups() {
		if owned := group.Slots.Intersect(slots); !owned.IsEmpty() {
			routes = append(routes, route{slots: owned, viewVersion: view.Version})
		}
	}
	return routes
}

func (r route) listMembers(view *cluster.View) []cluster.NodeID {
	if r.lastMember == nil {
		return slices.Clone(view.GetSlotOwner(r.slots.GetFirst()).Members)
	}
	members := protocol.ListSearchMembers(view, r.slots.GetFirst())
	if index := slices.Index(members, *r.lastMember); index > 0 {
		members[0], members[index] = members[index], members[0]
	}
	return members
}

// callOwner sends a request that embeds protocol.SlotRequest along destination.
func callOwner[Request, Response any, RequestPointer interface {
	*Request
	GetSlotRequest() *protocol.SlotRequest
}, ResponsePointer interface {
	*Response
	GetSlotResponse() *protocol.SlotResponse
}](ctx context.Context, c *Client, destination route, call protocol.Call[Request, Response], request RequestPointer) (*Response, error) {
	request.GetSlotRequest().ViewVersion = destination.viewVersion
	response, member, err := callAnyNode(ctx, c, c.selectTarget(destination), call, request)
	if err != nil {
		return nil, err
	}
	if destination.lastMember != nil {
		*destination.lastMember = member
	}
	if view := ResponsePointer(response).GetSlotResponse().NewView; view != nil {
		c.dialer.Views.Update(view)
		return nil, errRedirected
	}
	return response, nil
}
