package sim

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// separateLogServers leaves no route between log servers, so that no recovery can copy a record.
func separateLogServers(s *simulation) func() {
	logServers := s.listNodes(cluster.LogServer)
	return s.blockRoutes(logServers, logServers, false)
}

// loseDiskWithUncutRecords forces partial recoveries: records stay uncut, and then one member loses its disk while another is cut off.
func loseDiskWithUncutRecords(s *simulation) func() {
	target, peers := s.drawDiskFaultTargetWithPeers()
	if target.role != cluster.LogServer || len(peers) < 2 {
		return nil
	}
	requesters := s.listResolvingNodes()
	s.scheduleDisturbance(s.drawDuration(2*time.Second, maxFaultDuration), s.blockRoutes(requesters, s.listNodes(cluster.Sequencer), false))
	s.scheduleDisturbance(s.drawDuration(300*time.Millisecond, time.Second), func() {
		if !s.isHealed {
			s.scheduleDisturbance(maxFaultDuration, isolateProcess(peers[0]))
			replaceDisk(target)()
		}
	})
	return nil
}

// delayTransfers models a slow link: nothing that a client sends arrives whole, and the log servers report progress meanwhile.
func delayTransfers(s *simulation) func() {
	client, logServers, isActive := drawElement(s, s.listProcesses()), s.listNodes(cluster.LogServer), true
	if client.role != clientRole && client.role != cluster.Gateway {
		return nil
	}
	var reportProgress func()
	reportProgress = func() {
		for _, server := range logServers {
			if server.machine != nil {
				server.execute(func() { server.Send(client.address, new(protocol.ReceiveProgress)) })
			}
		}
		if isActive {
			s.schedule(100*time.Millisecond, reportProgress)
		}
	}
	reportProgress()
	unblock := s.blockRoutes([]*process{client}, logServers, false)
	return func() {
		isActive = false
		unblock()
	}
}
