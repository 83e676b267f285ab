package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// injectReadTierLoss destroys every indexer and resolver of a healthy cluster, and adds new ones. Ordering must
// resume before any removal, and each removal must end before the next begins, as `cutlog node remove` requires.
func (s *simulation) injectReadTierLoss() {
	s.waitForSettledGroups()
	lost := filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.Indexer || p.role == cluster.Resolver })
	for _, p := range lost {
		p.destroy()
	}
	s.saveOnEveryLog()
	isCanceled := func() bool { return false }
	request := s.newAddition(cluster.Indexer, 2+s.random.IntN(3))
	request.Nodes = slices.Concat(request.Nodes, s.newAddition(cluster.Resolver, drawElement(s, []int{0, 2})).Nodes)
	s.addNodes(request, isCanceled, nil)
	s.waitUntil("positions after the loss of all indexers and resolvers", s.computeConvergenceTimeout(), s.checkPublication)
	for _, p := range shuffleElements(s, lost) {
		s.removeNode(p, isCanceled, nil)
		s.waitForRemoval(p, "after the loss of all indexers and resolvers")
	}
}

func (p *process) destroy() {
	p.simulation.log("destroy %s", p.name)
	p.crash()
	p.storage, p.oldStorage, p.hasLostDisk, p.isHeldDown = nil, nil, true, true
}

func (s *simulation) waitForRemoval(p *process, condition string) {
	s.waitUntil("a replacement "+condition, s.computeConvergenceTimeout(), func() error {
		if !p.getMember().Removed {
			return errors.Join(fmt.Errorf("%s is not removed", p.name), s.checkProblems())
		}
		return nil
	})
}
