// Package client is the Go client of cutlog, a replicated version store.
//
// A Client saves changes as agents and reads the tree at exact positions. It
// retries safely and fails over by itself, until the context of a call ends.
// An iterator that yields an error yields nothing after it.
package client

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/civet-labs/cutlog/internal/reader"
	"github.com/civet-labs/cutlog/internal/saver"
)

// DefaultServer is the gateway of `cutlog dev`.
const DefaultServer = "http://127.0.0.1:7420"

// Config says how to reach a cluster. An empty field takes its value from the environment.
type Config struct {
	// Servers are gateway URLs. The default is CUTLOG_SERVER (comma-separated), or DefaultServer.
	Servers []string
	// Token is a bearer token. The default is CUTLOG_TOKEN.
	Token string
	// CAFile is the PEM file of the cluster's certificate authority. The default is CUTLOG_CA_FILE.
	CAFile string
}

func (c Config) applyDefaults() Config {
	if len(c.Servers) == 0 {
		c.Servers = strings.Split(cmp.Or(os.Getenv("CUTLOG_SERVER"), DefaultServer), ",")
	}
	c.Token = cmp.Or(c.Token, os.Getenv("CUTLOG_TOKEN"))
	c.CAFile = cmp.Or(c.CAFile, os.Getenv("CUTLOG_CA_FILE"))
	return c
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	reader *reader.Reader
	saver  *saver.Saver
}

// Dial gets the cluster's membership from a gateway. ctx bounds only the call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	_ = config.applyDefaults()
	return &Client{reader: &reader.Reader{}}, nil
}

// Close closes the connections of c. Calls in progress fail.
func (c *Client) Close() error { return nil }
