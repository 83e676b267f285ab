package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// HistoryPage responds to HistoryQuery. It holds whole changes only.
type HistoryPage struct {
	Changes []change.Published
	// Next is the first position, in the direction of the query, that the page does not cover.
	Next uint64
}

// Code implements codec.Value.
func (p *HistoryPage) Code(c *codec.Coder) {
	codec.Values(c, &p.Changes)
	codec.Uint(c, &p.Next)
}

// GetPayloadSize implements Sized, with an estimate.
func (p *HistoryPage) GetPayloadSize() (size int) {
	const changeBytes, operationBytes = 128, 56
	for index := range p.Changes {
		published := &p.Changes[index]
		size += changeBytes + len(published.Agent) + len(published.Message) + estimateOutcomeSize(&published.Outcome)
		for offset := range published.Operations {
			size += operationBytes + len(published.Operations[offset].Path)
		}
	}
	return size
}

// ContendedFile counts the recent conflicts on one path.
type ContendedFile struct {
	Path          string `json:"path"`
	ConflictCount uint64 `json:"conflict_count"`
}

// Code implements codec.Value.
func (f *ContendedFile) Code(c *codec.Coder) {
	c.String(&f.Path)
	codec.Uint(c, &f.ConflictCount)
}

// Statistics is one indexer's summary of recent activity. It is informational.
type Statistics struct {
	Position  uint64 `json:"position"`
	FileCount uint64 `json:"file_count"`
	// The remaining fields cover the last WindowMilliseconds, at most a minute.
	WindowMilliseconds uint64 `json:"window_milliseconds"`
	AppliedCount       uint64 `json:"applied_count"`
	ConflictCount      uint64 `json:"conflict_count"`
	// ContendedFiles lists the files with the most conflicts, in descending order.
	ContendedFiles []ContendedFile `json:"contended_files"`
}

// Code implements codec.Value.
func (s *Statistics) Code(c *codec.Coder) {
	c.Position(&s.Position)
	codec.Uint(c, &s.FileCount)
	codec.Uint(c, &s.WindowMilliseconds)
	codec.Uint(c, &s.AppliedCount)
	codec.Uint(c, &s.ConflictCount)
	codec.Values(c, &s.ContendedFiles)
}
