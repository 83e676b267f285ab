package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func generateFileInputs(count int) (files []fileInput) {
	for index := range count {
		files = append(files, fileInput{Path: fmt.Sprint(index)})
	}
	return files
}

func TestManyEditsAreBuiltWithinTheTimeoutOnALinkWithLatency(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const roundTripTime = 30 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		files := generateFileInputs(10_000)
		operations, err := buildOperations(ctx, files, func(ctx context.Context, file fileInput) (client.Operation, error) {
			time.Sleep(2 * roundTripTime)
			return client.Delete(file.Path, client.BaseVersion(1)), ctx.Err()
		})
		require.NoError(t, err)
		for index, file := range files {
			require.Equal(t, client.Delete(file.Path, client.BaseVersion(1)), operations[index])
		}
	})
}

func TestErrorOfTheFirstInvalidFileIsReported(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, err := buildOperations(t.Context(), generateFileInputs(1000), func(ctx context.Context, file fileInput) (client.Operation, error) {
			if file.Path == "0" || file.Path == "1" {
				time.Sleep(time.Second)
			}
			if file.Path == "0" {
				return client.Operation{}, ctx.Err()
			}
			return client.Operation{}, errors.New("invalid")
		})
		require.EqualError(t, err, `path "1": invalid`)
	})
}
