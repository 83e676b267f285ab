package sim

import "github.com/civet-labs/cutlog/internal/model/cluster"

func refuseRecords(s *simulation) func() {
	return refuseRecordsOn(drawElement(s, s.listNodes(cluster.LogServer)), s.drawChance(0.5))
}

// refuseRecordsOn makes every record too large for a log server's disk, which does not count as full.
// Unless isReported, placement does not know that, as with a quota that statfs does not show.
func refuseRecordsOn(p *process, isReported bool) (undo func()) {
	storage, hasDisk := p.storage.(logStorage)
	if !hasDisk {
		return nil
	}
	p.simulation.log("no record fits the disk of %s", p.name)
	storage.DiskFull, storage.IsOversized = true, true
	if isReported {
		p.execute(func() { p.machine.(*logServerMachine).SetMaxRecordBytes(1) })
	}
	return func() { storage.DiskFull, storage.IsOversized = false, false }
}
