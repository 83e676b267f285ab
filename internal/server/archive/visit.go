package archive

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// VisitFiles calls visit with the entry of every file that one of targets names, and stops at the first error.
// A file of the catalog itself has the kind ManifestPage. A Reservation names all objects of its file's attempt.
// A file may be visited more than once. After an error, such as fs.ErrNotExist for a missing page, the visits are incomplete.
//
// It reads each distinct page once, and never from the cache.
func (s Store) VisitFiles(ctx context.Context, visit func(checkpoint.Entry) error, targets ...checkpoint.Checkpoint) error {
	s.pages = nil
	var pending []checkpoint.File
	for _, target := range targets {
		pending = append(pending, target.Manifest)
	}
	for isVisited := map[checkpoint.File]bool{{}: true}; len(pending) > 0; {
		file := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; isVisited[file] {
			continue
		}
		isVisited[file] = true
		if err := visit(checkpoint.Entry{Kind: checkpoint.ManifestPage, File: file}); err != nil {
			return err
		}
		page, err := s.readPage(ctx, file)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		for _, child := range page.Children {
			pending = append(pending, child.File)
		}
	}
	return nil
}
