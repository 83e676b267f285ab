package cluster

import (
	"fmt"
	"strings"
)

// GetHistoryRoot returns the part of a history ID that was drawn after the bootstrap. A restore keeps it.
func GetHistoryRoot(historyID string) string {
	root, _, _ := strings.Cut(historyID, "-")
	return root
}

// HaveSameRoot reports whether two histories began with one bootstrap. They share their nodes and tokens, but not their positions.
func HaveSameRoot(firstID, secondID string) bool {
	return firstID != "" && GetHistoryRoot(firstID) == GetHistoryRoot(secondID)
}

// MakeRestoredHistoryID returns the ID of a history that continues a copy of the history sourceID.
func MakeRestoredHistoryID(sourceID string, nonce uint64) string {
	return fmt.Sprintf("%s-%016x", GetHistoryRoot(sourceID), nonce)
}
