package raftstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/latencytest"
)

const benchmarkCommandBytes = 200

// BenchmarkFlush compares the candidates for the log's storage.
func BenchmarkFlush(b *testing.B) {
	command := make([]byte, benchmarkCommandBytes)
	for name, size := range map[string]int{"zeroed file": logFileBytes, "growing file": 0} {
		b.Run(name, func(b *testing.B) {
			file, err := directory{vfs.Default, b.TempDir()}.createLogFile(1, size)
			require.NoError(b, err)
			defer file.Close()
			var offset int64
			latencytest.MeasureLatencies(b, func() {
				_, err := file.WriteAt(command, offset)
				require.NoError(b, err)
				require.NoError(b, file.SyncData())
				offset += benchmarkCommandBytes
			})
		})
	}
	b.Run("Pebble", func(b *testing.B) {
		database, err := pebble.Open(b.TempDir(), nil)
		require.NoError(b, err)
		defer database.Close()
		latencytest.MeasureLatencies(b, func() { require.NoError(b, database.Set([]byte("key"), command, pebble.Sync)) })
	})
}
