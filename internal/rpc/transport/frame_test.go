package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// fragmentingReader returns reads of random lengths.
type fragmentingReader struct {
	source io.Reader
	random *rand.Rand
}

func (r fragmentingReader) Read(buffer []byte) (int, error) {
	return r.source.Read(buffer[:min(len(buffer), 1+r.random.IntN(1<<r.random.IntN(20)))])
}

func readAllMessages(source io.Reader) (messages []protocol.Message, err error) {
	reader := frameReader{source: source, receiveLarge: func(start []byte, frameSize int) ([]byte, error) {
		frame := bytes.NewBuffer(start)
		_, err := io.CopyN(frame, source, int64(frameSize-len(start)))
		return frame.Bytes(), err
	}}
	for {
		batch, err := reader.readBatch()
		if err != nil {
			return messages, err
		}
		messages = append(messages, batch...)
	}
}

func TestFramesSurviveAnyFragmentation(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected []protocol.Message
		for sequence := range uint64(50) {
			body := bytes.Repeat([]byte{byte(sequence)}, 1+random.IntN(1<<random.IntN(21)))
			expected = append(expected, &protocol.Append{Record: protocol.Record{Sequence: sequence, Body: body}})
			expected = append(expected, &protocol.CallResponse{Number: sequence, Body: body})
		}
		var wire bytes.Buffer
		require.NoError(t, writeMessages(&wire, expected))
		actual, err := readAllMessages(fragmentingReader{&wire, random})
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestOversizedFrameIsRefusedFromItsLength(t *testing.T) {
	_, err := readAllMessages(bytes.NewReader([]byte{0xff, 0xff, 0xff, 0xff}))
	require.ErrorContains(t, err, "frame length is 4294967295 bytes")
}

// FuzzFrames covers the decoder of every registered message, records included.
func FuzzFrames(f *testing.F) {
	for tag := range 256 {
		if message := protocol.NewMessage(byte(tag)); message != nil {
			f.Add(appendFrame(nil, message))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		messages, err := readAllMessages(bytes.NewReader(data))
		require.Error(t, err)
		for _, message := range messages {
			decoded, err := protocol.DecodeMessage(protocol.AppendMessage(nil, message))
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	})
}

func TestTrafficIncludesABodyThatIsWrittenSeparately(t *testing.T) {
	response := protocol.CallResponse{Call: protocol.FollowBlocksCall.ID, Body: make([]byte, 1<<20)}
	byteCount := &sentTraffic.responses[response.Call].byteCount
	initialCount := byteCount.Load()
	start := appendResponseStart(nil, response)
	require.EqualValues(t, len(start)+len(response.Body), byteCount.Load()-initialCount)
}
