package sequencer

import (
	"errors"

	"github.com/civet-labs/cutlog/internal/cluster"
)

// Bootstrap writes the initial state of a new cluster into the data directory
// of the sequencer self. Every initial voter needs it once, with the same view.
func Bootstrap(dataDirectory string, view *cluster.View, self cluster.NodeID) error {
	return errors.New("not implemented")
}
