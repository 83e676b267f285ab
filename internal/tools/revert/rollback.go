package revert

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// Restoration returns one file to an earlier state, without a merge. An absent entry has version 0.
type Restoration struct {
	Current, Previous client.Entry
}

func convertRestorations(restorations []Restoration) (files []*File) {
	for restoration := range slices.Values(restorations) {
		files = append(files, &File{
			Path: restoration.Current.Path, current: version{Entry: restoration.Current}, result: version{Entry: restoration.Previous},
		})
	}
	return files
}

// FitsInOneChange reports whether one change can make all of restorations.
func FitsInOneChange(restorations []Restoration) bool {
	return countWithinLimits(convertRestorations(restorations)) == len(restorations)
}

// BuildOperations returns the puts and deletions that make restorations.
func BuildOperations(ctx context.Context, store *client.Client, restorations []Restoration) ([]client.Operation, error) {
	return buildOperations(ctx, store, convertRestorations(restorations))
}
