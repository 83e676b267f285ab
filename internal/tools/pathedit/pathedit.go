// Package pathedit says what a published change did to each path.
package pathedit

import (
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// ListEdits returns the operations by which published wrote or removed a file.
func ListEdits(published *client.PublishedChange) []client.PublishedOperation {
	return slices.DeleteFunc(slices.Clone(published.Operations), func(operation client.PublishedOperation) bool {
		deletesNothing := operation.Kind == client.KindDelete && operation.BaseVersion == 0 && operation.BaseSequence == 0
		return published.Status != client.StatusApplied || operation.Kind == client.KindAssert || deletesNothing
	})
}

// GetResult returns the entry that operation, one of ListEdits(published), left.
// That of a deletion has only its path, and that of a put may have client.ModeKeep.
func GetResult(published *client.PublishedChange, operation client.PublishedOperation) client.Entry {
	if operation.Kind != client.KindPut {
		return client.Entry{Path: operation.Path}
	}
	return client.Entry{
		Path: operation.Path, Version: published.Position, Mode: operation.Mode, Size: operation.Size, SHA256: operation.SHA256,
	}
}
