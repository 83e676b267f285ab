// Package client is the Go client of cutlog, a replicated version store.
//
// A Client saves changes as agents and reads the tree at exact positions. It
// retries safely and fails over by itself, until the context of a call ends.
// An iterator that yields an error yields nothing after it.
package client

import (
	"cmp"
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// DefaultServer is the gateway of `cutlog dev`.
const DefaultServer = transport.DefaultServer

// Config says how to reach a cluster. Every field has a default.
type Config struct {
	// Servers are gateway URLs, or the sockets of local proxies as unix:PATH.
	// The default is CUTLOG_SERVER (comma-separated), or DefaultServer.
	Servers []string
	// Token is a bearer token. The default is CUTLOG_TOKEN.
	Token string
	// TokenFile holds the token, and excludes Token. Unlike an empty Token, an empty file is an error.
	TokenFile string
	// CAFile is the PEM file of the cluster's certificate authority. The default is CUTLOG_CA_FILE.
	CAFile string
	// Tunnel sends all traffic through the gateways. Without it, the client does
	// so only when it cannot reach the other nodes.
	Tunnel bool
	// HistoryID, from an earlier GetHistoryID, makes Dial fail with ErrHistoryMismatch on any other history.
	// Set it when positions or versions outlive the client that read them. The default is CUTLOG_HISTORY.
	HistoryID string
	// Zone is where the client runs. It reads from the indexers there, unless they are slow. The default is CUTLOG_ZONE.
	Zone string
	// PublishTimeout is how long a read waits for a position that is not
	// published yet. The default is 10 seconds.
	PublishTimeout time.Duration
	// StreamTimeout makes a listing or a follow fail with ErrUnavailable once no node
	// has responded for that long, plus 2 seconds. By default it retries until its context ends.
	StreamTimeout time.Duration
	// ReadTimeout, if positive, replaces StreamTimeout, and also applies to every other read of files, changes, positions and tags.
	ReadTimeout time.Duration
	// DisableCache makes reads skip the content cache that the clients of a
	// process share. It saves memory in a program that reads each file once and
	// edits none: the cache also holds the bases of deltas (journal/read-path.md).
	DisableCache bool
	// CacheBytes, if positive, gives the client a content cache of its own, of that
	// size, instead of the one that the clients of a process share. Whatever its size,
	// the process keeps up to 256 MiB of files from their read until their save.
	CacheBytes int
	// DeltaBaseTimeout is how long Save, SaveAt and SubmitAt wait for the previous
	// content of large files that are not in the cache, to store only the edits.
	// The default is 5 milliseconds.
	DeltaBaseTimeout time.Duration
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	reader *reader.Reader
	saver  *save.Saver

	deltaBaseTimeout time.Duration
}

// Dial gets the cluster's membership from a gateway. ctx bounds only the call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	dialer, err := transport.Connect(ctx, transport.ClientConfig{
		Servers: config.Servers, Token: config.Token, TokenFile: config.TokenFile, CAFile: config.CAFile,
		Tunnel: config.Tunnel, HistoryID: config.HistoryID, Zone: config.Zone,
	})
	if err != nil {
		return nil, err
	}
	if dialer.Views.Get().HistoryID == "" {
		dialer.Close()
		return nil, apierror.New(apierror.Unavailable, "the gateway has not received the history ID from the sequencers; see `cutlog status`")
	}
	c := &Client{dialer: dialer, deltaBaseTimeout: cmp.Or(config.DeltaBaseTimeout, reader.DefaultBaseTimeout)}
	c.reader = reader.New(dialer).WithPublishTimeout(cmp.Or(max(config.PublishTimeout, 0), reader.DefaultPublishTimeout))
	if config.ReadTimeout > 0 {
		c.reader = c.reader.WithStreamTimeout(config.ReadTimeout).WithBoundedCalls()
	} else if config.StreamTimeout > 0 {
		c.reader = c.reader.WithStreamTimeout(config.StreamTimeout)
	}
	if config.CacheBytes > 0 {
		c.reader = c.reader.WithCache(content.NewCache(config.CacheBytes))
	}
	if config.DisableCache {
		c.reader = c.reader.WithoutCache()
	}
	c.saver = save.New(save.Config{Dialer: dialer, Cache: c.reader.GetCache()})
	return c, nil
}

// Abort closes the connections at once and releases no agent, as the death of the
// process would. A change in flight may or may not appear.
func (c *Client) Abort() {
	c.saver.Abandon()
	_ = c.Close() // the caller has chosen to abandon the changes in flight
}

// GetHistoryID identifies the history that c reads and writes. If the cluster is
// re-created, every later call on c fails with ErrHistoryMismatch.
func (c *Client) GetHistoryID() string { return c.dialer.Views.Get().HistoryID }

// Close gives submitted changes up to two seconds to become durable, releases the
// open agents and closes the connections. Reads in progress fail with ErrUnavailable.
// The error counts the changes that did not become durable, except those whose error an earlier call has returned.
// With ErrUnavailable, they may still appear.
func (c *Client) Close() error {
	defer c.dialer.Close()
	return c.saver.Close()
}
