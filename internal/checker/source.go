package checker

import (
	"context"
	"errors"
	"iter"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/change"
)

// ClientSource is a cluster as a Source, through the public client.
type ClientSource struct{ Client *client.Client }

// GetHead implements Source.
func (s ClientSource) GetHead(ctx context.Context) (change.Head, error) { return s.Client.GetHead(ctx) }

// ReadHistory implements Source.
func (s ClientSource) ReadHistory(ctx context.Context, from, to uint64) iter.Seq2[*change.Published, error] {
	return s.Client.ListHistory(ctx, client.HistoryFilter{From: from, To: to})
}

// ReadFile implements Source.
func (s ClientSource) ReadFile(ctx context.Context, position uint64, path string) (change.Entry, []byte, error) {
	file, err := s.Client.NewSnapshot(position).ReadFile(ctx, path)
	if errors.Is(err, client.ErrNotFound) {
		return change.Entry{}, nil, nil
	}
	return file.Entry, file.Content, err
}

// ListFiles implements Source.
func (s ClientSource) ListFiles(ctx context.Context, position uint64, prefix string) iter.Seq2[change.Entry, error] {
	return s.Client.NewSnapshot(position).ListFiles(ctx, prefix)
}
