package content

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The zstd decoder uses its faster copy loops only while a whole block and decoderSlackBytes fit in the buffer.
const decoderSlackBytes, maxZstdBlockBytes = 16, 128 << 10

// From minDefaultLevelBytes on, the default level saves 6% of the bytes of every read. For a
// smaller file its cold tables of 1.25 MiB would double the time (journal/agent-machine-cpu.md).
const minDefaultLevelBytes = 64 << 10

var fastestEncoderPool, defaultEncoderPool = newEncoderPool(zstd.SpeedFastest), newEncoderPool(zstd.SpeedDefault)

// Frames are single-segment, so that each declares its size. They carry no
// checksum, because readers verify SHA-256.
func newEncoderPool(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		return mustConstruct(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
			zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20)))
	}}
}

var decoderPool = sync.Pool{New: func() any {
	return mustConstruct(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
}}

// mustConstruct unwraps a constructor that fails only on invalid constant arguments.
func mustConstruct[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func appendZstd(output, data []byte) []byte {
	pool := fastestEncoderPool
	if len(data) >= minDefaultLevelBytes {
		pool = defaultEncoderPool
	}
	encoder := pool.Get().(*zstd.Encoder)
	defer pool.Put(encoder)
	return encoder.EncodeAll(data, output)
}

// decodeZstd reuses the capacity of buffer, or allocates about the size that the frame declares, at most maxSize.
func decodeZstd(buffer, frame []byte, maxSize uint64) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(frame); err != nil {
		return nil, fmt.Errorf("zstd frame header: %w", err)
	}
	if !header.HasFCS || header.FrameContentSize > maxSize {
		return nil, fmt.Errorf("zstd frame must declare a size of at most %d bytes", maxSize)
	}
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	limit := int(header.FrameContentSize) + decoderSlackBytes
	if cap(buffer) < limit {
		buffer = make([]byte, 0, limit)
	}
	return decoder.DecodeAll(frame, buffer[:0:min(cap(buffer), limit+maxZstdBlockBytes)])
}
