// Package outages tests outages of a shard, of the sequencers and of a whole cluster, and overload, under load.
package outages
