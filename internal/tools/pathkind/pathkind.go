// Package pathkind tells files, directories and missing paths apart, so that a mistyped path does not look like an empty result.
package pathkind

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// ErrWrongKind matches the error of Check for a file in place of a directory, or the reverse.
var ErrWrongKind = errors.New("wrong kind of path")

// Kind is File or Directory.
type Kind string

// The kinds of paths.
const (
	File      Kind = "file"
	Directory Kind = "directory"
)

// Tree is the part of client.Snapshot that Check needs.
type Tree interface {
	Position() uint64
	StatFile(ctx context.Context, path string) (client.Entry, error)
	ListFiles(ctx context.Context, prefix string) iter.Seq2[client.Entry, error]
}

// Check returns an error unless path is empty or has the kind expected. For an absent path it matches client.ErrNotFound.
func Check(ctx context.Context, tree Tree, path string, expected Kind) error {
	if path == "" {
		return nil
	}
	actual, quoted := File, change.QuoteText(path)
	_, err := tree.StatFile(ctx, path)
	if errors.Is(err, client.ErrNotFound) {
		actual = Directory
		err = fmt.Errorf("%w: there is no %s %s at position %d", client.ErrNotFound, expected, quoted, tree.Position())
		for _, err = range tree.ListFiles(ctx, path) {
			break
		}
	}
	if err == nil && actual != expected {
		return fmt.Errorf("%w: %s is a %s at position %d, expected a %s", ErrWrongKind, quoted, actual, tree.Position(), expected)
	}
	return err
}
