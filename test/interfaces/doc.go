// Package interfaces times each feature through Go, HTTP, Python and the command line.
package interfaces
