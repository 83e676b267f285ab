package reconcile

import (
	"strconv"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// AcceptDataLoss edits view so that checkpoints give up the published records that the servers of a shard lack now.
func (p *RemovalPlanner) AcceptDataLoss(view *cluster.View, shardNumber string) error {
	number, err := strconv.ParseUint(shardNumber, 10, 32)
	shard, found := view.FindShard(cluster.ShardID(number))
	if err != nil || !found {
		return apierror.New(apierror.NotFound, "the cluster has no shard %.130q", shardNumber)
	}
	for _, server := range view.ListShardServers(shard.ID) {
		if name := p.GetNodeName(server); p.Peers.IsDown(server) {
			return newRefusal("%s is down, and may hold the records; start it, or if its disk is gone for good, run "+
				"`cutlog node remove %[1]s --force --accept-data-loss --assume-stopped %[1]s`", name)
		} else if !p.Peers.GetPeer(server).IsUp(p.Now) {
			return apierror.New(apierror.Unavailable, "%s has sent no heartbeat yet", name) // the client retries
		}
	}
	for _, member := range shard.Members {
		peer := p.Peers.GetPeer(member)
		p.guard.acceptedLacks[member] = recordLack{peer.Boot, peer.Health.UnderReplicatedSegments}
	}
	p.recordAcceptedLoss(view, shard.ID)
	return nil
}

func (p *RemovalPlanner) recordAcceptedLoss(view *cluster.View, shard cluster.ShardID) {
	loss := cluster.AcceptedLoss{Shard: shard, Through: p.State.LastPosition}
	for _, server := range view.ListShardServers(shard) {
		loss.Servers = append(loss.Servers, cluster.ServerBoot{Node: server, Boot: p.Peers.GetPeer(server).Boot})
	}
	view.AcceptedLosses = view.AcceptedLosses.WithLoss(loss)
}
