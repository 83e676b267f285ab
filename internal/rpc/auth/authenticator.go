package auth

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// Session is an authenticated principal.
type Session struct {
	Principal
	// Revoked ends when the token is revoked or expires. It is nil without a token.
	Revoked context.Context
	revoke  context.CancelFunc
}

// Authenticator identifies the senders of HTTP requests.
type Authenticator struct {
	credentials *Credentials // nil in a loopback cluster
	views       *cluster.ViewHolder

	mutex sync.RWMutex
	// sessions holds verified tokens only, so the unexpired tokens bound its size.
	sessions map[string]*Session
	// checkedView revokes none of sessions.
	checkedView *cluster.View
	// deliveredRevocations came from an operator, and may be missing from the view.
	deliveredRevocations []string
}

// NewAuthenticator returns an Authenticator. Run must be running for revocation to work.
func NewAuthenticator(credentials *Credentials, views *cluster.ViewHolder) *Authenticator {
	return &Authenticator{credentials: credentials, views: views, sessions: map[string]*Session{}}
}

var nodeSession, publicSession = &Session{Principal: Principal{Access: Node}}, &Session{}

// Authenticate returns the session of a request. A token takes precedence over
// a certificate, so that a gateway can forward a request with its sender's rights.
func (a *Authenticator) Authenticate(request *http.Request) (*Session, error) {
	if a.credentials == nil {
		return nodeSession, checkNotForged(request)
	}
	if header := request.Header.Get("Authorization"); header != "" {
		scheme, token, _ := strings.Cut(header, " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return nil, apierror.New(apierror.Unauthenticated, "the Authorization header must use the Bearer scheme")
		}
		return a.authenticateToken(token)
	}
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		return nodeSession, nil
	}
	return publicSession, nil
}

// RevokedError is Authenticate's error for a token that has a valid signature and is revoked.
type RevokedError struct{ Principal Principal }

func (e RevokedError) Error() string { return e.Unwrap().Error() }

func (e RevokedError) Unwrap() error {
	return apierror.New(apierror.Unauthenticated, "token %s is revoked", e.Principal.TokenID)
}

func (a *Authenticator) authenticateToken(token string) (*Session, error) {
	a.mutex.RLock()
	session, checkedView := a.sessions[token], a.checkedView
	a.mutex.RUnlock()
	if session != nil && checkedView == a.views.Get() && session.Scope.CheckExpiry() == nil {
		return session, nil
	}
	principal, err := a.verifySignature(token)
	if err = cmp.Or(err, principal.Scope.CheckExpiry()); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.endRevokedSessions()
	switch {
	case a.isRevoked(principal.TokenID):
		return nil, RevokedError{principal}
	case a.sessions[token] == nil:
		a.startSession(token, principal)
	}
	return a.sessions[token], nil
}

// startSession needs a.mutex.
func (a *Authenticator) startSession(token string, principal Principal) {
	session := &Session{Principal: principal}
	if a.sessions[token] = session; principal.Scope.ExpiryUnixSeconds == 0 {
		session.Revoked, session.revoke = context.WithCancel(context.Background())
		return
	}
	session.Revoked, session.revoke = context.WithDeadline(context.Background(), principal.Scope.GetExpiry())
	context.AfterFunc(session.Revoked, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.sessions, token)
	})
}

func (a *Authenticator) verifySignature(token string) (Principal, error) {
	if principal, err := verifyToken(a.credentials.Key, token); err == nil {
		return principal, nil
	}
	historyID := a.views.Get().HistoryID
	if historyID == "" {
		return Principal{}, apierror.New(apierror.Unavailable, "this node cannot verify the token until it has received the history ID")
	}
	return verifyToken(DeriveHistoryKey(a.credentials.Key, historyID), token)
}

// isRevoked needs a.mutex.
func (a *Authenticator) isRevoked(id string) bool {
	return slices.Contains(a.checkedView.RevokedTokens, id) || slices.Contains(a.credentials.RevokedTokens, id) ||
		slices.Contains(a.deliveredRevocations, id)
}

// RevokeToken makes this process refuse a token, whatever its view holds.
func (a *Authenticator) RevokeToken(id string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.endRevokedSessions(); !a.isRevoked(id) {
		a.deliveredRevocations, a.checkedView = append(a.deliveredRevocations, id), nil
		a.endRevokedSessions()
	}
}

// HasRevocationsBeyond reports whether this process refuses a token that view does not revoke.
func (a *Authenticator) HasRevocationsBeyond(view *cluster.View) bool {
	if a.credentials == nil {
		return false
	}
	a.mutex.Lock()
	knownIDs := slices.Concat(a.credentials.RevokedTokens, a.deliveredRevocations)
	a.mutex.Unlock()
	return len(view.ListUnrevokedTokens(knownIDs)) > 0
}

// endRevokedSessions needs a.mutex.
func (a *Authenticator) endRevokedSessions() {
	view := a.views.Get()
	if view == a.checkedView {
		return
	}
	a.checkedView = view
	for token, session := range a.sessions {
		if a.isRevoked(session.TokenID) {
			session.revoke()
			delete(a.sessions, token)
		}
	}
}

// Run ends the sessions of revoked tokens, until ctx ends.
func (a *Authenticator) Run(ctx context.Context) {
	a.views.Follow(ctx, func(*cluster.View) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.endRevokedSessions()
	})
}

// checkNotForged refuses what a web page can make a browser send to loopback:
// a foreign Host (DNS rebinding) or a foreign Origin.
func checkNotForged(request *http.Request) error {
	if !cluster.IsLoopbackAddress(request.Host) {
		return apierror.New(apierror.PermissionDenied,
			"Host is %.256q; a cluster without credentials serves only localhost and loopback addresses", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" && origin != "http://"+request.Host {
		return apierror.New(apierror.PermissionDenied, "Origin is %.256q; requests from other sites are refused", origin)
	}
	return nil
}
