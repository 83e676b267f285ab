package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

func init() { register[RequestSpace](85) }

// RequestSpace tells a log server that the leader has found no shard for a record with a payload of RecordBytes.
type RequestSpace struct{ RecordBytes uint64 }

// Code implements codec.Value.
func (m *RequestSpace) Code(c *codec.Coder) { codec.Uint(c, &m.RecordBytes) }
