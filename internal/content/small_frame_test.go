package content

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/content/contenttest"
)

// requireSmallFrameRoundTrip decodes with the library, which shares no code with the sequence encoder.
func requireSmallFrameRoundTrip(t testing.TB, data []byte) {
	const prefix = "earlier content"
	output := appendSmallFrame([]byte(prefix), data)
	require.Equal(t, prefix, string(output[:len(prefix)]))
	decoded, err := decodeZstd(output[len(prefix):], uint64(len(data)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, decoded), "%d bytes changed in a round trip", len(data))
}

// generateMatches returns literal runs and copies whose lengths, distances and alphabets have every order of magnitude.
func generateMatches(random *rand.Rand, size int) []byte {
	maxExponent := 1 + random.IntN(13)
	drawLength := func() int { return random.IntN(2 << random.IntN(maxExponent)) }
	alphabetSize, data := 1<<random.IntN(9), []byte{0}
	for len(data) < size {
		for range drawLength() {
			data = append(data, byte(random.IntN(alphabetSize)))
		}
		distance := 1 + random.IntN(len(data))
		for range drawLength() {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:size]
}

func TestSmallFramesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for size := minSmallFrameBytes; size <= maxSmallFrameBytes; size++ {
		requireSmallFrameRoundTrip(t, generateMatches(random, size))
	}
	for _, size := range []int{minSmallFrameBytes, maxSmallFrameBytes} {
		requireSmallFrameRoundTrip(t, make([]byte, size))
		requireSmallFrameRoundTrip(t, generateRandomBytes(size))
	}
}

func TestSmallFramesOfSourceAreAsSmallAsTheLibrarys(t *testing.T) {
	source := slices.Concat(contenttest.LoadSourceFiles(t, 40)...)
	for _, size := range []int{512, 4096, maxSmallFrameBytes} {
		var smallBytes, libraryBytes int
		for offset := 0; offset+size <= len(source); offset += size {
			data := source[offset:][:size]
			requireSmallFrameRoundTrip(t, data)
			smallBytes, libraryBytes = smallBytes+len(appendSmallFrame(nil, data)), libraryBytes+len(appendLibraryFrame(nil, data))
		}
		t.Logf("inputs of %d bytes: %d against the library's %d", size, smallBytes, libraryBytes)
		require.Less(t, smallBytes, libraryBytes*107/100)
	}
}

func FuzzSmallFrame(f *testing.F) {
	f.Add([]byte("abcdefgh, abcdefgh"), uint16(1000))
	f.Fuzz(func(t *testing.T, pattern []byte, size uint16) {
		data := bytes.Repeat(append(pattern, 0), maxSmallFrameBytes/(len(pattern)+1)+1)
		requireSmallFrameRoundTrip(t, data[:min(max(int(size), minSmallFrameBytes), maxSmallFrameBytes)])
	})
}

func BenchmarkCompress4KiB(b *testing.B) {
	source := slices.Concat(contenttest.LoadSourceFiles(b, 40)...)
	for name, appendFrame := range map[string]func(output, data []byte) []byte{"small": appendSmallFrame, "library": appendLibraryFrame} {
		b.Run(name, func(b *testing.B) {
			var output []byte
			for b.Loop() {
				output = appendFrame(output[:0], source[rand.IntN(len(source)-4096):][:4096])
			}
		})
	}
}
