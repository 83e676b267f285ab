package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const (
	// PeerViewPath is ViewPath for nodes: its view is complete, and includes the revoked tokens.
	PeerViewPath = "/internal/view"
	// ConfirmedHeader is set in a response at PeerViewPath if the node has confirmed its view since it started,
	// and knows of no revocation that the view lacks.
	ConfirmedHeader = "Cutlog-View-Confirmed"

	// Unless the sequencers suffice, a poll also asks a random sample of the other nodes.
	pollSampleCount = 16
)

// ViewPoll is the result of PollViews.
type ViewPoll struct {
	// Responders lists the nodes whose view is of this history, and no newer than the dialer's now is.
	Responders []cluster.NodeID
	// ForeignNodes lists the members at whose address a node of another history responded.
	ForeignNodes []cluster.NodeID
	// IsConfirmed means that one of the responders has confirmed its view since it started.
	IsConfirmed bool
	// Err is the failure of one node, if any failed.
	Err error
}

// PollViews asks other nodes for their views, and keeps the newest. It is for a dialer with a node's rights.
func (d *Dialer) PollViews(ctx context.Context) ViewPoll { return d.PollMembers(ctx, d.Views.Get()) }

// PollMembers is PollViews at the addresses of known.
func (d *Dialer) PollMembers(ctx context.Context, known *cluster.View) (poll ViewPoll) {
	sequencers, others := splitMembers(known)
	if d.pollNodes(ctx, sequencers, &poll); poll.IsConfirmed && 2*len(poll.Responders) > len(sequencers) {
		return poll
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if newest := d.pollNodes(ctx, others[:min(len(others), pollSampleCount)], &poll); newest != nil && newest.Version > known.Version {
		sequencers, _ = splitMembers(newest)
		d.pollNodes(ctx, sequencers, &poll)
	}
	return poll
}

func splitMembers(view *cluster.View) (sequencers, others []cluster.Node) {
	for _, member := range view.Nodes {
		switch {
		case member.Removed:
		case member.Role == cluster.Sequencer:
			sequencers = append(sequencers, member)
		default:
			others = append(others, member)
		}
	}
	return sequencers, others
}

// pollNodes returns the newest of the views that it received, or nil.
func (d *Dialer) pollNodes(ctx context.Context, members []cluster.Node, poll *ViewPoll) (newest *cluster.View) {
	ctx, cancel := context.WithTimeout(ctx, nodeViewTimeout)
	defer cancel()
	known := d.Views.Get()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, member := range members {
		requests.Go(func() {
			view, isConfirmed, err := d.requestPeerView(ctx, member, known)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				if poll.Err = err; errors.Is(err, apierror.HistoryMismatch) {
					poll.ForeignNodes = append(poll.ForeignNodes, member.ID)
				}
				return
			}
			if known.PredatesBootstrap(view) {
				poll.ForeignNodes = append(poll.ForeignNodes, member.ID)
				return
			}
			if newest == nil || view.Version > newest.Version {
				newest = view
			}
			d.Views.Offer(member.ID, view)
			if view.HistoryID == d.Views.Get().HistoryID {
				poll.Responders, poll.IsConfirmed = append(poll.Responders, member.ID), poll.IsConfirmed || isConfirmed
			}
		})
	}
	requests.Wait()
	return newest
}

// requestPeerView names no target, because a member that has taken over the address serves as well.
func (d *Dialer) requestPeerView(ctx context.Context, member cluster.Node, known *cluster.View) (*cluster.View, bool, error) {
	version := known.Version
	if known.HistoryID == "" {
		version = 0 // versions are comparable only within a history
	}
	// Unlike newViewRequest, this keeps the connection, because a node's polls repeat.
	request := Request{Method: http.MethodGet, Path: fmt.Sprintf("%s?newer_than=%d", PeerViewPath, version), Header: http.Header{}}
	// The response can make this node accept tokens, so `token revoke` must be able to learn its port from the responder.
	d.setSourceHeaders(request.Header)
	response, err := d.requestView(ctx, d.getNodeURL(member).String(), request, known)
	if err != nil {
		return nil, false, err
	}
	isConfirmed := response.Header.Get(ConfirmedHeader) != ""
	if response.StatusCode == http.StatusNoContent {
		return known, isConfirmed, response.Body.Close()
	}
	view, err := decodePeerView(response)
	return view, isConfirmed, err
}

// PeerView is the response at PeerViewPath. The JSON of View omits fields that nodes need.
// It only gives the cluster version to a node of an earlier release, which cannot decode Encoded.
type PeerView struct {
	*cluster.View
	Encoded []byte `json:"encoded"`
}

// NewPeerView encodes view.
func NewPeerView(view *cluster.View) PeerView { return PeerView{view, codec.Append(nil, view)} }

func decodePeerView(response *http.Response) (*cluster.View, error) {
	defer response.Body.Close()
	received := PeerView{View: new(cluster.View)}
	if err := decodeViewBody(response, &received); err != nil {
		return nil, err
	}
	if received.ClusterVersion > cluster.SupportedVersion {
		return received.View, nil
	}
	var view cluster.View
	if err := codec.Decode(received.Encoded, &view); err != nil {
		return nil, fmt.Errorf("decode the cluster view: %w", err)
	}
	return &view, nil
}

func (d *Dialer) requestView(ctx context.Context, baseURL string, request Request, known *cluster.View) (*http.Response, error) {
	httpRequest, err := d.newHTTPRequest(ctx, baseURL, request)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set(ClusterHeader, known.ClusterID)
	httpRequest.Header.Set(HistoryHeader, known.HistoryID)
	return d.roundTrip(httpRequest)
}
