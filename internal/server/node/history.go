package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	supersededRemedy = "if the cluster was bootstrapped again or restored, stop the node and empty that directory; " +
		"for a copy from the restored backup, run `cutlog cluster restore-copies --history ID` with the others' ID instead"
	unconfirmedCopyDetail = "its data directory is a copy, and it waits for a sequencer leader to confirm its history"
	lostHistoryDetail     = `the sequencers have lost commits; see "Lost commits" in docs/restore-copies.md`
)

// probePaths describe the process, and hold nothing of a history.
var probePaths = []string{"/healthz", "/readyz", "/metrics"}

// isHistoryVerified reports whether the cluster has the node's history ID, as far as the node has heard since it started.
// The ID on its disk may be that of an earlier bootstrap. In a copy it is the original's, whose nodes would serve this node's clients.
func (p *process) isHistoryVerified() bool {
	return p.polled.Err() != nil && p.Views.Get().HistoryID != "" && !p.isSuperseded.Load() && p.heartbeats.Witness.MayServeClients()
}

func (p *process) newUnverifiedError() error {
	if p.heartbeats.Witness.IsHistoryLost() {
		return apierror.New(apierror.Unavailable, "%s serves no client: %s", p.Self.Name, lostHistoryDetail)
	}
	return apierror.New(apierror.Unavailable, "%s has no history ID that the sequencers confirm; %s", p.Self.Name, p.describeUnconfirmedView())
}

func (p *process) describeSupersededHistory() string {
	return fmt.Sprintf("its data directory holds history %q, but the other members hold another; %s",
		p.Views.Get().HistoryID, supersededRemedy)
}

// setHistoryHeader never lets a client learn an unverified ID, because the client would keep to it.
func (p *process) setHistoryHeader(writer http.ResponseWriter, request *http.Request) {
	historyID := p.Views.Get().HistoryID
	if !p.isHistoryVerified() && request.Header.Get(transport.HistoryHeader) != historyID {
		historyID = ""
	}
	writer.Header()[transport.HistoryHeader] = []string{historyID}
}

// checkHistory refuses a request that names another history, and a request for data while the node's own is unverified.
// checkStreamHistory covers the messages of the streams that it accepts.
func (p *process) checkHistory(request *http.Request) error {
	expected, path := request.Header.Get(transport.HistoryHeader), transport.GetTargetPath(request)
	if !p.isHistoryVerified() && slices.Contains(probePaths, path) {
		return nil
	}
	if p.isSuperseded.Load() {
		return p.newUnverifiedError()
	}
	isPublicRoute := strings.HasPrefix(path, "/v1/") || strings.HasPrefix(path, "/page/")
	if isPublicRoute && !p.isHistoryVerified() {
		p.waitForVerifiedHistory(request)
	}
	isVerified, actual := p.isHistoryVerified(), p.Views.Get().HistoryID
	isMismatch := expected != "" && actual != "" && expected != actual
	if isMismatch && transport.IsNodeStream(request) {
		wakeup.Notify(p.foreignNodeSeen)
	}
	// The view and the status tell an operator why the cluster has not formed.
	needsData := isPublicRoute && path != transport.ViewPath && path != "/v1/status"
	switch {
	case !isVerified && (isMismatch || needsData):
		return p.newUnverifiedError()
	case isMismatch:
		return newHistoryMismatchError(expected, p.Self.Name, actual)
	case actual == "" && expected != "" && !transport.IsNodeStream(request):
		return p.newUnverifiedError() // the sender would take any response for one of its own history
	case actual == "" && request.URL.Path == transport.StreamPath:
		go p.closeOnHistoryID(request)
	}
	return nil
}

func (p *process) waitForVerifiedHistory(request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), getConfirmationTimeout(request))
	defer cancel()
	select {
	case <-p.polled.Done():
		p.Views.WaitForHistoryID(ctx)
	case <-ctx.Done():
	}
}

// closeOnHistoryID makes the peer repeat the handshake, and tells it that messages were dropped.
func (p *process) closeOnHistoryID(upgrade *http.Request) {
	if p.Views.WaitForHistoryID(upgrade.Context()) != "" {
		upgrade.Context().Value(connectionKey{}).(net.Conn).Close()
	}
}

// checkStreamHistory has the results of transport.Endpoint.CheckAccess.
func (p *process) checkStreamHistory(upgrade *http.Request, message protocol.Message) (isTrusted bool, err error) {
	sender, receiver, isNode := upgrade.Header.Get(transport.HistoryHeader), p.Views.Get().HistoryID, transport.IsNodeStream(upgrade)
	switch isAdmissible := IsAdmissible(message, sender, receiver); {
	case isAdmissible && (isNode || p.isHistoryVerified()):
		return sender != "" && sender == receiver, nil
	case isAdmissible && isCallOf(message, recoveryCalls...):
		return false, nil
	case isNode:
		return false, transport.ErrMessageDropped // the stream stays open, because it delivers the ID
	case p.isHistoryVerified():
		return false, apierror.New(apierror.Unavailable, "the stream was not opened with history ID %s", receiver)
	}
	return false, p.newUnverifiedError()
}

func (p *process) checkStream(upgrade *http.Request, message protocol.Message) (isTrusted bool, err error) {
	hasSameHistory, err := p.checkStreamHistory(upgrade, message)
	if err != nil {
		return false, err
	}
	isTrusted, err = p.checkStreamAccess(upgrade, message)
	return isTrusted && hasSameHistory, err
}

// pollOnForeignNodes notices a new bootstrap as soon as its sequencers connect. Their first leader leaves time for that before it serves.
func (p *process) pollOnForeignNodes(ctx context.Context) {
	for retry.Sleep(ctx, minPollInterval) {
		select {
		case <-p.foreignNodeSeen:
			p.pollHistory(ctx)
		case <-ctx.Done():
		}
	}
}

// pollHistory polls for the view, and records whether the cluster still has the node's history.
// A later poll can undo the verdict, so foreign nodes at the members' addresses stop nothing for good.
func (p *process) pollHistory(ctx context.Context) transport.ViewPoll {
	poll := p.Dialer.PollViews(ctx)
	view := p.Views.Get()
	hasMajority := func(nodes []cluster.NodeID) bool {
		return view.HasVoterMajority(func(voter cluster.NodeID) bool { return slices.Contains(nodes, voter) })
	}
	switch {
	case view.Version > 0 && hasMajority(poll.Responders):
		p.isSuperseded.Store(false)
		p.markPolled()
	// The second condition covers a history whose voters had replaced those of the cluster file.
	case hasMajority(poll.ForeignNodes), len(poll.ForeignNodes) > max(len(poll.Responders), 1):
		if !p.isSuperseded.Swap(true) {
			p.Logger.Error("refusing all requests", "cause", p.describeSupersededHistory())
			p.listener.closeConnections()
		}
	}
	return poll
}

func (p *process) handleVerdict(verdict *protocol.HistoryVerdict) {
	witness := &p.heartbeats.Witness
	wasLost := witness.IsHistoryLost()
	witness.HandleVerdict(p.Boot, verdict)
	wakeup.Notify(p.witnessChanged)
	if witness.IsHistoryLost() && !wasLost {
		p.Logger.Error("refusing all clients", "cause", lostHistoryDetail)
		p.listener.closeConnections()
	}
}

func newHistoryMismatchError(expected, holder, actual string) error {
	return apierror.New(apierror.HistoryMismatch,
		"the request is for history %.64q, but %s holds history %s; the cluster was re-created, so earlier positions and versions do not apply",
		expected, holder, actual)
}
