package gateway_test

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRequestsAreObeyedOrRefused(t *testing.T) {
	t.Parallel()
	f := startReadFixture(t)
	t.Run("arguments", f.testUnusableArguments)
	t.Run("conditions and ranges", f.testConditionsAndRanges)
	t.Run("malformed and truncated requests", f.testMalformedRequests)
}

func (f readFixture) testUnusableArguments(t *testing.T) {
	for expectedStatus, requests := range map[int][]string{
		http.StatusBadRequest: {
			"GET /v1/files/run.sh?at=", "GET /v1/archive?at=", "GET /v1/tree?at", "GET /v1/head?at=", "GET /v1/diff?from=0&to=",
			"GET /v1/history?from=", "GET /v1/history?to=", "GET /v1/history?limit=", "GET /v1/history?limit=0", "GET /v1/archive?mtime=",
			"GET /v1/tree?depth=", "GET /v1/head?timeout=", "GET /v1/agents/bob/changes/1?wait=", `GET /v1/archive {"paths":["run.sh"]}`,
			"GET /v1/head at=1", `POST /v1/agents/bob/open {"previous_epoch":0}`, `DELETE /v1/tags/a {"position":1}`,
		},
		http.StatusNotFound: {"GET /v1/archive?prefix=missing", "GET /v1/archive?prefix=run.sh", "GET /v1/archive?prefix=src&at=0"},
		http.StatusOK: {
			"GET /v1/archive?prefix=&at=0", "GET /v1/history?agent=&path=&prefix=", "POST /v1/agents/carol/open {}",
			`POST /v1/archive {"paths":[]}`,
		},
	} {
		for _, request := range requests {
			fields := append(strings.Fields(request), "")
			response := f.sendRequest(t, fields[0], fields[1], fields[2])
			assert.Equal(t, expectedStatus, response.status, "%s: %.200q", request, response.body)
		}
	}
	assert.Contains(t, f.sendRequest(t, "POST", "/v1/tokens?role=writer&agents=a", "").body, "unknown query parameter")
	assert.Equal(t, "2", f.getOK(t, "/v1/head?at=2").header.Get("Cutlog-Position"))
}

func (f readFixture) testConditionsAndRanges(t *testing.T) {
	entityTag := fmt.Sprintf(`"%x"`, sha256.Sum256([]byte("#!/bin/sh")))
	for _, test := range []struct {
		method, path   string
		header         []string
		expectedStatus int
	}{
		{"GET", "run.sh", []string{"Range", "bytes=-0"}, http.StatusRequestedRangeNotSatisfiable},
		{"GET", "run.sh", []string{"Range", "bytes=100-"}, http.StatusRequestedRangeNotSatisfiable},
		{"GET", "run.sh", []string{"Range", "bytes=-0,0-0"}, http.StatusPartialContent},
		{"GET", "empty", []string{"Range", "bytes=-5"}, http.StatusOK},
		{"GET", "run.sh", []string{"If-Match", `"other"`, "If-None-Match", entityTag}, http.StatusPreconditionFailed},
		{"GET", "run.sh", []string{"If-None-Match", `"other"`}, http.StatusOK},
		{"HEAD", "run.sh", []string{"If-Match", `"other"`}, http.StatusPreconditionFailed},
		{"HEAD", "run.sh", []string{"If-Match", entityTag, "Range", "bytes=0-0"}, http.StatusOK},
		{"HEAD", "run.sh", []string{"If-None-Match", "*"}, http.StatusNotModified},
	} {
		response := f.sendRequest(t, test.method, "/v1/files/"+test.path, "", test.header...)
		assert.Equal(t, test.expectedStatus, response.status, test)
		if test.method == "GET" && test.expectedStatus >= http.StatusBadRequest {
			assert.Contains(t, response.body, `{"error":{"code":"invalid_argument"`, test)
		}
	}
}

// openRawResponse sends request as it is. If isTruncated, it then closes its direction of the connection.
func (f readFixture) openRawResponse(t *testing.T, request string, isTruncated bool) *http.Response {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.Servers[0], "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	if isTruncated {
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	return response
}

// A truncated request may be the retry of a save that applied, so its error must leave the outcome unknown.
func (f readFixture) testMalformedRequests(t *testing.T) {
	const rest = " HTTP/1.1\r\nHost: localhost\r\n"
	const save = "PUT /v1/agents/bob/changes/1" + rest
	for request, expectedError := range map[string]string{
		"GET /v1/files/100%" + rest + "\r\n":                                           "400 invalid_argument",
		"GET /v1/head" + rest + "Padding: " + strings.Repeat("x", 40_000) + "\r\n\r\n": "431 limit_exceeded",
		"GET /v1/head" + rest + strings.Repeat("A: b\r\n", 300):                        "431 limit_exceeded",
		save + "Content-Le":                                   "503 unavailable",
		save + "Content-Length: 100\r\n\r\n{":                 "503 unavailable",
		save + "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n": "503 unavailable",
	} {
		response := f.openRawResponse(t, request, strings.HasPrefix(expectedError, "503"))
		body, _ := io.ReadAll(response.Body) // the assertions cover a short body
		response.Body.Close()
		expectedStatus, expectedCode, _ := strings.Cut(expectedError, " ")
		assert.Equal(t, expectedStatus, fmt.Sprint(response.StatusCode), "%.100q", request)
		assert.Contains(t, string(body), `{"error":{"code":"`+expectedCode, "%.100q", request)
		assert.NotEmpty(t, response.Header.Get("Cutlog-History"), "%.100q", request)
	}
}
