package state

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// CommandRecordPurges replaces State.FinishedPurges.
const CommandRecordPurges CommandKind = 53

func (s *State) setFinishedPurges(store raftstore.Transaction, purges cluster.Purges) {
	if s.FinishedPurges = purges; len(purges) == 0 {
		store.Delete([]byte{prefixFinishedPurges})
	} else {
		s.writeRow(store, []byte{prefixFinishedPurges}, &s.FinishedPurges)
	}
}
