package gateway_test

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestHeadOfAFollowLeavesItsConnectionUsable(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(c.Servers[0], "http://"))
	require.NoError(t, err)
	defer connection.Close()
	deadline, _ := ctx.Deadline()
	require.NoError(t, connection.SetDeadline(deadline))
	responses := bufio.NewReader(connection)
	for _, target := range []string{"/v1/history?follow=true", "/v1/history?follow=true&to=99", "/healthz"} {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, c.Servers[0]+target, nil)
		require.NoError(t, err)
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(responses, request)
		require.NoError(t, err, target)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, target)
	}
}
