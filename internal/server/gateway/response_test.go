package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeFileWaitsForOneTurnInEachMebibyte(t *testing.T) {
	response, turnCount := httptest.NewRecorder(), 0
	body := newBodyWriter(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	body.waitForTurn = func() error {
		turnCount++
		return nil
	}
	_, err := body.ReadFrom(bytes.NewReader(make([]byte, 3<<20+1)))
	require.NoError(t, err)
	require.Equal(t, 3<<20+1, response.Body.Len())
	require.Equal(t, 3, turnCount)
}
