package sim

import "github.com/civet-labs/cutlog/internal/model/cluster"

// refuseRecords makes every record too large for a log server's disk, which does not count as full.
func refuseRecords(s *simulation) func() {
	p := drawElement(s, s.listNodes(cluster.LogServer))
	storage, hasDisk := p.storage.(logStorage)
	if !hasDisk {
		return nil
	}
	s.log("no record fits the disk of %s", p.name)
	storage.DiskFull, storage.IsOversized = true, true
	return func() { storage.DiskFull, storage.IsOversized = false, false }
}
