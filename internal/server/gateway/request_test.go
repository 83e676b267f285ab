package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

func TestJSONBodiesAreDecodedExactlyOrRefused(t *testing.T) {
	decodePaths := func(text string) ([]string, error) {
		var body struct {
			Paths []string `json:"paths"`
		}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(text))
		_, err := newMemory(t.TempDir(), spoolBytes).readJSON(httptest.NewRecorder(), request, 100, &body)
		return body.Paths, err
	}
	for _, text := range []string{`{"paths":["a\udce9"]}`, "{\"paths\":[\"a\xe9\"]}", `{"paths":["a"],"paths":["b"]}`, `{"paths":[]} 1`} {
		_, err := decodePaths(text)
		require.ErrorIs(t, err, apierror.InvalidArgument, text)
	}
	paths, err := decodePaths("\ufeff" + `{"paths":["\ud83d\ude00"]}` + "\r\n")
	require.NoError(t, err)
	require.Equal(t, []string{"\U0001F600"}, paths)
}
