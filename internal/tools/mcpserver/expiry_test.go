package mcpserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestSaveWhoseReceiptWasCollectedIsNotReportedAsRefused(t *testing.T) {
	err := newTools(nil).reportRefusal(nil, protocol.NewSequenceExpiredError("model", 1))
	require.ErrorContains(t, err, "receipt has expired; do not save it again")
}
