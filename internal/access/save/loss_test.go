package save

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestOnlyALossWithdrawsADurableReceipt(t *testing.T) {
	for code, expectedStatus := range map[apierror.Code]change.Status{apierror.Fenced: 0, apierror.Unavailable: change.StatusDurable} {
		p := &Pending{stage: stageDurable, outcome: change.Outcome{Status: change.StatusDurable}}
		p.handleEvent(&coordinator.Event{Err: code})
		receipt, err := p.getResult(stagePublished, nil)
		require.ErrorIs(t, err, code)
		require.Equal(t, expectedStatus, receipt.Status)
	}
}
