package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// Agents run cat and put most often. Through a local proxy these use its HTTP API, and so its cache and its connections.
// Each tunnel of the Go client would cost a TLS handshake (journal/local-proxy.md).

// proxyAttemptTimeout is the longest wait that one request asks for.
const proxyAttemptTimeout = 10 * time.Second

// sendToProxy repeats request until the proxy gives a definite response, or ctx ends.
// After isRepeated, an earlier attempt may have taken effect.
func sendToProxy(ctx context.Context, dialer *transport.Dialer, request transport.Request, query url.Values) (
	header http.Header, body []byte, isRepeated bool, err error,
) {
	path := request.Path
	for delays := retry.NewNetworkBackoff(); ; isRepeated = true {
		request.Path = path + "?" + query.Encode()
		var response *http.Response
		if response, err = dialer.SendToGateway(ctx, request); err == nil {
			header = response.Header
			body, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if err == nil {
			return header, body, isRepeated, nil
		} else if cause := apierror.From(err); cause.Code != apierror.Unavailable || !retry.Sleep(ctx, delays.NextBackOff()) {
			return nil, nil, isRepeated, cause
		}
	}
}

// newProxyQuery asks the proxy to respond before the deadline of ctx, so that its error names the cause.
func newProxyQuery(ctx context.Context) url.Values {
	deadline, _ := ctx.Deadline()
	return url.Values{"timeout": {min(max(time.Until(deadline)*9/10, 0), proxyAttemptTimeout).String()}}
}

// readThroughProxy leaves every long wait to the Go client, whose timeouts follow a transfer's progress.
func readThroughProxy(ctx context.Context, dialer *transport.Dialer, path, at string) (file reader.File, _ error) {
	ctx, cancel := context.WithTimeout(ctx, reader.QueryGrace/2)
	defer cancel()
	request := transport.Request{Method: http.MethodGet, Path: (&url.URL{Path: "/v1/files/" + path}).EscapedPath()}
	header, content, _, err := sendToProxy(ctx, dialer, request, url.Values{"timeout": {"0s"}, "at": {cmp.Or(at, "head")}})
	if err != nil {
		return file, err
	}
	file.Path, file.Content, file.Size = path, content, uint64(len(content))
	file.Version, err = strconv.ParseUint(header.Get("Cutlog-Version"), 10, 64)
	return file, errors.Join(err, file.Mode.UnmarshalText([]byte(header.Get("Cutlog-Mode"))),
		file.SHA256.UnmarshalText([]byte(strings.Trim(header.Get("ETag"), `"`))))
}

// proxyAgent is an epoch that a proxy has opened.
type proxyAgent struct {
	dialer       *transport.Dialer
	name, route  string
	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
}

func openThroughProxy(ctx context.Context, dialer *transport.Dialer, name string) (*proxyAgent, error) {
	if err := change.ValidateAgentName(name); err != nil {
		return nil, err
	}
	agent := &proxyAgent{dialer: dialer, name: name, route: "/v1/agents/" + strings.ReplaceAll(name, ".", "%2E")}
	_, body, _, err := sendToProxy(ctx, dialer, transport.Request{Method: http.MethodPost, Path: agent.route + "/open"}, newProxyQuery(ctx))
	if err != nil {
		return nil, err
	}
	return agent, json.Unmarshal(body, agent)
}

func encodePut(epoch uint64, message string, put *save.File) ([]byte, error) {
	file := map[string]any{"op": put.Kind, "path_base64": []byte(put.Path), "content_base64": append([]byte{}, put.Content...)}
	if put.Mode != change.ModeKeep {
		file["mode"] = put.Mode
	}
	if put.BaseSequence != 0 {
		file["base_sequence"] = put.BaseSequence
	} else {
		file["base_version"] = put.BaseVersion
	}
	return json.Marshal(map[string]any{"epoch": epoch, "message_base64": []byte(message), "files": []any{file}})
}

// savePut has the errors of client.Agent.Save. wait is "outcome" or "durable".
func (a *proxyAgent) savePut(ctx context.Context, message string, put *save.File, wait string) (receipt client.Receipt, err error) {
	request := transport.Request{Method: http.MethodPut, Path: fmt.Sprint(a.route, "/changes/", a.NextSequence)}
	if request.Body, err = encodePut(a.Epoch, message, put); err != nil {
		return receipt, err
	}
	for receipt.Sequence = a.NextSequence; receipt.Status == 0 || receipt.Status == client.StatusDurable && wait == "outcome"; {
		query := newProxyQuery(ctx)
		query.Set("wait", wait)
		_, body, isRepeated, err := sendToProxy(ctx, a.dialer, request, query)
		switch {
		case err == nil:
			err = json.Unmarshal(body, &receipt)
		case errors.Is(err, apierror.SequenceReused):
			err = apierror.New(apierror.Fenced, "another writer of agent %s has saved sequence %d", a.name, a.NextSequence)
		case errors.Is(err, apierror.Fenced), errors.Is(err, apierror.SequenceExpired):
		case receipt.Status != 0:
			err = apierror.New(apierror.Unavailable, "agent %s: change %d is durable, but has no outcome yet", a.name, a.NextSequence)
		case isRepeated && !errors.Is(err, apierror.Unavailable):
			err = apierror.New(apierror.Unavailable, "%v; an earlier attempt has no response", err)
		}
		if err != nil {
			return receipt, err
		}
	}
	return receipt, nil
}
