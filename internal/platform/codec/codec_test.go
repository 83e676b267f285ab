package codec

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct {
	Small    uint8
	Flag     bool
	Name     string
	Children []sample
	Next     *sample
}

func (s *sample) Code(c *Coder) {
	Uint(c, &s.Small)
	c.Bool(&s.Flag)
	c.String(&s.Name)
	Values(c, &s.Children)
	Optional(c, &s.Next)
}

func TestRoundTripAndEveryTruncation(t *testing.T) {
	expected := sample{Small: 255, Flag: true, Name: "\xff", Children: []sample{{Name: "child"}}, Next: &sample{Small: 1}}
	encoded := Append(nil, &expected)
	var actual sample
	require.NoError(t, Decode(encoded, &actual))
	require.Equal(t, expected, actual)
	for length := range encoded {
		require.ErrorIs(t, Decode(encoded[:length], new(sample)), ErrMalformed, "length %d", length)
	}
}

func TestDecodeRefusesMalformedInput(t *testing.T) {
	for expectedError, data := range map[string][]byte{
		"out-of-range integer":         {0x80, 0x02, 0, 0, 0, 0},
		"boolean has value 2":          {0, 2, 0, 0, 0},
		"field needs 9 bytes":          {0, 0, 9, 0, 0},
		"declares 4294967295 elements": {0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f, 0},
		"1 trailing bytes":             {0, 0, 0, 0, 0, 0},
	} {
		require.ErrorContains(t, Decode(data, new(sample)), expectedError)
	}
}

func TestLongSliceOfUnevenElementsRoundTrips(t *testing.T) {
	// The first elements are the largest, so the first estimate of the capacity is too low.
	expected := sample{Children: make([]sample, 20*maxInitialCapacity)}
	for index := range maxInitialCapacity {
		expected.Children[index].Name = strings.Repeat("x", 1000)
	}
	var actual sample
	require.NoError(t, Decode(Append(nil, &expected), &actual))
	require.Equal(t, expected, actual)
}

func TestDeclaredCountDoesNotDecideTheAllocation(t *testing.T) {
	const declaredCount, elementCount = 200_000, 2 * maxInitialCapacity
	data := binary.AppendUvarint([]byte{0, 0, 0}, declaredCount)
	for range elementCount {
		data = Append(data, &sample{Name: strings.Repeat("x", 100)})
	}
	var actual sample
	require.ErrorIs(t, Decode(data, &actual), ErrMalformed)
	require.LessOrEqual(t, cap(actual.Children), 2*elementCount)
}
