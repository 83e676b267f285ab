package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// minSaveTimeout lets a request with a shorter timeout, which only means not
// to wait for an outcome, still get its acknowledgement or its receipt.
const minSaveTimeout = 250 * time.Millisecond

// maxSaveBodyBytes holds the largest change in base64, with its paths and field names.
const maxSaveBodyBytes = 400 << 20

// saveService serves the routes under /v1/agents.
type saveService struct {
	*service
	saver   *save.Saver
	metrics *saveMetrics
}

func newSaveService(environment *node.Environment, s *service) *saveService {
	config := save.Config{Dialer: environment.ClientDialer, Cache: s.reader.GetCache(), HandlePanic: node.ExitOnPanic}
	if config.IsProxy = s.connectivity == nil; !config.IsProxy {
		config.Gateway, config.Responder, config.Connectivity = environment.Self.ID, environment.Sender, s.connectivity
	}
	saver := save.New(config)
	return &saveService{s, saver, newSaveMetrics(environment.Metrics, saver)}
}

func (s *saveService) registerRoutes(environment *node.Environment) {
	environment.Handle("GET /v1/agents/{agent}", auth.Reader, s.serveEpoch)
	environment.Handle("POST /v1/agents/{agent}/open", auth.Writer, s.serveOpen)
	environment.Handle("PUT /v1/agents/{agent}/changes/{sequence}", auth.Writer, requireHistoryHeader(environment.Views, s.serveSave))
	environment.Handle("GET /v1/agents/{agent}/changes/{sequence}", auth.Reader, s.serveReceipt)
}

// changeTarget is the URL of a request about one change.
type changeTarget struct {
	save.Target
	timeout time.Duration
}

var saveParameters, receiptParameters = []string{"wait"}, []string{"wait", "epoch"}

func parseOrdinal(name, text string) (uint64, error) {
	ordinal, err := strconv.ParseUint(text, 10, 64)
	if err != nil || ordinal == 0 {
		return 0, apierror.New(apierror.InvalidArgument, "%s is %.32q, expected an integer from 1", name, text)
	}
	return ordinal, nil
}

// parseSaveQuery is parseQuery with a timeout of at least minSaveTimeout.
func parseSaveQuery(request *http.Request, parameters []string) (url.Values, time.Duration, error) {
	query, timeout, err := parseQuery(request, parameters)
	return query, max(timeout, minSaveTimeout), err
}

func parseChangeTarget(request *http.Request) (target changeTarget, err error) {
	target.Agent, target.WaitsForOutcome, target.timeout = request.PathValue("agent"), request.Method == http.MethodPut, defaultTimeout
	if err = change.ValidateAgentName(target.Agent); err != nil {
		return target, err
	}
	if target.Sequence, err = parseOrdinal("sequence", request.PathValue("sequence")); err != nil || request.URL.RawQuery == "" {
		return target, err
	}
	parameters := receiptParameters
	if request.Method == http.MethodPut {
		parameters = saveParameters
	}
	query, timeout, err := parseSaveQuery(request, parameters)
	if err == nil && query.Has("epoch") {
		target.QueriedEpoch, err = parseOrdinal("epoch", query.Get("epoch"))
	}
	if err != nil {
		return target, err
	}
	target.timeout = timeout
	switch wait := query.Get("wait"); wait {
	case "":
	case "outcome", "durable":
		target.WaitsForOutcome = wait == "outcome"
	default:
		return target, apierror.New(apierror.InvalidArgument, "wait is %.32q, expected outcome or durable", wait)
	}
	return target, nil
}

func (s *saveService) serveSave(writer http.ResponseWriter, request *http.Request) error {
	startTime := time.Now()
	receipt, err := s.runSave(writer, request)
	s.metrics.observeSave(receipt, err, time.Since(startTime))
	if err != nil {
		return err
	}
	return s.sendReceipt(writer, request, receipt)
}

func (s *saveService) runSave(writer http.ResponseWriter, request *http.Request) (receipt change.Receipt, err error) {
	target, err := parseChangeTarget(request)
	if err != nil {
		return receipt, err
	}
	if err = auth.GetPrincipal(request.Context()).CheckWrite(target.Agent); err != nil {
		return receipt, err
	}
	node.SetCaller(request, target.Agent)
	const memoryFactor = 2 // the content, with the body and later with the record
	body, err := s.readBody(writer, request, maxSaveBodyBytes, s.saves, memoryFactor)
	if err != nil {
		return receipt, err
	}
	defer body.release()
	pending, err := s.encodeSave(request.Context(), target, body)
	body.releaseData()
	if err = cmp.Or(err, request.Context().Err()); err != nil { // the token may have ended during the upload
		return receipt, err
	}
	// Only the record remains, which is compressed.
	body.reservation.shrinkTo(memoryFactor * int64(pending.GetRecordBytes()))
	var onDurable func()
	if body.reservation.budget != nil {
		onDurable = body.release
	}
	ctx, cancel := context.WithTimeout(request.Context(), target.timeout)
	defer cancel()
	return preferReceipt(s.saver.RouteSave(ctx, pending, onDurable))
}

func (s *saveService) encodeSave(ctx context.Context, target changeTarget, body *requestBody) (pending *save.Pending, err error) {
	var epoch uint64
	var decoded save.Request
	decodeBody := func() (err error) {
		if epoch, decoded, err = decodeChange(body.data, body.getSpareCapacity()); err != nil {
			return err
		}
		body.data = nil
		return decoded.Validate(target.Sequence)
	}
	if body.pooled != nil {
		err = s.scheduler.runWithPermit(ctx, saveClass, target.Agent, target.timeout, decodeBody)
	} else if err = s.scheduler.waitForTurn(ctx, saveClass, target.Agent, target.timeout); err == nil {
		err = decodeBody() // a large body would hold a permit for too long
	}
	if err != nil {
		return nil, err
	}
	s.reader.LoadDeltaBases(ctx, decoded.Files, reader.DefaultBaseTimeout)
	// A save keeps its reservation while it waits for a predecessor, which may need that memory.
	target.IsBacklogged = s.scheduler.isBacklogged() && !body.reservation.budget.hasWaiters()
	target.Scope = auth.GetPrincipal(ctx).Scope
	return s.saver.EncodeSave(target.Target, epoch, &decoded)
}

func (s *saveService) sendReceipt(writer http.ResponseWriter, request *http.Request, receipt change.Receipt) error {
	const memoryFactor, conflictBytes = 4, 128
	var memoryBytes int64
	for index := range receipt.Conflicts {
		memoryBytes += memoryFactor * int64(conflictBytes+len(receipt.Conflicts[index].Path))
	}
	if memoryBytes <= chunkBytes {
		return node.WriteJSON(writer, change.NewJSONReceipt(receipt))
	}
	return s.sendLargeJSON(writer, request, s.saves.selectTier(memoryBytes), memoryBytes, func() (any, error) {
		form := change.NewJSONReceipt(receipt)
		receipt = change.Receipt{}
		return form, nil
	})
}

// preferReceipt makes the durable receipt the result of a request whose outcome did not arrive in time.
func preferReceipt(receipt change.Receipt, err error) (change.Receipt, error) {
	if receipt.Status != 0 {
		return receipt, nil
	}
	return receipt, err
}

func (s *saveService) serveReceipt(writer http.ResponseWriter, request *http.Request) error {
	target, err := parseChangeTarget(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), target.timeout)
	defer cancel()
	receipt, err := preferReceipt(s.saver.GetReceipt(ctx, target.Target))
	if err != nil {
		return err
	}
	return s.sendReceipt(writer, request, receipt)
}
