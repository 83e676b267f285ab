package content

import "math"

// journal/delta-bases.md and journal/chain-length.md have the reasons for these values.
const (
	// A writer ends a chain in the logs after maxLogDeltaCount deltas, or once
	// they would exceed both the size of the file and minLogDeltaBytes.
	maxLogDeltaCount = 256
	minLogDeltaBytes = 256 << 10
	// An indexer stores a whole copy after maxIndexedDeltaCount deltas, or once
	// they exceed both the previous copy and minIndexedDeltaBytes.
	maxIndexedDeltaCount = 64
	minIndexedDeltaBytes = 16 << 10
)

// ChainSize measures the deltas between a version and the last whole file before it in the logs.
type ChainSize struct{ DeltaCount, DeltaBytes uint32 }

// addDelta saturates.
func (s ChainSize) addDelta(storedBytes int) ChainSize {
	return ChainSize{max(s.DeltaCount+1, s.DeltaCount), uint32(min(uint64(s.DeltaBytes)+uint64(storedBytes), math.MaxUint32))}
}

// AddParts returns the size at the last of parts. s is the size at their base, if they start with a delta.
func (s ChainSize) AddParts(parts []Part) ChainSize {
	for _, part := range parts {
		if part.IsDelta() {
			s = s.addDelta(len(part.Data))
		} else {
			s = part.ReplacedChain
		}
	}
	return s
}

// ExceedsLogLimit reports whether a writer ends the chain of a file of fileBytes before it has size s.
func (s ChainSize) ExceedsLogLimit(fileBytes int) bool {
	return s.DeltaCount > maxLogDeltaCount || s.DeltaBytes > uint32(max(fileBytes, minLogDeltaBytes))
}

// IsChainTooLong reports whether an indexer should store a whole copy for the last delta of parts, which starts with a whole file.
func IsChainTooLong(parts []Part) bool {
	if len(parts) < 2 {
		return false
	}
	size := ChainSize{}.AddParts(parts[1:])
	return ExceedsChainLimit(len(parts[0].Data), int(size.DeltaCount), int(size.DeltaBytes))
}

// ExceedsChainLimit is IsChainTooLong for a caller that knows only the stored sizes.
func ExceedsChainLimit(wholeBytes, deltaCount, deltaBytes int) bool {
	return deltaCount > maxIndexedDeltaCount || deltaBytes > max(wholeBytes, minIndexedDeltaBytes)
}
