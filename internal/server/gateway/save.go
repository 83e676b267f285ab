package gateway

import (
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
	"github.com/civet-labs/cutlog/internal/server/gateway/connectivity"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// minSaveTimeout lets a request with a shorter timeout, which only means not
// to wait for an outcome, still get its acknowledgement or its receipt.
const minSaveTimeout = 250 * time.Millisecond

// saveService serves the routes under /v1/agents.
type saveService struct {
	saver   *save.Saver
	reader  *reader.Reader
	bodies  bodyReader
	metrics *saveMetrics
}

func newSaveService(environment *node.Environment, contentReader *reader.Reader, monitor *connectivity.Monitor) *saveService {
	saver := save.New(save.Config{
		Dialer: environment.ClientDialer, Cache: contentReader.GetCache(),
		Gateway: environment.Self.ID, Responder: environment.Sender, Connectivity: monitor, HandlePanic: node.ExitOnPanic,
	})
	return &saveService{saver: saver, reader: contentReader, bodies: newBodyReader(), metrics: newSaveMetrics(environment.Metrics, saver)}
}

func (s *saveService) registerRoutes(environment *node.Environment) {
	environment.Handle("GET /v1/agents/{agent}", auth.Reader, s.serveEpoch)
	environment.Handle("POST /v1/agents/{agent}/open", auth.Writer, s.serveOpen)
	environment.Handle("PUT /v1/agents/{agent}/changes/{sequence}", auth.Writer, s.serveSave)
	environment.Handle("GET /v1/agents/{agent}/changes/{sequence}", auth.Reader, s.serveReceipt)
}

// changeTarget is the URL of a request about one change.
type changeTarget struct {
	save.Target
	timeout time.Duration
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
	target.Agent, target.WaitsForOutcome, target.timeout = request.PathValue("agent"), request.Method == http.MethodPut, defaultTimeout
	if err = change.ValidateAgentName(target.Agent); err != nil {
		return target, err
	}
	if target.Sequence, err = parseSequence(request.PathValue("sequence")); err != nil || request.URL.RawQuery == "" {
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
	return node.WriteJSON(writer, change.NewJSONReceipt(receipt))
}

func (s *saveService) runSave(writer http.ResponseWriter, request *http.Request) (receipt change.Receipt, err error) {
	target, err := parseChangeTarget(request)
	if err != nil {
		return receipt, err
	}
	if err = auth.GetPrincipal(request.Context()).CheckWrite(target.Agent); err != nil {
		return receipt, err
	}
	body, err := s.bodies.readBody(writer, request, target.timeout)
	if err != nil {
		return receipt, err
	}
	defer body.release()
	epoch, decoded, err := decodeChange(body.data, body.getSpareCapacity())
	if err != nil {
		return receipt, err
	}
	if err = decoded.Validate(target.Sequence); err != nil {
		return receipt, err
	}
	var onDurable func()
	if body.budget != nil {
		onDurable = func() {
			clear(decoded.Files)
			body.release()
		}
	}
	ctx, cancel := context.WithTimeout(request.Context(), target.timeout)
	defer cancel()
	s.reader.LoadDeltaBases(ctx, decoded.Files, reader.DefaultBaseTimeout)
	pending, err := s.saver.EncodeSave(target.Target, epoch, &decoded)
	if err != nil {
		return receipt, err
	}
	return preferReceipt(s.saver.RouteSave(ctx, pending, onDurable))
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
	return node.WriteJSON(writer, change.NewJSONReceipt(receipt))
}
