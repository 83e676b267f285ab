package loadgen

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// maxRatePerClient keeps the shared clients' locks and sockets from limiting a run.
const maxRatePerClient = 100_000

// connections opens agents over the configured interface, and owns their clients.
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
		if c.gateways, err = newGatewayPool(c.config.Client); err != nil {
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

// openWriter opens an agent. An agent of a side load stands for another
// process, so it never shares the connections of the main load.
func (c *connections) openWriter(ctx context.Context, name string, index int, isSideLoad bool) (agentWriter, error) {
	isShared := c.config.Connections == ConnectionsShared && !isSideLoad
	if c.gateways != nil {
		if isShared {
			return openHTTPWriter(ctx, c.gateways, c.sharedHTTP, name, index)
		}
		transport := &serialTransport{tlsConfig: c.gateways.tlsConfig}
		c.addCloser(transport.close)
		return openHTTPWriter(ctx, c.gateways, transport, name, index)
	}
	connection := c.sharedClients[index%len(c.sharedClients)]
	if !isShared {
		var err error
		if connection, err = c.dialClient(ctx, c.config.Client); err != nil {
			return nil, err
		}
	}
	return openGoWriter(ctx, connection, name)
}

// checkUnusedAgent guards the checker's assumption that it has all of an agent's saves.
func checkUnusedAgent(nextSequence uint64) error {
	if nextSequence != 1 {
		return fmt.Errorf("next sequence is %d, expected 1: each run needs a new --run-id", nextSequence)
	}
	return nil
}

// goWriter saves through the Go client.
type goWriter struct{ agent *client.Agent }

func openGoWriter(ctx context.Context, connection *client.Client, name string) (goWriter, error) {
	agent, err := connection.OpenAgent(ctx, name)
	if err != nil {
		return goWriter{}, err
	}
	return goWriter{agent}, checkUnusedAgent(agent.NextSequence())
}

func (w goWriter) submit(_ context.Context, request *request, observer client.Observer) (uint64, error) {
	return w.agent.SubmitObserved(request.convertToChange(), observer)
}

func (r *request) convertToChange() client.Change {
	files := make([]client.Operation, len(r.Operations))
	for index := range r.Operations {
		operation := &r.Operations[index]
		base := client.BaseVersion(operation.BaseVersion)
		if operation.BaseSequence != 0 {
			base = client.BaseSequence(operation.BaseSequence)
		}
		switch operation.Kind {
		case change.Put:
			files[index] = client.Put(operation.Path, *r.contents[index], base)
		case change.Delete:
			files[index] = client.Delete(operation.Path, base)
		case change.Assert:
			files[index] = client.Assert(operation.Path, base)
		}
	}
	return client.Change{RequiresPrevious: r.RequiresPrevious, Files: files}
}
