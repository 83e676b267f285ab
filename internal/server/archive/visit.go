package archive

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// VisitFiles calls visit with the entry of every file that one of targets names, and stops at the first error.
// A file of the catalog itself has the kind ManifestPage. A Reservation names all objects of its file's attempt.
// A file may be visited more than once. After an error, such as fs.ErrNotExist for a missing manifest, the visits are incomplete.
func (s Store) VisitFiles(ctx context.Context, visit func(checkpoint.Entry) error, targets ...checkpoint.Checkpoint) error {
	known := new(checkpoint.Catalog)
	for _, target := range targets {
		catalog, err := s.ReadCatalog(ctx, target, known)
		if err != nil {
			return err
		}
		for _, file := range catalog.Manifests {
			if err := visit(checkpoint.Entry{Kind: checkpoint.ManifestPage, File: file}); err != nil {
				return err
			}
		}
		for _, entry := range catalog.Entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		known = catalog
	}
	return nil
}
