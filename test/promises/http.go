package promises

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"
)

var statusCodes = map[string]int{
	"invalid_argument": 400, "unauthenticated": 401, "permission_denied": 403, "not_found": 404, "position_not_published": 404,
	"fenced": 409, "sequence_gap": 409, "sequence_reused": 409, "limit_exceeded": 413, "overloaded": 429, "unavailable": 503,
	"agent_suspended": 403, "history_mismatch": 409, "position_expired": 410, "sequence_expired": 410, "content_redacted": 410,
	"content_lost": 410, "undecodable_content": 422,
}

// httpDriver uses one gateway and never retries.
type httpDriver struct {
	ctx           context.Context
	client        *http.Client
	server, token string
	// The client abandons a request after clientTimeout, even if the gateway is still working on it.
	serverTimeout, clientTimeout time.Duration
	// historyID, if set, is sent with each request.
	historyID string
}

func (r *run) newHTTPClient() *http.Client {
	transport := &http.Transport{MaxIdleConnsPerHost: 256}
	if r.cluster.CAFile != "" {
		certificate, err := os.ReadFile(r.cluster.CAFile)
		require.NoError(r.t, err)
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		require.True(r.t, transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate))
	}
	r.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// sendRequest calls read with every response but an error. It returns the header of an error too.
func (d httpDriver) sendRequest(method, path string, parameters url.Values, body []byte, read responseReader) (http.Header, error) {
	ctx, cancel := context.WithTimeout(d.ctx, d.clientTimeout)
	defer cancel()
	target := fmt.Sprintf("%s%s?timeout=%s&%s", d.server, (&url.URL{Path: path}).EscapedPath(), d.serverTimeout, parameters.Encode())
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, &failure{Code: "harness_error", Message: err.Error()}
	}
	if d.token != "" {
		request.Header.Set("Authorization", "Bearer "+d.token)
	}
	if d.historyID != "" {
		request.Header.Set("Cutlog-History", d.historyID)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return response.Header, read(response.Header, response.Body)
	}
	encoded, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	var decoded struct{ Error failure }
	if json.Unmarshal(encoded, &decoded) != nil || statusCodes[decoded.Error.Code] != response.StatusCode ||
		response.StatusCode == http.StatusTooManyRequests && response.Header.Get("Retry-After") == "" {
		return nil, &failure{Code: "malformed_error", Message: fmt.Sprintf("status %d with %q", response.StatusCode, encoded)}
	}
	return response.Header, &decoded.Error
}

func (d httpDriver) callJSON(method, path string, parameters url.Values, body []byte, result any) error {
	_, err := d.sendRequest(method, path, parameters, body, func(_ http.Header, body io.Reader) error {
		encoded, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(encoded, result); err != nil {
			return &failure{Code: "malformed_response", Message: err.Error()}
		}
		return nil
	})
	return err
}

func (d httpDriver) openAgent(agent string) (session, error) { return d.sendOpen(agent, nil) }

func (d httpDriver) sendOpen(agent string, parameters url.Values) (session, error) {
	var opened session
	err := d.callJSON(http.MethodPost, "/v1/agents/"+agent+"/open", parameters, nil, &opened)
	opened.save = d.joinEpoch(opened.Epoch).save
	return opened, err
}

// joinEpoch returns a session for an epoch that another driver may have opened.
func (d httpDriver) joinEpoch(epoch uint64) session {
	return session{Epoch: epoch, save: func(sequence uint64, proposed *proposal, wait string) (received receipt, err error) {
		body := []byte(formatJSON(proposed.buildBody(epoch)))
		err = d.callJSON(http.MethodPut, formatChangePath(proposed.agent, sequence), url.Values{"wait": {wait}}, body, &received)
		return received, err
	}}
}

func formatChangePath(agent string, sequence uint64) string {
	return fmt.Sprintf("/v1/agents/%s/changes/%d", agent, sequence)
}

func (d httpDriver) getReceipt(agent string, sequence uint64) (received receipt, err error) {
	err = d.callJSON(http.MethodGet, formatChangePath(agent, sequence), nil, nil, &received)
	return received, err
}

// readLines returns nil only for a stream that has its end marker.
func readLines[T any](body io.Reader, handle func(line T, progress *uint64)) error {
	for decoder := json.NewDecoder(body); ; {
		var encoded json.RawMessage
		var line T
		var marker struct {
			End      bool
			Progress *uint64
			Error    *failure
		}
		if err := decoder.Decode(&encoded); err != nil {
			return err
		}
		if err := errors.Join(json.Unmarshal(encoded, &marker), json.Unmarshal(encoded, &line)); err != nil {
			return &failure{Code: "malformed_line", Message: err.Error()}
		}
		if marker.Error != nil {
			return marker.Error
		} else if marker.End {
			_, err := io.Copy(io.Discard, body)
			return err
		}
		handle(line, marker.Progress)
	}
}

// responseReader consumes a body, which its caller closes.
type responseReader func(header http.Header, body io.Reader) error

func collectLines[T any](lines *[]T) responseReader {
	return func(_ http.Header, body io.Reader) error {
		return readLines(body, func(line T, _ *uint64) { *lines = append(*lines, line) })
	}
}

func (q query) buildParameters(positionName string) url.Values {
	parameters := url.Values{}
	if q.At != nil {
		parameters.Set(positionName, fmt.Sprint(*q.At))
	} else if q.MinPosition != nil {
		parameters = url.Values{"at": {"latest"}, "min_position": {fmt.Sprint(*q.MinPosition)}}
	}
	if q.Kind == "diff" || q.From != 0 {
		parameters.Set("from", fmt.Sprint(q.From))
	}
	if q.Prefix != nil {
		parameters.Set("prefix", string(q.Prefix))
	}
	if q.Kind != "history" {
		return parameters
	}
	for name, value := range map[string]string{
		"agent": q.Agent, "path": string(q.Path), "reverse": fmt.Sprint(q.Reverse), "limit": fmt.Sprint(q.Limit),
	} {
		if value != "" && value != "false" && value != "0" {
			parameters.Set(name, value)
		}
	}
	return parameters
}

func (d httpDriver) runQuery(q query) (received response, err error) {
	path, parameters := "/v1/"+q.Kind, q.buildParameters("at")
	var read responseReader = func(header http.Header, body io.Reader) error { return readFile(header, body, q, &received) }
	switch q.Kind {
	case "head":
		if err = d.callJSON(http.MethodGet, path, parameters, nil, &received.Head); err == nil {
			received.position = &received.Head.Position
		}
		return received, err
	case "file":
		path = "/v1/files/" + string(q.Path)
	case "put":
		path, parameters = fmt.Sprintf("/v1/history/%d/files/%s", *q.At, q.Path), nil
	case "tree":
		read = collectLines(&received.Entries)
	case "directory":
		parameters.Set("depth", "1")
		path, read = "/v1/tree", collectLines(&received.Entries)
	case "archive":
		read = func(_ http.Header, body io.Reader) error { return readArchive(body, &received) }
	case "search":
		parameters.Set("pattern", q.Text)
		parameters.Set("fixed", "true")
		read = collectLines(&received.Matches)
	case "diff":
		parameters, read = q.buildParameters("to"), collectLines(&received.Differences)
	case "history":
		parameters, read = q.buildParameters("to"), collectLines(&received.Changes)
	}
	header, err := d.sendRequest(http.MethodGet, path, parameters, nil, read)
	if position, parseError := strconv.ParseUint(header.Get("Cutlog-Position"), 10, 64); parseError == nil {
		received.position = &position
	}
	if q.Kind == "archive" && len(q.Prefix) > 0 {
		if getCode(err) == "not_found" {
			return received, nil // the model must have no file there either
		} else if err == nil && len(received.Archive) == 0 {
			return received, &failure{Code: "empty_archive", Message: "expected not_found"}
		}
	}
	for _, found := range received.Matches {
		if found.Unreadable != nil && err == nil {
			err = found.Unreadable
		}
	}
	return received, q.acceptAbsence(err)
}

// acceptAbsence makes not_found the empty response of a read of one file, or of a search.
func (q query) acceptAbsence(err error) error {
	if getCode(err) == "not_found" && (q.Kind == "file" || q.Kind == "put" || q.Kind == "search") {
		return nil
	}
	return err
}

func (q query) newFileResponse(version uint64, mode string, content []byte) []entry {
	if q.Kind == "put" {
		return []entry{{Size: len(content), SHA256: hashContent(content)}}
	}
	return []entry{{newPathField(string(q.Path)), version, mode, len(content), hashContent(content)}}
}

func readFile(header http.Header, body io.Reader, q query, received *response) error {
	content, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if tag := header.Get("ETag"); tag != strconv.Quote(hashContent(content)) {
		return &failure{Code: "wrong_etag", Message: tag}
	}
	version, _ := strconv.ParseUint(header.Get("Cutlog-Version"), 10, 64) // 0 fails the comparison
	received.Entries = q.newFileResponse(version, header.Get("Cutlog-Mode"), content)
	return nil
}

func readArchive(body io.Reader, received *response) error {
	for archive := tar.NewReader(body); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, body)
			return err
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(archive)
		if err != nil {
			return err
		}
		mode := "file"
		if header.Typeflag == tar.TypeSymlink {
			mode, content = "symlink", []byte(header.Linkname)
		} else if header.Mode&0o100 != 0 {
			mode = "executable"
		}
		received.Archive = append(received.Archive, archivedFile{header.Name, mode, hashContent(content)})
	}
}
