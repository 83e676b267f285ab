// Package histories tests real processes across new histories, restores, removals and emptied disks.
package histories
