// Package largecluster checks the promises with a cluster with every kind of node.
package largecluster

import (
	"testing"

	"github.com/civet-labs/cutlog/test/promises"
)

func TestLargeClusterPromisesHoldUnderFaults(t *testing.T) { promises.CheckLargeCluster(t) }
