// Package failover tests real processes under partitions between roles, and while their members are replaced.
package failover
