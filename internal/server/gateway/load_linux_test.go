package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// loadFixture runs many HTTP clients that pause.
type loadFixture struct {
	*testcluster.Cluster
	t     testing.TB
	agent *client.Agent
	http  *http.Transport
}

func startLoadFixture(t testing.TB) loadFixture {
	c := testcluster.Start(t, "--sequencers", "1")
	agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "loader")
	require.NoError(t, err)
	// A fixed receive buffer keeps the kernel from accepting a whole response for a paused client.
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(128 << 10)
	}
	return loadFixture{c, t, agent, &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

func newRandomReader(seed, size int) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), int64(size))
}

// saveFiles saves the files directory/0 and so on, in changes of filesPerChange.
func (f loadFixture) saveFiles(directory string, fileCount, filesPerChange, size int) {
	var operations []client.Operation
	for index := range fileCount {
		data := make([]byte, size)
		_, _ = newRandomReader(index, size).Read(data)
		operations = append(operations, client.Put(fmt.Sprint(directory, "/", index), data, client.Base{}))
		if len(operations) == filesPerChange {
			_, err := f.agent.Save(testcluster.NewContext(f.t), client.Change{Files: operations})
			require.NoError(f.t, err)
			operations = nil
		}
	}
}

func (f loadFixture) openBody(method, target string, body io.Reader) (*bufio.Reader, error) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Servers[0]+target, body)
	if err != nil {
		return nil, err
	}
	response, err := f.http.RoundTrip(request) //nolint:bodyclose // the test's context closes it
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: status %d: %s", method, target, response.StatusCode, text)
	}
	return bufio.NewReader(response.Body), nil
}

func (f loadFixture) runClients(clientCount int, runClient func(index int) error) {
	var group errgroup.Group
	for index := range clientCount {
		group.Go(func() error { return runClient(index) })
	}
	require.NoError(f.t, group.Wait())
}

// startDownloads replaces # in target with the client's index. A request with a body is a POST.
func (f loadFixture) startDownloads(clientCount int, target, body string) []*bufio.Reader {
	bodies, method := make([]*bufio.Reader, clientCount), http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	f.runClients(clientCount, func(index int) (err error) {
		bodies[index], err = f.openBody(method, strings.ReplaceAll(target, "#", fmt.Sprint(index)), strings.NewReader(body))
		return err
	})
	return bodies
}

// checkPausedDownloads requires that a new client is served while the others pause, and that a paused one then gets the same response.
func (f loadFixture) checkPausedDownloads(paused []*bufio.Reader, target, body string) {
	f.runClients(len(paused), func(index int) error {
		_, err := paused[index].Peek(paused[index].Size())
		return err
	})
	var checksums []uint32
	for _, response := range append(f.startDownloads(1, target, body), paused[0]) {
		for prefix, _ := response.Peek(5); bytes.Equal(prefix, []byte(`{"pro`)); prefix, _ = response.Peek(5) {
			_, _ = response.ReadString('\n')
		}
		checksum := crc32.NewIEEE()
		size, err := io.Copy(checksum, response)
		require.NoError(f.t, err)
		require.GreaterOrEqual(f.t, size, int64(1<<20))
		checksums = append(checksums, checksum.Sum32())
	}
	require.Equal(f.t, checksums[0], checksums[1])
}

func (f loadFixture) pauseDownloads(clientCount int, target, body string) {
	f.checkPausedDownloads(f.startDownloads(clientCount, target, body), target, body)
}

// uploadFiles saves files as a new agent, with a chunked body. It calls pause before the body's last bytes.
func (f loadFixture) uploadFiles(agent string, fileCount, size int, pause func()) error {
	if _, err := f.openBody(http.MethodPost, "/v1/agents/"+agent+"/open?timeout=1m", nil); err != nil {
		return err
	}
	body, output := io.Pipe()
	go func() {
		defer output.Close()
		for index, prefix := 0, `{"epoch":1,"files":[`; index < fileCount; index, prefix = index+1, `"},` {
			fmt.Fprintf(output, `%s{"op":"put","path":"%s/%d","base_version":0,"content_base64":"`, prefix, agent, index)
			buffered := bufio.NewWriterSize(output, 64<<10)
			encoder := base64.NewEncoder(base64.StdEncoding, buffered)
			_, _ = io.Copy(encoder, newRandomReader(index, size))
			encoder.Close()
			buffered.Flush()
		}
		pause()
		fmt.Fprint(output, `"}]}`)
	}()
	_, err := f.openBody(http.MethodPut, "/v1/agents/"+agent+"/changes/1?timeout=30s", body)
	return err
}

// pauseUploads requires that a new upload succeeds while the others pause, and that those succeed afterwards.
func (f loadFixture) pauseUploads(clientCount, size int) {
	paused, resumed := make(chan struct{}, 2*clientCount), make(chan struct{})
	f.runClients(clientCount+1, func(index int) error {
		if index < clientCount {
			defer func() { paused <- struct{}{} }()
			return f.uploadFiles(fmt.Sprint("paused", index), 1, size, func() { paused <- struct{}{}; <-resumed })
		}
		defer close(resumed)
		for range clientCount {
			<-paused
		}
		return f.uploadFiles("other", 1, size, func() {})
	})
}

func (f loadFixture) getPeakMemoryMiB(role cluster.Role) (peak int) {
	for _, node := range f.ListNodes(role) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(f.t, err)
		var kibibytes int
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, err = fmt.Sscan(value, &kibibytes)
		require.NoError(f.t, err)
		peak = max(peak, kibibytes>>10)
	}
	return peak
}

var longDirectory = strings.Repeat("d", 70)

var loadScenarios = map[string]func(loadFixture){
	"ArchivesOfLargeFile": func(f loadFixture) {
		f.saveFiles("d", 1, 1, 100<<20)
		f.pauseDownloads(50, "/v1/archive?mtime=1", "")
	},
	"DownloadsOfLargeFile": func(f loadFixture) {
		f.saveFiles("d", 1, 1, 100<<20)
		f.pauseDownloads(10, "/v1/files/d/0", "")
	},
	"DownloadsOfDistinctLargeFiles": func(f loadFixture) {
		f.saveFiles("d", 24, 1, 100<<20)
		f.pauseDownloads(24, "/v1/files/d/#", "")
	},
	"DownloadsOfMediumFile": func(f loadFixture) {
		f.saveFiles("d", 1, 1, 4<<20)
		f.pauseDownloads(1000, "/v1/files/d/0", "")
	},
	"ArchivesOfTree": func(f loadFixture) {
		f.saveFiles("d", 64, 16, 1<<20)
		f.pauseDownloads(1000, "/v1/archive?mtime=1", "")
	},
	"ArchivesOfPaths": func(f loadFixture) {
		f.saveFiles(longDirectory, 100_000, 10_000, 0)
		var paths []string
		for index := range 100_000 {
			paths = append(paths, fmt.Sprintf(`"%s/%d"`, longDirectory, index))
		}
		f.pauseDownloads(100, "/v1/archive?mtime=1", `{"paths":[`+strings.Join(paths, ",")+"]}")
	},
	"ListingsAndDiffs": func(f loadFixture) {
		f.saveFiles(longDirectory, 100_000, 10_000, 0)
		for _, target := range []string{"/v1/tree", "/v1/tree?depth=1&prefix=" + longDirectory, "/v1/diff?from=0"} {
			f.pauseDownloads(300, target, "")
		}
	},
	"FollowersOfLargeChange": func(f loadFixture) {
		const target = "/v1/history?follow=true&limit=1"
		followers := f.startDownloads(200, target, "")
		f.saveFiles(longDirectory, 100_000, 100_000, 0)
		f.checkPausedDownloads(followers, target, "")
	},
	"ReadersOfLargeChange": func(f loadFixture) {
		f.saveFiles(longDirectory, 100_000, 100_000, 0)
		f.pauseDownloads(100, "/v1/history", "")
		f.pauseDownloads(100, "/v1/history/1", "")
		f.startDownloads(100, "/v1/history/1/files/"+longDirectory+"/#", "")
	},
	"StalledFollowers": func(f loadFixture) {
		f.saveFiles(longDirectory, 100_000, 500, 0)
		f.pauseDownloads(2000, "/v1/history?follow=true&limit=200", "")
	},
	"PausedUpload":       func(f loadFixture) { f.pauseUploads(1, 16<<20) },
	"PausedLargeUploads": func(f loadFixture) { f.pauseUploads(16, 100<<20) },
	"PausedSmallUploads": func(f loadFixture) { f.pauseUploads(2000, 512<<10) },
	"LargestUploads": func(f loadFixture) {
		f.runClients(4, func(index int) error { return f.uploadFiles(fmt.Sprint("a", index), 2, 128<<20, func() {}) })
	},
}

func TestPausedClientsNeitherExhaustMemoryNorFailOthers(t *testing.T) {
	for _, name := range []string{
		"ArchivesOfLargeFile", "DownloadsOfLargeFile", "FollowersOfLargeChange", "ReadersOfLargeChange", "PausedUpload",
	} {
		t.Run(name, func(t *testing.T) {
			f := startLoadFixture(t)
			loadScenarios[name](f)
			if !testcluster.DetectsRaces() { // the detector's shadow memory is several times the heap
				require.Less(t, f.getPeakMemoryMiB(cluster.Gateway), 1<<10)
			}
		})
	}
}

// BenchmarkPeakMemory needs -benchtime 1x. Each node may map 4 GiB.
func BenchmarkPeakMemory(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(loadScenarios)) {
		b.Run(name, func(b *testing.B) {
			f := startLoadFixture(b)
			for _, node := range f.Nodes {
				require.NoError(b, unix.Prlimit(node.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 4 << 30, Max: 4 << 30}, nil))
			}
			defer func() { // also after a failure
				b.Logf("peak MiB: gateway %d, indexer %d, log server %d",
					f.getPeakMemoryMiB(cluster.Gateway), f.getPeakMemoryMiB(cluster.Indexer), f.getPeakMemoryMiB(cluster.LogServer))
			}()
			loadScenarios[name](f)
		})
	}
}
