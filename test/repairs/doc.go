// Package repairs tests that spares replace failed nodes, under load.
package repairs
