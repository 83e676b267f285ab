package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func listCallValues() (values []codec.Value) {
	for _, construct := range callConstructors {
		if construct != nil {
			request, response := construct()
			values = append(values, request, response)
		}
	}
	return values
}

func FuzzCallBodies(f *testing.F) {
	seeds := append(listCallValues(), &ReadFiles{Files: []FileQuery{{Path: "a"}}}, &HistoryPage{Changes: make([]change.Published, 1)})
	for _, value := range seeds {
		f.Add(codec.Append(nil, value))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range listCallValues() {
			if codec.Decode(data, value) == nil {
				encoded := codec.Append(nil, value)
				require.NoError(t, codec.Decode(encoded, value))
				require.Equal(t, encoded, codec.Append(nil, value))
			}
		}
	})
}
