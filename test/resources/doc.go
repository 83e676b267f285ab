// Package resources tests real processes whose disks are full, hung or deleted, or that lack file descriptors.
package resources
