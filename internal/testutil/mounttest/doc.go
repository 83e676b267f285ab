// Package mounttest mounts file systems for the tests of Linux.
package mounttest
