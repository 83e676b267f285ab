package apitest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransportFailsResponsesThatViolateTheDescription(t *testing.T) {
	checked, err := NewTransport("../../../api/openapi.yaml", http.DefaultTransport)
	require.NoError(t, err)
	for _, example := range []struct {
		path                             string
		status                           int
		contentType, body, expectedError string
	}{
		{"/v1/tags", 200, "application/json", `{"tags":[]}`, ""},
		{"/v1/tags", 200, "application/json", `{"tags":null}`, "want array"},
		{"/v1/tags", 201, "application/json", `{"tags":[]}`, "status 201"},
		{"/v1/tags", 404, "text/plain", "absent", "content type"},
		{"/v1/files/a/b", 409, "application/json", `{"error":{"code":"other","message":""}}`, "must be one of"},
		{"/v1/tree", 200, "application/x-ndjson", "{\"end\":true}\n{\"end\":false}\n", "violates"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", example.contentType)
			writer.WriteHeader(example.status)
			_, _ = io.WriteString(writer, example.body)
		}))
		response, err := (&http.Client{Transport: checked}).Get(server.URL + example.path)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		server.Close()
		if example.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, example.expectedError)
		}
	}
}
