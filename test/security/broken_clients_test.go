package security

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// sendRawRequest writes text to a new TLS connection.
func sendRawRequest(t *testing.T, c *testcluster.Cluster, node *testcluster.Node, text string) net.Conn {
	roots, err := auth.LoadRoots(c.CAFile)
	require.NoError(t, err)
	connection, err := (&tls.Dialer{Config: auth.NewClientTLS(roots)}).DialContext(t.Context(), "tcp", node.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.(*tls.Conn).NetConn().Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
	_, _ = io.WriteString(connection, text) // the node may refuse the request before its end
	return connection
}

func readStatusCode(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // the connection is closed
	require.NoError(t, err)
	return response.StatusCode
}

func openRawStream(t *testing.T, c *testcluster.Cluster, node *testcluster.Node, token string, frames []byte) net.Conn {
	dialer := c.Connect(c.Token)
	defer dialer.Close()
	connection := sendRawRequest(t, c, node, fmt.Sprintf(
		"GET %s HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n%s: %s\r\n\r\n",
		transport.StreamPath, transport.StreamProtocol, token, transport.HistoryHeader, dialer.Views.Get().HistoryID))
	require.Equal(t, http.StatusSwitchingProtocols, readStatusCode(t, connection))
	_, err := connection.Write(frames)
	require.NoError(t, err)
	return connection
}

// encodeFrameStart returns the length and the tag of a frame.
func encodeFrameStart(message protocol.Message, length uint32) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, length), protocol.AppendMessage(nil, message)[0])
}

func encodeFrame(message protocol.Message) []byte {
	encoded := protocol.AppendMessage(nil, message)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

func requireClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	_, err := io.Copy(io.Discard, connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s keeps the connection open", connection.RemoteAddr())
}

func saveRandomFile(t *testing.T, store *client.Client, path string, size int) {
	ctx, data := testcluster.NewContext(t), make([]byte, size)
	rand.Read(data)
	agent, err := store.OpenAgent(ctx, path)
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, data, client.BaseVersion(0))}})
	require.NoError(t, err)
}

func TestUnfinishedRequestsWithoutATokenAreBounded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls", "--resolvers", "1")
	var manyFields strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&manyFields, "%x:\r\n", index)
	}
	var connections []net.Conn
	for _, role := range cluster.Roles {
		node := c.ListNodes(role)[0]
		for _, path := range []string{"/healthz", "/metrics", "/"} {
			for _, field := range []string{"Content-Length: 1", "Transfer-Encoding: chunked"} {
				connections = append(connections, sendRawRequest(t, c, node, "GET "+path+" HTTP/1.1\r\nHost: node\r\n"+field+"\r\n\r\n"))
			}
		}
		response, _ := io.ReadAll(sendRawRequest(t, c, node, "GET /healthz HTTP/1.0\r\n"+manyFields.String()+"\r\n"))
		require.NotContains(t, string(response), "200 OK", role)
	}
	for _, connection := range connections {
		requireClosed(t, connection)
	}
}

func TestForbiddenFrameIsRefusedFromItsTag(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls", "--resolvers", "1")
	writer := createToken(t, c, "--role", "writer", "--agent", "a").Token
	for _, role := range cluster.Roles {
		frames := [][]byte{
			encodeFrameStart(&protocol.ReportTails{}, 128<<20), encodeFrameStart(&protocol.ReportTails{}, 100),
			encodeFrameStart(&protocol.CallRequest{}, 128<<20), encodeFrameStart(&protocol.WatchOutcomes{}, 128<<20),
		}
		if role != cluster.LogServer {
			frames = append(frames, encodeFrameStart(&protocol.Append{}, 128<<20))
		}
		for _, frame := range frames {
			requireClosed(t, openRawStream(t, c, c.ListNodes(role)[0], writer, frame))
		}
	}
}

func TestStalledLargeFramesDoNotStopLargeSaves(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	writer := createToken(t, c, "--role", "writer", "--agent", "a").Token
	for _, node := range c.ListNodes(cluster.LogServer) {
		for _, length := range []uint32{change.MaxChangeBytes, 8 << 20} {
			for range 100 {
				openRawStream(t, c, node, writer, encodeFrameStart(&protocol.Append{}, length))
			}
		}
	}
	store := c.Dial()
	saveRandomFile(t, store, "medium", 1<<20)
	saveRandomFile(t, store, "large", 40<<20)
}

// readSlowly reads 16 KiB in each interval until the connection ends, which keeps the kernel from closing it.
func readSlowly(connection net.Conn, interval time.Duration) {
	for err := error(nil); err == nil; time.Sleep(interval) {
		_, err = io.CopyN(io.Discard, connection, 16<<10)
	}
}

func TestSlowReaderOfALargeFileDoesNotStopOtherReads(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	sizes, store := map[string]int{"small": 100, "large": 100 << 20}, c.Dial()
	for path, size := range sizes {
		saveRandomFile(t, store, path, size)
	}
	request := protocol.ReadFiles{At: protocol.PositionSelector{Mode: protocol.AtHead}, WithContent: true}
	request.Files = []protocol.FileQuery{{Path: "large"}}
	var frames []byte
	for number := range uint64(6) {
		call := &protocol.CallRequest{Number: number, Call: protocol.ReadFilesCall.ID, Body: codec.Append(nil, &request)}
		frames = append(frames, encodeFrame(call)...)
	}
	for _, node := range c.ListNodes(cluster.Indexer) {
		connection := openRawStream(t, c, node, c.Token, frames)
		var length uint32
		require.NoError(t, binary.Read(connection, binary.LittleEndian, &length))
		require.Greater(t, int(length), sizes["large"])
		require.NoError(t, connection.SetDeadline(time.Time{}))
		go readSlowly(connection, 16*time.Millisecond)
	}
	require.Len(t, c.Run("cat", "small"), sizes["small"])
	// The slow reader needs 100 s for one response, so a read that waits for it fails.
	require.Len(t, c.Run("cat", "large"), sizes["large"])
}

func TestRevocationStopsAWriterThatDoesNotRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	token, leader := createToken(t, c, "--role", "writer", "--agent", "a"), c.WaitForLeader()
	// The responses exceed the socket's buffers, so the leader's write blocks.
	var frames []byte
	for number := range uint64(30_000) {
		call := &protocol.CallRequest{Number: 1 + number, Call: protocol.GetView.ID, Body: codec.Append(nil, &protocol.ViewRequest{})}
		frames = append(frames, encodeFrame(call)...)
	}
	connection := openRawStream(t, c, leader, token.Token, frames)
	time.Sleep(time.Second)
	revokeEverywhere(t, c, newHTTPClient(t, c), token)
	var err error
	for ; err == nil; time.Sleep(50 * time.Millisecond) {
		_, err = connection.Write(encodeFrame(&protocol.AcquireLog{Agent: "a", Writer: 1}))
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	response, err := sendRequest(t, newHTTPClient(t, c), http.MethodGet, c.Servers[0]+"/v1/agents/a", c.Token)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.JSONEq(t, `{"epoch": 0}`, string(body), "the revoked token has opened the log")
}
