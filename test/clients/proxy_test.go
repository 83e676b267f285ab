package clients

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// fault serves one request. gateway passes it on.
type fault func(writer http.ResponseWriter, request *http.Request, gateway http.Handler)

// faultProxy is a reverse proxy whose gateway and fault can change.
type faultProxy struct {
	*httptest.Server
	t       *testing.T
	gateway atomic.Pointer[url.URL]
	fault   atomic.Pointer[fault]
}

func startFaultProxy(t *testing.T, gateway string) *faultProxy {
	p := &faultProxy{t: t}
	p.setGateway(gateway)
	p.removeFault()
	forwarder := &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(p.gateway.Load()) },
		Transport: &http.Transport{DisableKeepAlives: true}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
	}
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*p.fault.Load())(writer, request, forwarder)
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *faultProxy) setGateway(address string) {
	parsed, err := url.Parse(address)
	require.NoError(p.t, err)
	p.gateway.Store(parsed)
}

func (p *faultProxy) setFault(next fault) { p.fault.Store(&next) }
func (p *faultProxy) removeFault()        { p.setFault(forwardRequest) }

// alternateFaults gives the requests the faults in turn.
func (p *faultProxy) alternateFaults(faults ...fault) {
	var count atomic.Int64
	p.setFault(func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		faults[int(count.Add(1)-1)%len(faults)](writer, request, gateway)
	})
}

// holdFirstRequest cuts the first request that matches. The returned function then passes it on, as a paused gateway would.
func (p *faultProxy) holdFirstRequest(matches func(*http.Request) bool) (release func()) {
	var held atomic.Pointer[func()]
	p.setFault(func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if held.Load() != nil || !matches(request) {
			gateway.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // the test fails later if it is incomplete
		late := request.Clone(p.t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		held.Store(new(func() { gateway.ServeHTTP(httptest.NewRecorder(), late) }))
		panic(http.ErrAbortHandler)
	})
	return func() { (*held.Load())() }
}

func forwardRequest(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
	gateway.ServeHTTP(writer, request)
}

func dropRequest(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

func dropResponse(_ http.ResponseWriter, request *http.Request, gateway http.Handler) {
	gateway.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

// replaceResponse executes the request, and responds with a page of its own that looks like a final error.
func replaceResponse(statusCode int) fault {
	return func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		gateway.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, `{"error":{"code":"fenced","message":"not from a gateway"}}`)
	}
}

// insertText puts text before marker in the body of the response to a POST.
func insertText(marker, text string) fault {
	return func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		recorded := httptest.NewRecorder()
		gateway.ServeHTTP(recorded, request)
		body := recorded.Body.String()
		if request.Method == http.MethodPost {
			body = strings.Replace(body, marker, text+marker, 1)
		}
		writer.Header().Set("Cutlog-History", recorded.Header().Get("Cutlog-History"))
		writer.WriteHeader(recorded.Code)
		_, _ = io.WriteString(writer, body)
	}
}

// truncateResponse passes byteCount bytes of the body. It then cuts the connection, or with isClean ends the body as if it were complete.
func truncateResponse(byteCount int, isClean bool) fault {
	return func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		defer func() {
			if cause := recover(); cause != nil && !isClean {
				panic(cause)
			}
		}()
		gateway.ServeHTTP(&truncatingWriter{writer, byteCount}, request)
	}
}

type truncatingWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *truncatingWriter) WriteHeader(statusCode int) {
	w.Header().Del("Content-Length")
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingBytes)])
	w.remainingBytes -= count
	w.ResponseWriter.(http.Flusher).Flush()
	return count, err // the reverse proxy aborts after a short write
}
