package change

import "github.com/civet-labs/cutlog/internal/platform/codec"

// RunningHash identifies the bytes of a segment's records, from its first through one sequence. Log servers compute it
// under the cluster key; every other process only compares it. It is 0 for no record, and for records stored before cluster version 3.
type RunningHash uint64

// Code implements codec.Value.
func (h *RunningHash) Code(c *codec.Coder) { c.Fixed64((*uint64)(h)) }

// Matches reports whether h is the expected hash. An expected hash of 0 fixes no bytes.
func (h RunningHash) Matches(expected RunningHash) bool { return expected == 0 || h == expected }

// hashFollowsFlag is above every value of the fields that CodeWithHash extends.
const hashFollowsFlag = 0x40

// CodeWithHash codes a one-byte field and then, unless it is 0, hash. So it also decodes the field as it was stored without a hash.
func CodeWithHash[T ~uint8](c *codec.Coder, field *T, hash *RunningHash) {
	flagged := *field
	if *hash != 0 {
		flagged |= hashFollowsFlag
	}
	if codec.Uint(c, &flagged); c.IsDecoding() {
		*field, *hash = flagged&^hashFollowsFlag, 0
	}
	if flagged&hashFollowsFlag != 0 {
		hash.Code(c)
	}
}
