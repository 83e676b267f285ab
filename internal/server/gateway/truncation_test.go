package gateway_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// HTTP/1.0, which nginx uses by default, ends a body by closing the connection.
func TestTruncatedArchiveFailsOverHTTP10(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.Indexer, cluster.Gateway} {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			f := startReadFixture(t)
			// 160 MiB exceed the socket buffers and what the gateway reads ahead.
			for index := range 80 {
				saveOperations(t, f.alice, client.Put(fmt.Sprint("large/", index), append(make([]byte, 2<<20), byte(index)), client.Base{}))
			}
			response := f.openRawResponse(t, "GET /v1/archive?timeout=8s HTTP/1.0\r\nHost: localhost\r\n\r\n", false)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			complete := f.openRawResponse(t, "GET /v1/archive?prefix=src HTTP/1.0\r\nHost: localhost\r\n\r\n", false)
			defer complete.Body.Close()
			body, err := io.ReadAll(complete.Body)
			require.NoError(t, err)
			require.Len(t, describeArchive(t, readResponse{status: complete.StatusCode, body: string(body)}), 1)

			for _, node := range f.ListNodes(role) {
				node.Kill()
			}
			byteCount, err := io.Copy(io.Discard, response.Body)
			require.Error(t, err, "the body ended after %d bytes", byteCount)
		})
	}
}

// GNU tar accepts a stream that ends between two members or inside a header, but not an invalid header.
func TestArchiveThatLosesItsIndexersEndsWithAnInvalidHeader(t *testing.T) {
	t.Parallel()
	f := startReadFixture(t)
	for index := range 80 {
		saveOperations(t, f.alice, client.Put(fmt.Sprint("large/", index), append(make([]byte, 2<<20), byte(index)), client.Base{}))
	}
	response := f.openResponse(t, http.MethodGet, "/v1/archive?timeout=8s", "")
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	for _, node := range f.ListNodes(cluster.Indexer) {
		node.Kill()
	}
	body, err := io.ReadAll(response.Body)
	require.Error(t, err, "the download fails too")
	archive := tar.NewReader(bytes.NewReader(body))
	for err = nil; err == nil; {
		_, err = archive.Next()
	}
	require.ErrorIs(t, err, tar.ErrHeader)
	require.Contains(t, string(body[len(body)-2048:]), `{"error":{"code":"unavailable"`)
}
