package testcluster

import (
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// SaveWithoutGitRules applies puts as earlier releases did, with a header of version 1, so it stores files that git refuses.
func (c *Cluster) SaveWithoutGitRules(puts ...save.File) {
	c.t.Helper()
	var stored StoredChange
	for _, put := range puts {
		operation := change.Operation{Kind: change.Put, Path: put.Path, BaseVersion: put.BaseVersion, Mode: put.Mode}
		stored.Body, _ = content.Cache{}.AppendEncoded(stored.Body, "", &operation, put.Content)
		stored.Operations = append(stored.Operations, operation)
	}
	c.SaveStored("earlier-release", stored)
}

// StoredChange is a change whose content is already encoded.
type StoredChange struct {
	Operations []change.Operation
	Body       []byte
}

// NewStoredPut returns a put of path that stores part, and has the size and the hash of declared.
func NewStoredPut(path string, baseVersion uint64, declared []byte, part content.Part) StoredChange {
	return StoredChange{Body: part.Data, Operations: []change.Operation{{
		Kind: change.Put, Path: path, BaseVersion: baseVersion, Size: uint64(len(declared)), SHA256: sha256.Sum256(declared),
		Encoding: part.Encoding, StoredSize: uint32(len(part.Data)),
	}}}
}

// SaveStored applies changes without checking their content, as a broken writer would. It returns the last position.
func (c *Cluster) SaveStored(agent string, changes ...StoredChange) (position uint64) {
	c.t.Helper()
	dialer, driver := c.Connect(c.GetConfig().Token), &coordinatorDriver{startTime: time.Now()}
	endpoint := transport.NewEndpoint(dialer, driver)
	defer endpoint.Close()
	driver.machine = coordinator.New(coordinator.Config{Config: writer.Config{
		Sender: endpoint, Views: dialer.Views, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}})
	open := &coordinator.Call{Kind: coordinator.Open, Agent: agent}
	c.runCall(driver, open)
	for index, stored := range changes {
		header := change.Header{Operations: stored.Operations}
		record := protocol.Record{Header: codec.Append(nil, &header), Body: stored.Body}
		record.Checksum = record.ComputeChecksum()
		saved := c.runCall(driver, &coordinator.Call{
			Kind: coordinator.SaveAt, Writer: open.Writer, Agent: agent, Epoch: open.Epoch, Sequence: open.Sequence + uint64(index),
			Record: record, Digest: header.ComputeRequestDigest(), WaitsForOutcome: true,
		})
		require.Equal(c.t, change.StatusApplied, saved.Status, "%v", saved.Conflicts)
		position = saved.Position
	}
	c.runCall(driver, &coordinator.Call{Kind: coordinator.Release, Writer: open.Writer})
	return position
}

// runCall steps the machine until the last event of call.
func (c *Cluster) runCall(driver *coordinatorDriver, call *coordinator.Call) change.Outcome {
	c.t.Helper()
	driver.step(func(now time.Duration) { driver.machine.Start(now, call) })
	for ctx := NewContext(c.t); ; time.Sleep(time.Millisecond) {
		require.NoError(c.t, ctx.Err())
		var events []coordinator.Event
		driver.step(func(now time.Duration) {
			driver.machine.Tick(now)
			events = driver.machine.TakeEvents(now, nil)
		})
		for _, event := range events {
			if require.NoError(c.t, event.Err); !call.WaitsForOutcome || event.Outcome.Position != 0 {
				return event.Outcome
			}
		}
	}
}

// coordinatorDriver is the transport.Handler of a coordinator.Machine.
type coordinatorDriver struct {
	startTime time.Time
	mutex     sync.Mutex
	machine   *coordinator.Machine
}

func (d *coordinatorDriver) step(action func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	action(time.Since(d.startTime))
}

func (d *coordinatorDriver) HandleMessages(from protocol.Address, messages []protocol.Message) {
	for _, message := range messages {
		d.step(func(now time.Duration) { d.machine.Step(now, from, message) })
	}
}

func (d *coordinatorDriver) HandleDisconnect(peer protocol.Address) {
	d.step(func(now time.Duration) { d.machine.HandleDisconnect(now, peer) })
}
