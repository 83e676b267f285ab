package node

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// leaderViewTimeout is how long a node asks for the leader's view before it polls other nodes.
	leaderViewTimeout = 500 * time.Millisecond
	viewPollInterval  = 2 * time.Second
	// minPollInterval bounds the polls that connections from another history cause.
	minPollInterval = 100 * time.Millisecond
	// confirmationTimeout bounds a request's wait for a starting node to confirm its view or its history ID.
	confirmationTimeout = 3 * time.Second
)

// recoveryPaths and recoveryCalls let an operator diagnose and repair a cluster that has no leader.
// None returns stored content. checkStreamAccess limits a stream to recoveryCalls.
var (
	recoveryPaths = []string{transport.ViewPath, "/v1/status", "/metrics", "/readyz", transport.StreamPath}
	recoveryCalls = []protocol.CallID{protocol.GetView.ID, protocol.GetStatus.ID, protocol.OverrideGate.ID, protocol.FinishRestore.ID}
)

// confirmation tracks the evidence that the view is current. A starting node has none: its disk may
// be older than a revocation or a change of the membership (journal/revocation.md).
type confirmation struct {
	// polled ends once a majority of the voters had no newer view. That is all that can be known when the whole cluster restarts.
	polled context.Context
	// confirmed ends once the leader, or a node that was confirmed, had no newer view. It implies polled.
	confirmed                 context.Context
	markPolled, markConfirmed context.CancelFunc
}

func newConfirmation() (c confirmation) {
	c.confirmed, c.markConfirmed = context.WithCancel(context.Background())
	c.polled, c.markPolled = context.WithCancel(c.confirmed)
	return c
}

// synchronizeView confirms the view, and then polls for it whenever the sequencers' responses to heartbeats stop.
func (p *process) synchronizeView(ctx context.Context) {
	stride := time.Duration(p.Views.Get().ComputeControlStride())
	for timeout := leaderViewTimeout; ctx.Err() == nil && !p.confirmView(ctx, stride*timeout); timeout = min(2*timeout, viewPollInterval) {
	}
	p.sendHeartbeat()
	p.RunAtControlStride(ctx, viewPollInterval, func() {
		if view := p.Views.Get(); !p.heartbeats.AreAcknowledged(view) || p.isSuperseded.Load() || view.HistoryID == "" {
			p.pollHistory(ctx)
		}
	})
}

func (p *process) confirmView(ctx context.Context, timeout time.Duration) bool {
	leaderContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if p.sequencers.FetchCommittedView(leaderContext) != nil {
		<-leaderContext.Done() // a refusal returns at once
		if !p.pollHistory(ctx).IsConfirmed || p.isSuperseded.Load() {
			return false
		}
	}
	p.markConfirmed()
	return true
}

// hasJoined reports whether the view suffices for the node's work. Without credentials there is no revocation to miss.
func (p *process) hasJoined() bool {
	return p.isHistoryVerified() && (p.confirmed.Err() != nil || p.options.Credentials == nil)
}

func (p *process) describeUnconfirmedView() string {
	if p.isSuperseded.Load() {
		return p.describeSupersededHistory()
	}
	if p.heartbeats.Witness.IsHistoryLost() {
		return lostHistoryDetail
	}
	if p.GetOrigin() == protocol.OriginCopy {
		return unconfirmedCopyDetail
	}
	if p.polled.Err() != nil {
		return "it has not confirmed its view of the cluster since it started: it waits for a sequencer leader"
	}
	view := p.Views.Get()
	var names []string
	for _, id := range view.ListVoters() {
		voter, _ := view.FindNode(id)
		names = append(names, voter.Name)
	}
	text := "it has not confirmed its view of the cluster since it started: it waits for a majority of " + strings.Join(names, ", ")
	if view.Version == 0 {
		text += ", or, if the cluster is new, for `cutlog cluster bootstrap`"
	}
	return text
}

// authenticateRequest accepts a token only once the view, and so the list of revoked tokens, is known to be current.
func (p *process) authenticateRequest(request *http.Request) (*auth.Session, error) {
	if !p.mayHaveRevokedToken(request) {
		session, err := p.authenticator.Authenticate(request)
		if err == nil && session.Access == auth.Node && request.URL.Path == transport.PeerViewPath {
			p.Dialer.RecordSourceAddress(request) // the response can confirm the source's view
		}
		return session, err
	}
	required := p.confirmed
	if slices.Contains(recoveryPaths, transport.GetTargetPath(request)) {
		required = p.polled
	}
	if path := request.URL.Path; required.Err() == nil && (path == "/healthz" || path == "/readyz") {
		return new(auth.Session), nil
	}
	select {
	case <-required.Done():
		return p.authenticator.Authenticate(request)
	case <-request.Context().Done():
	case <-time.After(getConfirmationTimeout(request)):
	}
	return nil, unconfirmedViewError{p.newUnconfirmedError()}
}

// unconfirmedViewError is the refusal of any token by a node that is starting.
type unconfirmedViewError struct{ error }

func (e unconfirmedViewError) Unwrap() error { return e.error }

// getConfirmationTimeout obeys the request's timeout parameter. Its route refuses a malformed one.
func getConfirmationTimeout(request *http.Request) time.Duration {
	timeout, err := time.ParseDuration(request.URL.Query().Get("timeout"))
	if err != nil || timeout < 0 {
		return confirmationTimeout
	}
	return min(timeout, confirmationTimeout-reader.QueryGrace) + reader.QueryGrace
}

func (p *process) hasReaderToken(request *http.Request) bool {
	session, err := p.authenticator.Authenticate(request)
	return err == nil && session.Check(auth.Reader) == nil
}

func (p *process) newUnconfirmedError() error {
	return apierror.New(apierror.Unavailable, "%s cannot tell which tokens are revoked; %s", p.Self.Name, p.describeUnconfirmedView())
}

func (p *process) mayHaveRevokedToken(request *http.Request) bool {
	return p.options.Credentials != nil && p.confirmed.Err() == nil && request.Header.Get("Authorization") != ""
}

// checkStreamAccess verifies the token again once the view is confirmed, because a revocation closes the stream only a moment later.
func (p *process) checkStreamAccess(upgrade *http.Request, message protocol.Message) (isTrusted bool, err error) {
	if !p.mayHaveRevokedToken(upgrade) {
		_, err = p.authenticator.Authenticate(upgrade)
		return err == nil, err
	}
	if isCallOf(message, recoveryCalls...) {
		return false, nil
	}
	return false, p.newUnconfirmedError()
}
