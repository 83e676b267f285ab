// Package readtier checks the promises with failures and membership changes of indexers and resolvers.
package readtier

import (
	"testing"

	"github.com/civet-labs/cutlog/test/promises"
)

func TestReadTierPromisesHoldUnderFaults(t *testing.T) { promises.CheckReadTier(t) }
