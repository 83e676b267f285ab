package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func generateFileInputs(count int) (files []fileChange) {
	for index := range count {
		files = append(files, fileChange{fileInput: fileInput{Path: pathArgument(fmt.Sprint(index))}})
	}
	return files
}

func TestManyEditsAreBuiltWithinTheTimeoutOnALinkWithLatency(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const roundTripTime = 30 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		files := generateFileInputs(10_000)
		operations, err := buildOperations(ctx, files, func(ctx context.Context, file fileChange) (client.Operation, int, error) {
			time.Sleep(2 * roundTripTime)
			return client.Delete(string(file.Path), client.BaseVersion(1)), 0, ctx.Err()
		})
		require.NoError(t, err)
		for index, file := range files {
			require.Equal(t, client.Delete(string(file.Path), client.BaseVersion(1)), operations[index])
		}
	})
}

func TestErrorOfTheFirstInvalidFileIsReported(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		files := generateFileInputs(1000)
		_, err := buildOperations(t.Context(), files, func(ctx context.Context, file fileChange) (client.Operation, int, error) {
			if file.Path == "0" || file.Path == "1" {
				time.Sleep(time.Second)
			}
			if file.Path == "0" {
				return client.Operation{}, 0, ctx.Err()
			}
			return client.Operation{}, 0, errors.New("invalid")
		})
		require.EqualError(t, err, `path "1": invalid`)
	})
}

func TestBuildingStopsAtTheSizeLimitOfAChange(t *testing.T) {
	var buildCount atomic.Int64
	_, err := buildOperations(t.Context(), generateFileInputs(1000), func(context.Context, fileChange) (client.Operation, int, error) {
		buildCount.Add(1)
		return client.Operation{}, change.MaxFileBytes, nil
	})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	require.Less(t, buildCount.Load(), int64(2*maxConcurrentBuilds))
}
