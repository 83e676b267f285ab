package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

func TestHistoryLeavesTheSpaceThatAStartNeeds(t *testing.T) {
	opened, blocks := openWithChunks(t), encodeBlocks(1)
	opened.queue = blocks
	files := opened.options.FS.(*vfs.MemFS)
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 300 << 20, AvailBytes: disk.MinWorkingBytes + 1<<20})
	require.True(t, disk.IsFullError(opened.writer.writeBlocks(blocks)))
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 300 << 20, AvailBytes: 15 << 20})
	opened.options.YieldsSpace = func() bool { return true }
	require.True(t, disk.IsFullError(opened.writer.writeBlocks(blocks)))
	opened.options.YieldsSpace = nil
	require.NoError(t, opened.writer.writeBlocks(blocks))
}

func TestSnapshotDoesNotWaitForAFullDisk(t *testing.T) {
	opened := openWithChunks(t)
	opened.options.FS.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 300 << 20, AvailBytes: 1 << 20})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- opened.Run(ctx) }()
	opened.Append(encodeBlocks(1)[0])
	require.True(t, disk.IsFullError(opened.flushUnlessFull(ctx, 1)))
	cancel()
	require.NoError(t, <-result)
}
