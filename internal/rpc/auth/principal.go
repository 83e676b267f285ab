// Package auth holds credentials, tokens and the rules for who may do what.
package auth

import (
	"context"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Access is a level of permission. Each level includes the ones below it.
type Access uint8

// The access levels. Tokens carry Reader, Writer or Admin. Node is for holders
// of a host certificate, and for everyone in a cluster without credentials.
const (
	Public Access = iota
	Reader
	Writer
	Admin
	Node
)

var accessNames = [...]string{"public", "reader", "writer", "admin", "node"}

func (a Access) String() string { return accessNames[a] }

// Principal is the authenticated sender of a request.
type Principal struct {
	Access Access
	// TokenID is empty for Public and Node.
	TokenID string
	// Agent limits a Writer to one agent name, or, with a final *, to a name prefix.
	Agent string
	Scope protocol.Scope
}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the principal of a request's context, or a Public one.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalKey{}).(Principal)
	return principal
}

// Check returns an error unless p has the required access.
func (p Principal) Check(required Access) error {
	switch {
	case p.Access >= required:
		return nil
	case p.Access == Public:
		return apierror.New(apierror.Unauthenticated, "this request needs a token: send the header Authorization: Bearer, or set CUTLOG_TOKEN")
	default:
		return apierror.New(apierror.PermissionDenied, "this request needs the role %s, and token %s has the role %s",
			required, p.TokenID, p.Access)
	}
}

// CheckWrite returns an error unless p may write the agent's log.
func (p Principal) CheckWrite(agent string) error {
	if p.Access != Writer {
		return p.Check(Writer)
	}
	if prefix, isPrefix := strings.CutSuffix(p.Agent, "*"); agent == p.Agent || isPrefix && strings.HasPrefix(agent, prefix) {
		return nil
	}
	return apierror.New(apierror.PermissionDenied, "token %s may write as %q, not as agent %.128q", p.TokenID, p.Agent, agent)
}

// ApplyScope makes the leader sign p's scope into the grant that message asks for, and removes from message a grant with another scope.
// The log server then refuses the record, and the writer opens a new segment. That happens when a local proxy changes its token.
func (p Principal) ApplyScope(message protocol.Message) {
	if p.Access == Node {
		return
	}
	switch message := message.(type) {
	case *protocol.Append:
		message.Grant = p.filterGrant(message.Grant)
	case *protocol.QueryAppend:
		message.Grant = p.filterGrant(message.Grant)
	case *protocol.AcquireLog:
		message.Scope = p.Scope
	case *protocol.OpenSegment:
		message.Scope = p.Scope
	case *protocol.RelayRequest:
		p.ApplyScope(message.Request)
	}
}

func (p Principal) filterGrant(grant protocol.Grant) protocol.Grant {
	if grant.GetScope() != p.Scope {
		return nil
	}
	return grant
}

// CheckUnlimitedWrite returns an error unless p may do what affects every path. action completes "may not".
func (p Principal) CheckUnlimitedWrite(action string) error {
	if p.Scope.WritePrefixes != "" {
		return apierror.New(apierror.PermissionDenied, "token %s may write only below %q, so it may not %s",
			p.TokenID, p.Scope.ListWritePrefixes(), action)
	}
	return nil
}

// CheckMessage returns an error unless p may send message. Types that are not
// listed here are for nodes only, so a new type is safe by default.
func (p Principal) CheckMessage(message protocol.Message) error {
	if p.Access == Node {
		return nil
	}
	switch message := message.(type) {
	case *protocol.Append:
		// The log server verifies the grant's MAC, which covers this name.
		return p.CheckWrite(message.Grant.GetAgent())
	case *protocol.QueryAppend:
		return p.CheckWrite(message.Grant.GetAgent())
	case *protocol.RelayRequest:
		if message.Request == nil {
			return p.Check(Reader)
		}
		return p.CheckMessage(message.Request)
	case *protocol.AcquireLog:
		if message.Gateway != 0 {
			return p.Check(Node)
		}
		return p.CheckWrite(message.Agent)
	case *protocol.OpenSegment:
		return p.CheckWrite(message.Agent)
	case *protocol.ReleaseSegment:
		return p.CheckWrite(message.Agent)
	case *protocol.RenewSegment:
		return p.CheckWrite(message.Agent)
	case *protocol.ProbeRoll:
		return p.CheckWrite(message.Agent)
	case *protocol.AnnounceDurable:
		return p.CheckWrite(message.Agent)
	case *protocol.WatchOutcomes, *protocol.QueryOutcomes, *protocol.QueryChange, *protocol.QueryRecord,
		*protocol.QueryLog, *protocol.QueryTail:
		return p.Check(Reader)
	default:
		return p.Check(Node)
	}
}
