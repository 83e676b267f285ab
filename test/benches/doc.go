// Package benches tests the commands bench, verify and demo on real clusters.
package benches
