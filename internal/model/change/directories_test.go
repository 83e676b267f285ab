package change

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryLimitCountsDistinctDirectoriesOfNewChangesOnly(t *testing.T) {
	const depth = 1000
	var header Header
	for index := range 2000 {
		path := fmt.Sprintf("%d/%sfile%d", index%(MaxDirectories/depth), strings.Repeat("d/", depth-1), index)
		header.Operations = append(header.Operations, Operation{Kind: Put, Path: path})
	}
	require.NoError(t, header.CheckDirectoryCount())

	header.Operations = append(header.Operations, Operation{Kind: Delete, Path: "0/dd/file"})
	require.ErrorContains(t, header.CheckDirectoryCount(), "directory count is 200001, the limit is 200000")
	require.NoError(t, header.Validate(1), "the outcome of a stored change must not change")
}
