package content

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// Borrowed is decoded content that is valid only during the call that gets it.
type Borrowed struct {
	Data []byte
	// With HasEdits, every run of Data that neither overlaps nor spans one of Edits also occurs in the base.
	HasEdits bool
	Edits    []Edit
}

// Edit is a range of new bytes. It is empty where two runs of the base meet.
type Edit struct{ Start, End int }

// VisitOptions configure VisitDecoded.
type VisitOptions struct {
	// IsVerified omits the SHA-256, which this process has checked before.
	IsVerified bool
	// EditCount, if not 0, asks for the edits since the version that many deltas earlier, if the chain has it.
	EditCount uint64
}

// VisitDecoded is DecodeParts of a whole chain without a copy.
func VisitDecoded(entry *change.Entry, parts []Part, options VisitOptions, visit func(Borrowed)) (err error) {
	decoder := new(ChainDecoder)
	if entry.Size <= MaxDeltaFileBytes {
		decoder = chainDecoderPool.Get().(*ChainDecoder)
		defer decoder.returnToPool()
	}
	var decoded Borrowed
	if 0 < options.EditCount && options.EditCount < uint64(len(parts)) {
		baseLength := len(parts) - int(options.EditCount)
		if err = decoder.ApplyParts(parts[:baseLength], MaxDeltaFileBytes); err == nil {
			decoded.Edits, decoded.HasEdits = decoder.applyEdits(parts[baseLength:])
		}
	}
	if !decoded.HasEdits {
		decoder.Reset()
		err = decoder.ApplyParts(parts, entry.Size)
	}
	if err == nil && (!options.IsVerified || uint64(len(decoder.data)) != entry.Size) {
		err = decoder.VerifyContent(entry)
	}
	if decoded.Data = decoder.data; err == nil {
		visit(decoded)
	}
	return err
}

// applyEdits reports false, and leaves d unusable until Reset, unless all of deltas fit one piece table.
func (d *ChainDecoder) applyEdits(deltas []Part) (edits []Edit, isApplied bool) {
	if slices.ContainsFunc(deltas, func(delta Part) bool {
		return delta.Encoding != change.EncodingBaseDelta || d.applyDelta(delta) != nil || d.table.isFull()
	}) {
		return nil, false
	}
	for _, run := range d.table.pieces {
		if run.isLiteral {
			edits = append(edits, Edit{run.start, run.end})
		} else {
			edits = append(edits, Edit{run.start, run.start})
		}
	}
	d.data = d.table.copyContent(d.spare)
	d.buffer, d.spare = d.data, d.buffer
	return edits, true
}
