package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// This file is a model of a node's processor and of the transport. Only an overload run uses it (journal/simulated-capacity.md).

const (
	// A connection's reader or writer yields after timeSlice, at a multiple of chunkBytes.
	timeSlice, chunkBytes = 10 * time.Millisecond, 256
	// Each message of a read or write after the first costs coalescedShare of the message time.
	coalescedShare = 0.25
	// A connection refuses messages while maxQueuedBytes are unread. Each counts queueOverheadBytes on top of its payload.
	maxQueuedBytes, queueOverheadBytes = 64 << 20 / loadScale, 64
	// A read of the history decodes, hashes and encodes: it costs historyReadFactor times as much as sending the blocks.
	historyReadFactor = 4
)

// usage counts a process's work.
type usage struct{ nodeMessages, clientMessages, bytes float64 }

// serviceTimes holds the seconds for each unit of usage. The zero value is infinitely fast.
type serviceTimes usage

// A processor has one queue for writes, and one for reads, timers and the completion of disk work.
const mainQueue, writeQueue = 0, 1

// processor runs one task at a time. Its queues take turns, so that many readers do not starve a writer.
type processor struct {
	process *process
	times   serviceTimes
	usage   usage
	// busyTimes has the time by kind of work, for the trace.
	busyTimes map[string]time.Duration
	queues    [2][]func()
	lastQueue int
	// busyUntil is the end of the work that has been charged.
	busyUntil   time.Duration
	isScheduled bool
	connections map[*process]*connection
}

func (c *processor) addTask(queue int, task func()) {
	if c.queues[queue] = append(c.queues[queue], task); !c.isScheduled {
		c.isScheduled = true
		c.runTasks()
	}
}

func (c *processor) runTasks() {
	s := c.process.simulation
	for c.busyUntil <= s.now {
		if len(c.queues[1-c.lastQueue]) > 0 {
			c.lastQueue = 1 - c.lastQueue
		}
		tasks := c.queues[c.lastQueue]
		if len(tasks) == 0 {
			c.isScheduled = false
			return
		}
		c.queues[c.lastQueue], c.busyUntil = tasks[1:], s.now
		tasks[0]()
	}
	s.schedule(c.busyUntil-s.now, c.runTasks)
}

func (c *processor) chargeUsage(kind string, added usage) {
	c.usage = usage{c.usage.nodeMessages + added.nodeMessages, c.usage.clientMessages + added.clientMessages, c.usage.bytes + added.bytes}
	seconds := added.nodeMessages*c.times.nodeMessages + added.clientMessages*c.times.clientMessages + added.bytes*c.times.bytes
	duration := time.Duration(seconds * float64(time.Second))
	c.busyUntil, c.busyTimes[kind] = c.busyUntil+duration, c.busyTimes[kind]+duration
}

// takeBusyTimes describes the work since the last call. It omits each kind below a hundredth of a second.
func (c *processor) takeBusyTimes() (descriptions []string) {
	for _, kind := range slices.Sorted(maps.Keys(c.busyTimes)) {
		if duration := c.busyTimes[kind].Truncate(time.Second / 100); duration > 0 {
			descriptions = append(descriptions, fmt.Sprint(kind, "=", duration))
		}
	}
	clear(c.busyTimes)
	return descriptions
}

// processFrames reads or writes for one timeSlice. It removes each complete frame from queue, and passes it to finish.
func (c *processor) processFrames(queue *[]frame, peer *process, finish func(frame)) {
	for share := 1.0; len(*queue) > 0 && c.busyUntil < c.process.simulation.now+timeSlice; share = coalescedShare {
		next := &(*queue)[0]
		byteCount := min(next.payloadBytes-next.processedBytes, chunkBytes)
		added := usage{bytes: float64(byteCount)}
		if next.processedBytes == 0 && peer.role == clientRole {
			added.clientMessages = share
		} else if next.processedBytes == 0 {
			added.nodeMessages = share
		}
		c.chargeUsage(next.kind, added)
		if next.processedBytes += byteCount; next.processedBytes == next.payloadBytes {
			next.processedBytes, *queue = 0, (*queue)[1:]
			finish(*next)
		}
	}
}

// chargeBytes accounts for a runner's work that is as dear as sending byteCount bytes.
func (p *process) chargeBytes(kind string, byteCount int) {
	if p.processor != nil {
		p.processor.chargeUsage(kind, usage{bytes: float64(byteCount)})
	}
}

// measurePayload returns the bytes of a message that grow with the load. One simulated
// save represents many, so those bytes are dear, and the others belong to the message time.
func measurePayload(message protocol.Message, encoded []byte) int {
	switch message.(type) {
	case *protocol.WatchFeed, *protocol.FeedStatus, *protocol.Heartbeat, *protocol.UpdateView:
		return 0
	case *protocol.Feed:
		return len(encoded) - emptyFeedBytes
	}
	return len(encoded)
}

var emptyFeedBytes = len(protocol.AppendMessage(nil, new(protocol.Feed)))

type frame struct {
	kind                         string
	payloadBytes, processedBytes int
	sentAt                       time.Duration
	deliver                      func()
}

func newFrame(message protocol.Message, encoded []byte, deliver func()) frame {
	return frame{kind: reflect.TypeOf(message).Elem().Name(), payloadBytes: measurePayload(message, encoded), deliver: deliver}
}

// connection is one direction of a stream. It keeps the order, and loses nothing that it has accepted.
type connection struct {
	from, to *process
	// Each has a task in its processor while it is not empty.
	unwritten, unread []frame
	queuedBytes       int
	lastArrival       time.Duration
}

// sendFrame returns false if the connection to target is full.
func (c *processor) sendFrame(target *process, sent frame) bool {
	stream := c.connections[target]
	if stream == nil {
		stream = &connection{from: c.process, to: target}
		c.connections[target] = stream
	}
	if stream.queuedBytes >= maxQueuedBytes {
		return false
	}
	sent.sentAt = target.simulation.now
	stream.queuedBytes += sent.payloadBytes + queueOverheadBytes
	if stream.unwritten = append(stream.unwritten, sent); len(stream.unwritten) == 1 {
		c.addTask(writeQueue, stream.writeFrames)
	}
	return true
}

func (c *connection) writeFrames() {
	s, writer := c.from.simulation, c.from.processor
	var frames []frame
	writer.processFrames(&c.unwritten, c.to, func(written frame) { frames = append(frames, written) })
	if len(c.unwritten) > 0 {
		writer.addTask(writeQueue, c.writeFrames)
	}
	if len(frames) == 0 {
		return
	}
	c.lastArrival = max(c.lastArrival, writer.busyUntil+s.drawMessageDelay())
	s.schedule(c.lastArrival-s.now, func() {
		if c.unread = append(c.unread, frames...); len(c.unread) == len(frames) {
			c.to.processor.addTask(mainQueue, c.readFrames)
		}
	})
}

func (c *connection) readFrames() {
	c.to.runEvent(func() {
		c.to.processor.processFrames(&c.unread, c.from, func(read frame) {
			c.queuedBytes -= read.payloadBytes + queueOverheadBytes
			read.deliver()
		})
	})
	if len(c.unread) > 0 {
		c.to.processor.addTask(mainQueue, c.readFrames)
	}
}

// getOldestFrameAge returns how long the oldest message in any connection has waited.
func (s *simulation) getOldestFrameAge() (age time.Duration) {
	for _, p := range s.listProcesses() {
		for _, stream := range p.processor.connections {
			for _, queue := range [][]frame{stream.unread, stream.unwritten} {
				if len(queue) > 0 {
					age = max(age, s.now-queue[0].sentAt)
				}
			}
		}
	}
	return age
}

// attachProcessors moves all processes to processors and connections. None may crash or pause afterwards.
func (s *simulation) attachProcessors() {
	for _, p := range s.listProcesses() {
		p.processor = &processor{process: p, busyTimes: map[string]time.Duration{}, connections: map[*process]*connection{}}
	}
}
