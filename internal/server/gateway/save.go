package gateway

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/saver"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/gateway/connectivity"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// maxCachedAgents bounds each table that is keyed by agent. An evicted writer
	// releases its log, and the agent's next save takes the log over again.
	maxCachedAgents = 100_000
	// minSaveTimeout lets a request with a shorter timeout, which only means not
	// to wait for an outcome, still get its acknowledgement or its receipt.
	minSaveTimeout = 250 * time.Millisecond
	// forwardPrefix replaces /v1 in a save that another gateway forwards.
	forwardPrefix = "/internal"
)

// saveService serves the routes under /v1/agents.
type saveService struct {
	self     cluster.NodeID
	dialer   *transport.Dialer
	saver    *saver.Saver
	reader   *reader.Reader
	control  *control.Client
	bodies   bodyReader
	liveness livenessMonitor
	metrics  *saveMetrics

	// writers orders the local writers by use.
	writers *lru.Cache[string, struct{}]
	// owners may be stale.
	owners *lru.Cache[string, control.LogOwner]
	// announced holds the durable sequences that Go clients have announced.
	announced *lru.Cache[string, uint64]

	mutex     sync.Mutex
	takeovers map[string]*takeover
}

func newAgentCache[V any](onEviction func(string, V)) *lru.Cache[string, V] {
	cache, _ := lru.NewWithEvict(maxCachedAgents, onEviction) // fails only for a size below 1
	return cache
}

func newSaveService(environment *node.Environment, contentReader *reader.Reader) *saveService {
	s := &saveService{
		self: environment.Self.ID, dialer: environment.Dialer, reader: contentReader, control: control.NewClient(environment.Dialer),
		saver: saver.New(saver.Config{
			Dialer: environment.ClientDialer, Encoder: contentReader.Encoder(), Gateway: environment.Self.ID, HandlePanic: node.ExitOnPanic,
		}),
		bodies:   newBodyReader(),
		liveness: livenessMonitor{dialer: environment.Dialer, connectivity: connectivity.NewMonitor(environment), self: environment.Self.ID},
		owners:   newAgentCache[control.LogOwner](nil), announced: newAgentCache[uint64](nil), takeovers: map[string]*takeover{},
	}
	s.writers = newAgentCache(func(name string, _ struct{}) {
		if agent := s.saver.FindAgent(name); agent != nil {
			agent.Release()
		}
	})
	s.metrics = newSaveMetrics(environment.Metrics, s.saver)
	return s
}

func (s *saveService) registerRoutes(environment *node.Environment) {
	environment.Handle("GET /v1/agents/{agent}", auth.Reader, s.serveEpoch)
	environment.Handle("POST /v1/agents/{agent}/open", auth.Writer, s.serveOpen)
	environment.Handle("PUT /v1/agents/{agent}/changes/{sequence}", auth.Writer, s.serveSave)
	environment.Handle("GET /v1/agents/{agent}/changes/{sequence}", auth.Reader, s.serveReceipt)
	environment.Handle("PUT "+forwardPrefix+"/agents/{agent}/changes/{sequence}", auth.Node, s.serveForwardedSave)
	environment.Handle("GET "+saver.DurablePath, auth.Reader, s.serveDurable)
}

// changeTarget is the URL of a request about one change.
type changeTarget struct {
	agent           string
	sequence        uint64
	waitsForOutcome bool
	timeout         time.Duration
}

var waitParameter = []string{"wait"}

func parseSequence(text string) (uint64, error) {
	sequence, err := strconv.ParseUint(text, 10, 64)
	if err != nil || sequence == 0 {
		return 0, apierror.New(apierror.InvalidArgument, "sequence is %.32q, expected an integer from 1", text)
	}
	return sequence, nil
}

// parseSaveQuery is parseQuery with a timeout of at least minSaveTimeout.
func parseSaveQuery(request *http.Request, parameters []string) (url.Values, time.Duration, error) {
	query, timeout, err := parseQuery(request, parameters)
	return query, max(timeout, minSaveTimeout), err
}

func parseChangeTarget(request *http.Request) (target changeTarget, err error) {
	target = changeTarget{agent: request.PathValue("agent"), waitsForOutcome: request.Method == http.MethodPut, timeout: defaultTimeout}
	if err = change.ValidateAgentName(target.agent); err != nil {
		return target, err
	}
	if target.sequence, err = parseSequence(request.PathValue("sequence")); err != nil || request.URL.RawQuery == "" {
		return target, err
	}
	query, timeout, err := parseSaveQuery(request, waitParameter)
	if err != nil {
		return target, err
	}
	target.timeout = timeout
	switch wait := query.Get("wait"); wait {
	case "":
	case "outcome", "durable":
		target.waitsForOutcome = wait == "outcome"
	default:
		return target, apierror.New(apierror.InvalidArgument, "wait is %.32q, expected outcome or durable", wait)
	}
	return target, nil
}

func (s *saveService) serveSave(writer http.ResponseWriter, request *http.Request) error {
	startTime := time.Now()
	receipt, err := s.runSave(writer, request, s.routeSave)
	s.metrics.observeSave(receipt, err, time.Since(startTime))
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, change.NewJSONReceipt(receipt))
}

// serveForwardedSave never forwards or takes over, so a save makes at most one hop.
func (s *saveService) serveForwardedSave(writer http.ResponseWriter, request *http.Request) error {
	receipt, err := s.runSave(writer, request, s.saveLocally)
	if err == nil {
		_, _ = writer.Write(codec.Append(nil, &receipt)) // fails only if the peer is gone
	}
	return err
}

// saveCall is one decoded save.
type saveCall struct {
	changeTarget
	epoch   uint64
	request saver.Request
	body    *requestBody
	// mayBeInFlight is set once a forwarded copy has had no definite answer.
	mayBeInFlight bool
}

// releaseContent frees the memory of a save that needs no further attempt.
func (c *saveCall) releaseContent() {
	c.request = saver.Request{}
	c.body.release()
}

func (s *saveService) runSave(writer http.ResponseWriter, request *http.Request, save func(context.Context, *saveCall) (change.Receipt, error)) (receipt change.Receipt, err error) {
	call := new(saveCall)
	if call.changeTarget, err = parseChangeTarget(request); err != nil {
		return receipt, err
	}
	if err = auth.GetPrincipal(request.Context()).CheckWrite(call.agent); err != nil {
		return receipt, err
	}
	if call.body, err = s.bodies.readBody(writer, request, call.timeout); err != nil {
		return receipt, err
	}
	defer call.releaseContent()
	if call.epoch, call.request, err = decodeChange(call.body.data, call.body.getSpareCapacity()); err != nil {
		return receipt, err
	}
	if err = call.request.Validate(call.sequence); err != nil {
		return receipt, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), call.timeout)
	defer cancel()
	return save(ctx, call)
}

func (s *saveService) serveReceipt(writer http.ResponseWriter, request *http.Request) error {
	target, err := parseChangeTarget(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), target.timeout)
	defer cancel()
	receipt, err := s.saver.GetReceipt(ctx, target.agent, target.sequence)
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, change.NewJSONReceipt(s.completeReceipt(ctx, target, receipt)))
}

// completeReceipt waits for the outcome if the request asks for it. After a timeout the receipt stays durable.
func (s *saveService) completeReceipt(ctx context.Context, target changeTarget, receipt change.Receipt) change.Receipt {
	if target.waitsForOutcome && receipt.Status == change.StatusDurable {
		if published, err := s.saver.WaitUntilPublished(ctx, receipt); err == nil {
			return published
		}
	}
	return receipt
}

// serveDurable answers from memory. Its failure is Unavailable, because another gateway may know more.
func (s *saveService) serveDurable(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	agent := query.Get("agent")
	sequence, err := parseSequence(query.Get("sequence"))
	if err != nil {
		return err
	}
	found, isDurable := s.saver.FindLocalChange(agent, sequence)
	if !isDurable {
		if announced, _ := s.announced.Get(agent); announced < sequence {
			return apierror.New(apierror.Unavailable, "this gateway does not know change %d of agent %.128q to be durable", sequence, agent)
		}
		// A local change at this sequence may be that of a replaced writer.
		found = saver.NewDurableChange(agent, sequence)
	}
	_, _ = writer.Write(codec.Append(nil, &found)) // fails only if the client is gone
	return nil
}

func (s *saveService) handleMessages(messages []protocol.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, message := range messages {
		announcement, ok := message.(*protocol.AnnounceDurable)
		if ok && change.ValidateAgentName(announcement.Agent) == nil {
			previous, _ := s.announced.Peek(announcement.Agent)
			s.announced.Add(announcement.Agent, max(previous, announcement.Sequence))
		}
	}
}
