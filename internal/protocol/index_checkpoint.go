package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// CheckpointChunkBytes is the length of every CheckpointChunk but the last.
const CheckpointChunkBytes = 4 << 20

// ReadIndexCheckpoint reads the next chunk of an indexer's checkpoint archive.
var ReadIndexCheckpoint = defineCall[CheckpointChunkRequest, CheckpointChunk](27, "ReadIndexCheckpoint",
	func(*CheckpointChunkRequest) Profile {
		return Profile{Class: BulkClass, ResponseBytes: CheckpointChunkBytes}
	})

// CheckpointChunkRequest with Offset 0 starts a transfer. The chunks of a transfer are read in order, on one connection.
type CheckpointChunkRequest struct {
	// Transfer is random.
	Transfer uint64
	Offset   uint64
	// MaxFormat is the latest index format that the caller reads.
	MaxFormat uint64
}

// Code implements codec.Value.
func (r *CheckpointChunkRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Transfer)
	codec.Uint(c, &r.Offset)
	codec.Uint(c, &r.MaxFormat)
}

// CheckpointChunk is a part of a checkpoint archive.
type CheckpointChunk struct {
	Data []byte
}

// Code implements codec.Value.
func (k *CheckpointChunk) Code(c *codec.Coder) {
	c.Bytes(&k.Data)
}
