package change

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func TestValidatePath(t *testing.T) {
	longestPath := strings.Repeat("a/", MaxPathBytes/2-1) + "ab"
	for _, path := range []string{"a", "a/b", ".gitignore", "...", "\xff\n", "a\\b", strings.Repeat("x", MaxComponentBytes), longestPath} {
		require.NoError(t, ValidatePath(path), "%q", path)
	}
	for _, path := range []string{"", "/a", "a/", "a//b", ".", "a/../b", "a\x00", ".git", "a/.GiT/b"} {
		require.ErrorIs(t, ValidatePath(path), apierror.InvalidArgument, "%q", path)
	}
	for _, path := range []string{strings.Repeat("x", MaxComponentBytes+1), longestPath + "c"} {
		require.ErrorIs(t, ValidatePath(path), apierror.LimitExceeded)
	}
}

func generateOperations(count int, prefix string, size uint64) []Operation {
	operations := make([]Operation, count)
	for index := range operations {
		operations[index] = Operation{Kind: Put, Path: fmt.Sprint(prefix, index), Size: size}
	}
	return operations
}

func TestValidateHeaderNamesTheCause(t *testing.T) {
	for expectedError, operations := range map[string][]Operation{
		"at least one file operation":                    nil,
		"appears twice":                                  {{Kind: Put, Path: "a"}, {Kind: Delete, Path: "a"}},
		"op must be":                                     {{Path: "a"}},
		"both set":                                       {{Kind: Put, Path: "a", BaseVersion: 1, BaseSequence: 1}},
		"base_sequence 5 is not earlier":                 {{Kind: Put, Path: "a", BaseSequence: 5}},
		"must not be a symlink":                          {{Kind: Put, Path: "a/.GitModules", Mode: ModeSymlink}},
		"stored size 2 exceeds size 1":                   {{Kind: Put, Path: "a", Size: 1, StoredSize: 2}},
		"file size in bytes is 134217729":                generateOperations(1, "", MaxFileBytes+1),
		"change size in bytes is 402653184":              generateOperations(3, "", MaxFileBytes),
		"operation count is 100001, the limit is 100000": generateOperations(MaxOperations+1, "", 0),
		"total path length":                              generateOperations(MaxOperations, strings.Repeat("p", 100), 0),
	} {
		require.ErrorContains(t, (&Header{Operations: operations}).Validate(5), expectedError)
	}
}

func TestLargestHeaderFitsMaxHeaderBytes(t *testing.T) {
	header := Header{
		Message: strings.Repeat("m", MaxMessageBytes), Operations: generateOperations(MaxOperations, strings.Repeat("p", 78), 2600),
	}
	for index := range header.Operations {
		header.Operations[index].BaseVersion, header.Operations[index].StoredSize = 1<<64-1, 2600
	}
	require.NoError(t, ParseHeader(codec.Append(nil, &header), 1, new(Header)))
}

func TestRepeatedPathIsFoundAtEveryIndex(t *testing.T) {
	for _, count := range []int{2, 128, 129, 300} {
		var header Header
		for index := range count {
			header.Operations = append(header.Operations, Operation{Kind: Delete, Path: strconv.Itoa(index)})
		}
		require.NoError(t, header.Validate(1))
		for index := range count - 1 {
			header.Operations[count-1].Path = strconv.Itoa(index)
			require.ErrorContains(t, header.Validate(1), "appears twice")
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(codec.Append(nil, &Header{
		Message: "m", Operations: []Operation{{Kind: Put, Path: "a/b", Size: 3}, {Kind: Assert, Path: "c", BaseSequence: 1}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var header, reparsed Header
		if err := ParseHeader(data, 7, &header); err != nil {
			require.NotEqual(t, apierror.Unavailable, apierror.From(err).Code)
			return
		}
		require.NoError(t, ParseHeader(codec.Append(nil, &header), 7, &reparsed))
		require.Equal(t, header, reparsed)
	})
}
