package checkout

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplacedBaseExpiresUnlessItsFileIsEdited(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, errors.Join(f.installStagedFile(f.cursor, f.update), f.commitBatch([]update{*f.update})))
	for _, step := range []struct {
		content string
		age     time.Duration
		isKept  bool
	}{{"new", 0, true}, {"edit", 2 * replacedBaseLifetime, true}, {"new", 2 * replacedBaseLifetime, false}} {
		f.writeContent(step.content)
		require.NoError(t, f.finishReplacedBases(time.Now().Add(step.age)))
		replaced, err := f.loadReplacedBase(racedPath)
		require.NoError(t, err)
		require.Equal(t, step.isKept, replaced != nil, "%+v", step)
	}
}
