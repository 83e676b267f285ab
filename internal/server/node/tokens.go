package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// RevocationPath, followed by a token ID, takes the PUT with which `token revoke` reaches a node that the leader does not.
const RevocationPath = "/internal/revocations/"

// NodeAddressHeader, in the response to that PUT, has a value "ID ADDRESS" for each address that the node knows for a member.
// During a port move, the node that the command must reach may listen at another port than the gateway knows.
const NodeAddressHeader = "Cutlog-Node-Address"

func (p *process) serveRevocation(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	if err := cluster.ValidateTokenID(id); err != nil || p.options.Credentials == nil {
		return err
	}
	p.authenticator.RevokeToken(id)
	p.recordRevocation(writer, id, auth.GetPrincipal(request.Context()))
	return nil
}

// recordRevocation responds to a failure with 507, because 503 means that the node is starting.
func (p *process) recordRevocation(writer http.ResponseWriter, id string, caller auth.Principal) {
	for _, member := range p.Views.Get().Nodes {
		addresses := p.Dialer.ListKnownAddresses(member.Address)
		if caller.TokenID == id && len(addresses) == 1 {
			continue // a revoked token can repeat this request for ever, so it learns only of ports that are moving
		}
		for _, address := range addresses {
			writer.Header().Add(NodeAddressHeader, fmt.Sprint(member.ID, " ", address))
		}
	}
	if err := auth.RecordRevocations(p.options.Credentials.Directory, []string{id}); err != nil {
		apierror.WriteResponseWithStatus(writer, http.StatusInsufficientStorage, err)
	}
}

// isSelfRevocation reports whether request delivers the revocation of caller's own admin token, which needs the result of the record too.
func isSelfRevocation(request *http.Request, caller auth.Principal) bool {
	return request.Method == http.MethodPut && request.URL.Path == RevocationPath+caller.TokenID && caller.Check(auth.Admin) == nil
}

func (p *process) serveNewToken(writer http.ResponseWriter, request *http.Request) error {
	query, err := ParseQuery(request, []string{"role", "agent"})
	if err = cmp.Or(err, RefuseBody(request)); err != nil {
		return err
	}
	token, err := p.createToken(request.Context(), &protocol.TokenRequest{Role: query.Get("role"), Agent: query.Get("agent")})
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
	p.Logger.Info("token created", "token_id", token.ID, "role", request.Role, "agent", request.Agent)
	return new(protocol.IssuedToken(token)), nil
}
