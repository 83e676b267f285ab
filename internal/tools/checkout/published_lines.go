package checkout

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// publishedLines searches the unedited tracked files for the hashes of sampled lines. It reads each file at most once.
type publishedLines struct {
	checkout *Checkout
	// nextPath is the lower bound of the records that have not been read.
	nextPath string
	isFound  map[uint64]bool
}

// lacksAnyLine reports whether one of hashes is in no such file. The keys of sampledLines are all hashes that any call may pass.
func (p *publishedLines) lacksAnyLine(hashes []uint64, sampledLines map[uint64][]*withheldFile) (bool, error) {
	isMissing := func(hash uint64) bool { return !p.isFound[hash] }
	files := localfs.NewCursor(p.checkout.root)
	defer files.Close()
	err := p.checkout.viewState(func(state *transaction) error {
		records := state.records.Cursor()
		for key, value := records.Seek([]byte(p.nextPath)); key != nil && slices.ContainsFunc(hashes, isMissing); key, value = records.Next() {
			base, decodeErr := decodeRecord(value)
			local, err := inspectPath(files, string(key), &record{})
			if err := errors.Join(decodeErr, ignoreUnreadable(err)); err != nil {
				return err
			}
			if p.nextPath = string(key) + "\x00"; local.sha256 != base.sha256 {
				continue
			}
			for line := range bytes.Lines(local.content) {
				if hash := xxhash.Sum64(bytes.TrimSpace(line)); sampledLines[hash] != nil {
					p.isFound[hash] = true
				}
			}
		}
		return nil
	})
	return slices.ContainsFunc(hashes, isMissing), err
}
