// Package standbys checks the promises with the takeover by standby aggregators and resolvers.
package standbys

import (
	"testing"

	"github.com/civet-labs/cutlog/test/promises"
)

func TestStandbysTakeOverInAClusterWithAControlStride(t *testing.T) { promises.CheckStandbys(t) }
