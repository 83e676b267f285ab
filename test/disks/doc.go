// Package disks tests log servers and sequencers that return with an empty or old disk, under load.
package disks
