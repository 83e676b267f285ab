package cluster

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

// restoredIDPattern has the root, and then a nonce and the checksum of the source history's ID, with 8 digits each.
var restoredIDPattern = lazyregexp.New(`^[0-9a-f]{32}-[0-9a-f]{16}$`)

const checksumLength = 8

// GetHistoryRoot returns the part of a history ID that was drawn after the bootstrap. A restore keeps it, and so the tokens.
func GetHistoryRoot(historyID string) string {
	root, _, _ := strings.Cut(historyID, "-")
	return root
}

// IsRestoredHistoryID reports whether historyID has the form that a restore from copies draws.
func IsRestoredHistoryID(historyID string) bool { return restoredIDPattern().MatchString(historyID) }

// MakeRestoredHistoryID returns the ID of a history that continues a copy of the history sourceID.
func MakeRestoredHistoryID(sourceID string, nonce uint32) string {
	return fmt.Sprintf("%s-%08x%08x", GetHistoryRoot(sourceID), nonce, crc32.ChecksumIEEE([]byte(sourceID)))
}

// ReplaceHistoryNonce returns another ID for a restore of the same source as restoredID.
func ReplaceHistoryNonce(restoredID string, nonce uint32) string {
	return fmt.Sprintf("%s-%08x%s", GetHistoryRoot(restoredID), nonce, restoredID[len(restoredID)-checksumLength:])
}

// IsRestoreOf reports whether historyID was drawn for copies of the history sourceID.
// A copy from a release without history IDs has an empty sourceID, and fits every restore.
func IsRestoreOf(historyID, sourceID string) bool {
	return IsRestoredHistoryID(historyID) && (sourceID == "" || HaveSameSource(historyID, MakeRestoredHistoryID(sourceID, 0)))
}

// HaveSameSource reports whether two restored history IDs differ at most in their nonces.
func HaveSameSource(firstID, secondID string) bool {
	return GetHistoryRoot(firstID) == GetHistoryRoot(secondID) && strings.HasSuffix(secondID, firstID[len(firstID)-checksumLength:])
}

// MakePendingView returns v, a view of the copied history, as the restore historyID publishes it until it has committed.
func (v *View) MakePendingView(historyID string) *View {
	pending := v.Clone()
	pending.HistoryID, pending.IsRestorePending = historyID, true
	return pending
}
