// Command grpcstream sends Append messages and their acknowledgements over gRPC
// streams and over cutlog's framed streams, with TLS, and prints CPU and latency.
// Both use cutlog's codec, so only the transport differs.
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/civet-labs/cutlog/internal/auth"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/codec"
	"github.com/civet-labs/cutlog/internal/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/transport"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type grpcCodec struct{}

func (grpcCodec) Name() string { return "cutlog" }
func (grpcCodec) Marshal(value any) ([]byte, error) {
	size := 32
	if sized, ok := value.(protocol.Sized); ok {
		size += 128 + sized.GetPayloadSize()
	}
	return codec.Append(make([]byte, 0, size), value.(codec.Value)), nil
}
func (grpcCodec) Unmarshal(data []byte, value any) error {
	return codec.Decode(data, value.(codec.Value))
}

type handlerFunc func(protocol.Address, []protocol.Message)

func (f handlerFunc) HandleMessages(from protocol.Address, messages []protocol.Message) {
	f(from, messages)
}
func (handlerFunc) HandleDisconnect(protocol.Address) {}

type connectFunc func(onAcknowledge func(*protocol.Acknowledge)) func(*protocol.Append)

func acknowledge(message *protocol.Append) *protocol.Acknowledge {
	return &protocol.Acknowledge{Tails: []protocol.SegmentTail{{Tail: message.Record.Sequence}}}
}

func startFramed(listener net.Listener, config *tls.Config) connectFunc {
	views := cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{{ID: 1, Address: listener.Addr().String()}}})
	dialer := transport.NewDialer(views, 0, config)
	var server *transport.Endpoint
	server = transport.NewEndpoint(dialer, handlerFunc(func(from protocol.Address, messages []protocol.Message) {
		for _, message := range messages {
			server.Send(from, acknowledge(message.(*protocol.Append)))
		}
	}))
	go http.Serve(tls.NewListener(listener, config), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.ServeStream(writer, request.WithContext(auth.WithPrincipal(request.Context(), auth.Principal{Access: auth.Node})))
	}))
	return func(onAcknowledge func(*protocol.Acknowledge)) func(*protocol.Append) {
		endpoint := transport.NewEndpoint(dialer, handlerFunc(func(_ protocol.Address, messages []protocol.Message) {
			for _, message := range messages {
				onAcknowledge(message.(*protocol.Acknowledge))
			}
		}))
		endpoint.Preconnect(1)
		return func(message *protocol.Append) { endpoint.Send(1, message) }
	}
}

func startGRPC(listener net.Listener, config *tls.Config) connectFunc {
	const windowSize, bufferSize = 16 << 20, 256 << 10
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)), grpc.ForceServerCodec(grpcCodec{}),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			for {
				var message protocol.Append
				if err := stream.RecvMsg(&message); err != nil {
					return err
				}
				stream.SendMsg(acknowledge(&message))
			}
		}))
	go server.Serve(listener)
	return func(onAcknowledge func(*protocol.Acknowledge)) func(*protocol.Append) {
		connection := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(config)),
			grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize), grpc.WithWriteBufferSize(bufferSize), grpc.WithSharedWriteBuffer(true)))
		stream := must(connection.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/log/Append", grpc.ForceCodec(grpcCodec{})))
		go func() {
			for message := new(protocol.Acknowledge); stream.RecvMsg(message) == nil; {
				onAcknowledge(message)
			}
		}()
		return func(message *protocol.Append) { stream.SendMsg(message) }
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	name, connectionCount, rate := flag.String("transport", "framed", "framed or grpc"), flag.Int("connections", 1, ""), flag.Int("rate", 200_000, "messages/s")
	flag.Parse()
	debug.SetGCPercent(400)
	directory := must(os.MkdirTemp("", "grpcstream"))
	defer os.RemoveAll(directory)
	must(0, must(auth.CreateAuthority(directory, "test")).IssueCredentials(directory, "127.0.0.1"))
	start := map[string]func(net.Listener, *tls.Config) connectFunc{"framed": startFramed, "grpc": startGRPC}[*name]
	connect := start(must(net.Listen("tcp", "127.0.0.1:0")), must(auth.LoadCredentials(directory)).NewNodeTLS())

	latencies := make([]time.Duration, 4**rate)
	var startTime time.Time
	getSendTime := func(index uint64) time.Time {
		return startTime.Add(time.Duration(index) * time.Second / time.Duration(*rate))
	}
	var pending sync.WaitGroup
	var senders []func(*protocol.Append)
	for range *connectionCount {
		senders = append(senders, connect(func(message *protocol.Acknowledge) {
			latencies[message.Tails[0].Tail] = time.Since(getSendTime(message.Tails[0].Tail))
			pending.Done()
		}))
	}
	time.Sleep(2 * time.Second)
	body, grant := make([]byte, 1300), make([]byte, 70)
	pending.Add(len(latencies))
	startCPU := getCPUTime()
	startTime = time.Now()
	for index := range uint64(len(latencies)) {
		if time.Until(getSendTime(index)) > 0 {
			disk.SleepUntil(getSendTime(index).Add(100 * time.Microsecond))
		}
		senders[index%uint64(len(senders))](&protocol.Append{Grant: grant, Record: protocol.Record{Sequence: index, Body: body}})
	}
	pending.Wait()
	cpu := getCPUTime() - startCPU
	slices.Sort(latencies)
	var memory syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &memory)
	fmt.Printf("%s connections=%d rate=%d cpu/message=%v p50=%v p99=%v max_rss=%dMiB\n", *name, *connectionCount, *rate,
		cpu/time.Duration(len(latencies)), latencies[len(latencies)/2], latencies[len(latencies)*99/100], memory.Maxrss>>10)
}
