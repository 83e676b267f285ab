package transport

import (
	"reflect"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/civet-labs/cutlog/internal/protocol"
)

type trafficCounter struct{ messageCount, byteCount atomic.Uint64 }

// traffic counts the frames of this process in one direction: calls by their ID, and other messages by their tag.
type traffic struct{ messages, requests, responses [256]trafficCounter }

var sentTraffic, receivedTraffic traffic

// countFrame takes message with its whole frame.
func (t *traffic) countFrame(message protocol.Message, frame []byte) {
	counter := &t.messages[frame[lengthPrefixSize]]
	switch message := message.(type) {
	case *protocol.CallRequest:
		if message.Call.GetName() != "" {
			counter = &t.requests[message.Call]
		}
	case *protocol.CallResponse:
		if message.Call.GetName() != "" {
			counter = &t.responses[message.Call]
		}
	}
	counter.messageCount.Add(1)
	counter.byteCount.Add(uint64(len(frame)))
}

var (
	trafficLabels           = []string{"direction", "type"}
	messageCountDescription = prometheus.NewDesc("cutlog_messages_total", "Messages on streams.", trafficLabels, nil)
	messageBytesDescription = prometheus.NewDesc("cutlog_message_bytes_total", "Bytes of the frames of messages.", trafficLabels, nil)
)

func (t *traffic) collectMetrics(metrics chan<- prometheus.Metric, direction string) {
	collectCounters := func(counters *[256]trafficCounter, getName func(index byte) string) {
		for index := range counters {
			if count := counters[index].messageCount.Load(); count > 0 {
				name, byteCount := getName(byte(index)), counters[index].byteCount.Load()
				metrics <- prometheus.MustNewConstMetric(messageCountDescription, prometheus.CounterValue, float64(count), direction, name)
				metrics <- prometheus.MustNewConstMetric(messageBytesDescription, prometheus.CounterValue, float64(byteCount), direction, name)
			}
		}
	}
	collectCounters(&t.messages, func(tag byte) string { return reflect.TypeOf(protocol.NewMessage(tag)).Elem().Name() })
	collectCounters(&t.requests, func(id byte) string { return protocol.CallID(id).GetName() + ".request" })
	collectCounters(&t.responses, func(id byte) string { return protocol.CallID(id).GetName() + ".response" })
}

// TrafficCollector exports the messages and bytes of this process, by direction and type.
type TrafficCollector struct{}

// Describe implements prometheus.Collector.
func (TrafficCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- messageCountDescription
	descriptions <- messageBytesDescription
}

// Collect implements prometheus.Collector.
func (TrafficCollector) Collect(metrics chan<- prometheus.Metric) {
	sentTraffic.collectMetrics(metrics, "sent")
	receivedTraffic.collectMetrics(metrics, "received")
}
