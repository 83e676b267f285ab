package loadgen

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"net/http"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// maxRatePerClient keeps the shared clients' locks and sockets from limiting a run.
const maxRatePerClient = 100_000

// eventVisitor returns false to end a follow.
type eventVisitor func(client.HistoryEvent) bool

// connection is one process's access to the cluster, over either interface.
type connection interface {
	openAgent(ctx context.Context, name string) (writer agentWriter, nextSequence uint64, err error)
	// readHeadFile returns NotFound for an absent file.
	readHeadFile(ctx context.Context, path string) (client.File, error)
	// readLatestFile is readHeadFile at minPosition or later.
	readLatestFile(ctx context.Context, path string, minPosition uint64) (client.File, error)
	// waitForOutcome returns NotFound for a change that is not durable.
	waitForOutcome(ctx context.Context, agent string, sequence uint64) (client.Receipt, error)
	readTree(ctx context.Context, position uint64, directory string) (checker.Listing, error)
	// listDirectory yields the direct children of directory.
	listDirectory(ctx context.Context, position uint64, directory string) iter.Seq2[change.DirectoryEntry, error]
	listDifferences(ctx context.Context, from, to uint64, directory string) iter.Seq2[change.Difference, error]
	// searchFiles yields one match for each file below directory that contains text.
	searchFiles(ctx context.Context, position uint64, directory, text string) iter.Seq2[client.Match, error]
	followHistory(ctx context.Context, from uint64, visit eventVisitor) error
	close()
	// abort is close without releasing any agent.
	abort()
}

type connectionOptions struct {
	// index spreads the connections over the gateways and the shared clients.
	index    int
	isShared bool
	// isSerial means that an HTTP connection has one request, and so one save, in flight at a time.
	isSerial bool
	// cacheBytes and disableCache configure a Go client that is not shared.
	cacheBytes   int
	disableCache bool
}

// connections opens connections over the configured interface, and owns the shared ones.
type connections struct {
	config *Config
	// gateways is nil with the Go interface, and sharedClients is empty with HTTP.
	gateways      *gatewayPool
	sharedClients []*client.Client
	sharedHTTP    *http.Transport

	mutex   sync.Mutex
	closers []func()
}

func (c *connections) connect(ctx context.Context) (err error) {
	if c.config.Interface == InterfaceHTTP {
		if c.gateways, err = newGatewayPool(c.config.Client, probeTimeouts[c.config.Profile]); err != nil {
			return err
		}
		c.addCloser(c.gateways.close)
		c.sharedHTTP = c.gateways.newTransport()
		c.addCloser(c.sharedHTTP.CloseIdleConnections)
		return nil
	}
	clientCount := c.config.ClientCount
	if arrivals := c.config.getSchedule(); clientCount == 0 {
		clientCount = 1 + int(arrivals.getPeakRate()/maxRatePerClient)
	}
	c.sharedClients = make([]*client.Client, clientCount)
	for index := range c.sharedClients {
		if c.sharedClients[index], err = c.dialClient(ctx, c.config.Client); err != nil {
			return err
		}
	}
	return nil
}

func (c *connections) addCloser(closer func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closers = append(c.closers, closer)
}

func (c *connections) close() {
	var group sync.WaitGroup
	for _, closer := range c.closers {
		group.Go(closer)
	}
	group.Wait()
}

func (c *connections) dialClient(ctx context.Context, config client.Config) (*client.Client, error) {
	connection, err := client.Dial(ctx, config)
	if err == nil {
		c.addCloser(func() { connection.Close() })
	}
	return connection, err
}

// openConnection returns a connection that the caller closes.
func (c *connections) openConnection(ctx context.Context, options connectionOptions) (connection, error) {
	if c.gateways != nil {
		return c.openHTTPConnection(options), nil
	}
	if options.isShared {
		return goConnection{client: c.sharedClients[options.index%len(c.sharedClients)], isShared: true}, nil
	}
	config := c.config.Client
	config.CacheBytes, config.DisableCache = options.cacheBytes, options.disableCache
	opened, err := client.Dial(ctx, config)
	return goConnection{client: opened}, err
}

func (c *connections) openHTTPConnection(options connectionOptions) *httpConnection {
	opened := &httpConnection{
		pool: c.gateways, isSerial: options.isSerial, clientID: rand.Text(), reads: newHTTPQueue(), saves: newHTTPQueue(),
	}
	opened.gatewayIndex.Store(int64(options.index))
	if options.isShared {
		opened.transport, opened.closeTransport = c.sharedHTTP, func() {}
	} else {
		transport := &blockingTransport{
			dialServer: c.gateways.dial, tlsConfig: c.gateways.tlsConfig, permits: make(chan struct{}, maxHTTPConnections),
		}
		opened.transport, opened.closeTransport = transport, transport.close
	}
	return opened
}

// checkUnusedAgent guards the checker's assumption that it has all of an agent's saves.
func checkUnusedAgent(nextSequence uint64) error {
	if nextSequence != 1 {
		return fmt.Errorf("next sequence is %d, expected 1: each run needs a new --run-id", nextSequence)
	}
	return nil
}
