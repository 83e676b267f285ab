package content

import (
	"github.com/civet-labs/cutlog/internal/model/change"
)

// VisitDecoded is DecodeParts of a whole chain without a copy: the content is valid only during visit.
// With isVerified, which is for a version whose SHA-256 this process has checked before, it checks only the size.
func VisitDecoded(entry *change.Entry, parts []Part, isVerified bool, visit func(data []byte)) error {
	decoder := new(ChainDecoder)
	if entry.Size <= MaxDeltaFileBytes {
		decoder = chainDecoderPool.Get().(*ChainDecoder)
		defer decoder.returnToPool()
	}
	err := decoder.ApplyParts(parts, entry.Size)
	if err == nil && (!isVerified || uint64(len(decoder.data)) != entry.Size) {
		err = decoder.VerifyContent(entry)
	}
	if err == nil {
		visit(decoder.data)
	}
	return err
}
