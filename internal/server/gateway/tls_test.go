package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestFilesOfEverySizeArriveWholeOverTLS(t *testing.T) {
	c, ctx := testcluster.Start(t, "--tls", "--sequencers", "1"), testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	dialer, random := c.Connect(c.Token), rand.NewChaCha8([32]byte{})
	for _, size := range []int{3 << 20, 0, 1, 5000, 64 << 10, 64<<10 + 1, 1 << 20} {
		expected := make([]byte, size)
		_, _ = random.Read(expected)
		saveOperations(t, agent, client.Put(fmt.Sprint(size), expected, client.Base{}))
		request := transport.Request{Method: http.MethodGet, Path: fmt.Sprint("/v1/files/", size)}
		response, err := dialer.Do(ctx, c.GetNode("gateway-1").GetID(), request)
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), size)
	}
}
