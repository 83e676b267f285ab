package consensus

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// DescribeCopiedVoters is the refusal to start on copies. Each of its commands ends with flags.
func DescribeCopiedVoters(voterNames, flags string) string {
	return fmt.Sprintf("the directories of %[1]s are copies, which may lack later commits; with every node stopped, run "+
		"`cutlog cluster restore-copies%[2]s` to begin a new history from a backup, or `cutlog cluster confirm-move%[2]s` "+
		"if the directories were moved and the originals have not run since", voterNames, flags)
}

// listUnconfirmedCopies returns the voters on copies if they and the empty voters are a majority, so that every log may lack a commit.
// An override accepts that only while a voter with its original log responds.
func (g *gate) listUnconfirmedCopies() []cluster.NodeID {
	for _, membership := range g.listMemberships() {
		var copies []cluster.NodeID
		emptyCount, originalCount := 0, 0
		for _, voter := range membership.Voters {
			switch response := g.getResponse(voter); {
			case response == nil:
			case response.Origin == protocol.OriginCopy && !response.IsCurrent:
				copies = append(copies, voter)
			case response.Last.Index == 0:
				emptyCount++
			default:
				originalCount++
			}
		}
		mayLackCommits := len(copies)+emptyCount > len(membership.Voters)/2
		if g.isOverridden {
			mayLackCommits = originalCount == 0
		}
		if len(copies) > 0 && mayLackCommits {
			return copies
		}
	}
	return nil
}
