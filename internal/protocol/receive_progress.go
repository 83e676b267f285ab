package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

func init() { register[ReceiveProgress](171) }

// ReceiveProgress tells a client that more bytes of an incomplete frame have arrived. Its own
// writes cannot show that, because sockets and proxies buffer megabytes.
type ReceiveProgress struct{}

// Code implements codec.Value.
func (*ReceiveProgress) Code(*codec.Coder) {}
