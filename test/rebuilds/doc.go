// Package rebuilds tests that lost indexers and damaged files are rebuilt, under load.
package rebuilds
