package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// newStateAtRedactionLimit has redactions of position 1 that were made at position 10, a tag at tagPosition, and has collected all of them.
func newStateAtRedactionLimit(t *testing.T, tagPosition uint64) *State {
	s, store := newLoadedState(t)
	s.LastPosition = 20
	require.Nil(t, s.putTag(store, "release", tagPosition))
	for index := range maxRedactionCount {
		s.View.Retention.Generation++
		s.View.Retention.Redactions = append(s.View.Retention.Redactions,
			cluster.Redaction{Path: fmt.Sprint(index), From: 1, Through: 1, Head: 10, Generation: s.View.Retention.Generation})
	}
	require.ErrorIs(t, planNextRedaction(s), apierror.LimitExceeded)
	s.View.Retention = s.PlanRetention(15, false)
	return s
}

func planNextRedaction(s *State) error {
	_, err := s.PlanRedaction(cluster.Redaction{Path: "next", From: 16, Through: 16, Head: 20}, 0)
	return err
}

func TestCollectionFreesTheRedactionLimit(t *testing.T) {
	require.NoError(t, planNextRedaction(newStateAtRedactionLimit(t, 11)))
}

// The sequencers have no trees, so they cannot tell whether the tagged one has a redacted version.
func TestKnownIssueTagKeepsCollectedRedactionsAtTheLimit(t *testing.T) {
	err := planNextRedaction(newStateAtRedactionLimit(t, 5))
	if err != nil {
		require.ErrorContains(t, err, "delete that tag first")
	}
	knownissue.ExpectFailure(t, err == nil, "a redaction is possible without deleting a tag", err)
}
