package testcluster

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// Network carries the traffic between nodes through one TCP proxy for each ordered pair, so partitions need no privileges.
// A partition is silent: the proxy holds the bytes until it heals.
type Network struct {
	ctx     context.Context
	changed *sync.Cond
	blocked map[link]bool
	// byteDelays has the time that each byte takes on a link with a limited rate.
	byteDelays map[link]time.Duration
}

// link stands for the connections that source dials to target.
type link struct{ source, target string }

// InterposeNetwork restarts every node with a cluster file of its own, which lists proxies as the other nodes' addresses.
// A client that connects afterwards gets its gateway's addresses, and so shares that gateway's partitions.
func (c *Cluster) InterposeNetwork() *Network {
	c.t.Helper()
	network := c.newNetwork()
	for _, source := range c.Nodes {
		file, err := clusterfile.Load(filepath.Join(c.Directory, clusterfile.Name))
		require.NoError(c.t, err)
		for index, target := range file.Nodes {
			if target.Name != source.Name {
				file.Nodes[index].Address = c.startProxy(network, link{source.Name, target.Name}, target.Address)
			}
		}
		path := filepath.Join(c.Directory, source.Name+".toml")
		require.NoError(c.t, file.Save(path))
		source.Command[slices.Index(source.Command, "--cluster")+1] = path
		source.Kill()
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	c.WaitUntilHealthy()
	return network
}

// DialThroughProxy returns a client whose traffic all passes through one proxy, and a function that blocks or unblocks that proxy.
func (c *Cluster) DialThroughProxy() (store *client.Client, setBlocked func(isBlocked bool)) {
	c.t.Helper()
	network, source, gateway := c.newNetwork(), &Node{}, c.ListNodes(cluster.Gateway)[0]
	config := c.GetConfig()
	config.Servers, config.Tunnel = []string{"http://" + c.startProxy(network, link{source.Name, gateway.Name}, gateway.Address)}, true
	store, err := client.Dial(NewContext(c.t), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store, func(isBlocked bool) {
		if isBlocked {
			network.BlockDials([]*Node{source}, []*Node{gateway})
		} else {
			network.Heal()
		}
	}
}

func (c *Cluster) newNetwork() *Network {
	network := &Network{ctx: c.t.Context(), changed: sync.NewCond(new(sync.Mutex)), blocked: map[link]bool{}}
	network.byteDelays = map[link]time.Duration{}
	c.t.Cleanup(network.Heal)
	return network
}

// startProxy returns the proxy's address.
func (c *Cluster) startProxy(network *Network, path link, targetAddress string) string {
	listener, err := net.Listen("tcp", c.Host+":0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go network.acceptConnections(listener, path, targetAddress)
	return listener.Addr().String()
}

// BlockDials stops the connections that any of sources dials to any of targets.
func (n *Network) BlockDials(sources, targets []*Node) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	for _, source := range sources {
		for _, target := range targets {
			n.blocked[link{source.Name, target.Name}] = true
		}
	}
}

// LimitRate slows down each connection that any of sources dials to any of targets.
func (n *Network) LimitRate(sources, targets []*Node, bytesPerSecond int) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	for _, source := range sources {
		for _, target := range targets {
			n.byteDelays[link{source.Name, target.Name}] = time.Second / time.Duration(bytesPerSecond)
		}
	}
}

// Partition stops all traffic between left and right.
func (n *Network) Partition(left, right []*Node) {
	n.BlockDials(left, right)
	n.BlockDials(right, left)
}

// Heal ends every partition.
func (n *Network) Heal() {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	clear(n.blocked)
	n.changed.Broadcast()
}

func (n *Network) acceptConnections(listener net.Listener, path link, targetAddress string) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer inbound.Close()
			outbound, err := new(net.Dialer).DialContext(n.ctx, "tcp", targetAddress)
			if err == nil {
				go n.copyBytes(path, inbound, outbound)
				n.copyBytes(path, outbound, inbound)
			}
		}()
	}
}

func (n *Network) copyBytes(path link, destination, source net.Conn) {
	defer destination.Close()
	_, _ = io.Copy(linkWriter{n, path, destination}, source) // any failure ends the connection
}

// linkWriter waits while its link is blocked.
type linkWriter struct {
	network     *Network
	path        link
	destination io.Writer
}

func (w linkWriter) Write(data []byte) (int, error) {
	w.network.changed.L.Lock()
	for w.network.blocked[w.path] {
		w.network.changed.Wait()
	}
	delay := w.network.byteDelays[w.path] * time.Duration(len(data))
	w.network.changed.L.Unlock()
	time.Sleep(delay)
	return w.destination.Write(data)
}
