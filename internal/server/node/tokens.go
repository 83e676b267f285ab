package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// RevocationPath, followed by a token ID, takes the PUT with which `token revoke` reaches a node that the leader does not.
const RevocationPath = "/internal/revocations/"

// RevocationReceipt is the response to that PUT, and means that Node refuses the token.
type RevocationReceipt struct {
	Node cluster.NodeID `json:"node"`
	// IsStarting means that the node refuses every token until it has confirmed its view, and has not stored the revocation.
	IsStarting bool `json:"is_starting,omitempty"`
	// RecordError says why the node's host has no record of the revocation.
	RecordError string `json:"record_error,omitempty"`
	// KnownAddresses has every address that the node knows for members, which differ between nodes during a port move.
	KnownAddresses map[cluster.NodeID][]string `json:"known_addresses,omitempty"`
}

// removalAcknowledgementTimeout covers an election, since the removed node may have been the leader.
const removalAcknowledgementTimeout = 5 * time.Second

func (p *process) serveRevocation(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	if err := cluster.ValidateTokenID(id); err != nil || p.options.Credentials == nil {
		return err
	}
	p.authenticator.RevokeToken(id)
	return WriteJSON(writer, p.recordRevocation(id, auth.GetPrincipal(request.Context())))
}

func (p *process) recordRevocation(id string, caller auth.Principal) *RevocationReceipt {
	receipt := &RevocationReceipt{Node: p.Self.ID, KnownAddresses: map[cluster.NodeID][]string{}}
	for _, member := range p.Views.Get().Nodes {
		// A revoked token can repeat this request for ever, so it learns only of ports that are moving.
		if addresses := p.Dialer.ListKnownAddresses(member.Address); len(addresses) > 1 || caller.TokenID != id && !member.Removed {
			receipt.KnownAddresses[member.ID] = addresses
		}
	}
	if err := auth.RecordRevocations(p.options.Credentials.Directory, []string{id}); err != nil {
		receipt.RecordError = err.Error()
	}
	return receipt
}

// buildReceiptOfRefusal returns nil unless request delivers a revocation, and refusal shows that this node does not accept that token.
func (p *process) buildReceiptOfRefusal(request *http.Request, refusal error) *RevocationReceipt {
	id, isDelivery := strings.CutPrefix(request.URL.Path, RevocationPath)
	if !isDelivery || request.Method != http.MethodPut {
		return nil
	}
	if _, isStarting := errors.AsType[unconfirmedViewError](refusal); isStarting {
		return &RevocationReceipt{Node: p.Self.ID, IsStarting: true}
	}
	revoked, isRevoked := errors.AsType[auth.RevokedError](refusal)
	if caller := revoked.Principal; isRevoked && caller.TokenID == id && caller.Check(auth.Admin) == nil {
		return p.recordRevocation(id, caller)
	}
	return nil
}

// cancelledWriteTimeout is how long a PUT whose token has ended may take to respond.
const cancelledWriteTimeout = 10 * time.Second

// watchRevocation ends request when revoked ends, unless stop was called. It closes the connection, but first cancels a PUT and
// lets it respond: a reverse proxy would repeat it at another gateway, whose 401 would deny a change that may be stored.
func watchRevocation(ctx context.Context, request *http.Request, revoked context.Context) (_ context.Context, stop func()) {
	connection := getConnection(request) // closing the TLS connection would first wait for the peer to read
	if request.Method != http.MethodPut {
		stopWatch := context.AfterFunc(revoked, func() { connection.Close() })
		return ctx, func() { stopWatch() }
	}
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	stopWatch := context.AfterFunc(revoked, func() {
		cancel()
		select {
		case <-finished:
		case <-time.After(cancelledWriteTimeout):
			connection.Close()
		}
	})
	return ctx, func() {
		stopWatch()
		close(finished)
		cancel()
	}
}

// acknowledgeRemoval records that this node accepts no token any more, so that revocations need not reach it. Its port must be closed.
func (p *process) acknowledgeRemoval(ctx context.Context) {
	p.listener.closeConnections()
	ctx, cancel := context.WithTimeout(ctx, removalAcknowledgementTimeout)
	defer cancel()
	if err := control.NewClient(p.ClientDialer).MarkNodesStopped(ctx, []cluster.Node{p.Self}); err != nil {
		p.Logger.Warn("cannot acknowledge the removal, so `token revoke` will need --assume-stopped for this node", "error", err)
	}
}

// writePrefixParameter is the only query parameter that may be repeated.
const writePrefixParameter = "write_prefix"

func (p *process) serveNewToken(writer http.ResponseWriter, request *http.Request) error {
	query, err := ParseQuery(request, []string{"role", "agent", "expires", writePrefixParameter})
	if err = cmp.Or(err, RefuseBody(request)); err != nil {
		return err
	}
	parsed := &protocol.TokenRequest{Role: query.Get("role"), Agent: query.Get("agent"), WritePrefixes: query[writePrefixParameter]}
	if text := query.Get("expires"); text != "" {
		lifetime, err := time.ParseDuration(text)
		if err != nil || lifetime < time.Second {
			return apierror.New(apierror.InvalidArgument, "expires is %.32q, expected a duration of at least 1s, such as 12h", text)
		}
		parsed.LifetimeSeconds = uint64((lifetime-1)/time.Second + 1)
	}
	token, err := p.createToken(request.Context(), parsed)
	if err != nil {
		return err
	}
	return WriteJSON(writer, auth.Token(*token))
}

func (p *process) createToken(ctx context.Context, request *protocol.TokenRequest) (*protocol.IssuedToken, error) {
	if p.options.Credentials == nil {
		return nil, apierror.New(apierror.InvalidArgument, "this cluster has no credentials, so it takes no tokens")
	}
	// A paused or partitioned gateway may have missed the caller's revocation, and a new token would outlast that.
	fetchContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var fetchError error
	if err := transport.Suspend(ctx, func() { fetchError = p.sequencers.FetchCommittedView(fetchContext) }); err != nil {
		return nil, err
	}
	if fetchError != nil {
		return nil, apierror.New(apierror.Unavailable, "creating a token needs the sequencer leader: %s", apierror.From(fetchError).Message)
	}
	view := p.Views.Get()
	if callerID := auth.GetPrincipal(ctx).TokenID; slices.Contains(view.RevokedTokens, callerID) {
		return nil, apierror.New(apierror.Unauthenticated, "token %s is revoked", callerID)
	}
	token, err := auth.CreateToken(auth.DeriveHistoryKey(p.options.Credentials.Key, view.HistoryID), auth.TokenRequest(*request))
	if err != nil {
		return nil, err
	}
	created, _ := auth.ParseToken(token.Token) // it is well-formed
	if own, expiry := auth.GetPrincipal(ctx).Scope, created.Scope.ExpiryUnixSeconds; own.ExpiryUnixSeconds != 0 &&
		(expiry == 0 || expiry > own.ExpiryUnixSeconds) {
		return nil, apierror.New(apierror.PermissionDenied, "this admin token expires at %s, so it may create only tokens that expire by then",
			own.GetExpiry().Format(time.RFC3339))
	}
	p.Logger.Info("token created", "token_id", token.ID, "role", request.Role, "agent", request.Agent,
		"lifetime_seconds", request.LifetimeSeconds, "write_prefixes", request.WritePrefixes)
	return new(protocol.IssuedToken(token)), nil
}
