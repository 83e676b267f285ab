package loadgen

import (
	"context"
	"io"
	"iter"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// goConnection is a connection through the Go client.
type goConnection struct {
	client   *client.Client
	isShared bool
}

func (c goConnection) openAgent(ctx context.Context, name string) (agentWriter, uint64, error) {
	agent, err := c.client.OpenAgent(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	return goWriter{agent}, agent.NextSequence(), nil
}

func (c goConnection) readHeadFile(ctx context.Context, path string) (client.File, error) {
	return c.client.ReadFile(ctx, path)
}

// readLatestFile leaves minPosition to the client, so that the verification covers its tracking.
func (c goConnection) readLatestFile(ctx context.Context, path string, _ uint64) (client.File, error) {
	return c.client.ReadLatestFile(ctx, path)
}

func (c goConnection) waitForOutcome(ctx context.Context, agent string, sequence uint64) (client.Receipt, error) {
	return c.client.WaitForOutcome(ctx, agent, sequence)
}

func (c goConnection) readTree(ctx context.Context, position uint64, directory string) (listing checker.Listing, _ error) {
	for file, err := range c.client.NewSnapshot(position).ReadTree(ctx, directory) {
		if err != nil {
			return listing, err
		}
		listing.AddFile(file.Entry, file.Content)
	}
	return listing, nil
}

func (c goConnection) listDirectory(ctx context.Context, position uint64, directory string) iter.Seq2[change.DirectoryEntry, error] {
	return c.client.NewSnapshot(position).ListDirectory(ctx, directory)
}

func (c goConnection) listDifferences(ctx context.Context, from, to uint64, directory string) iter.Seq2[change.Difference, error] {
	return c.client.NewSnapshot(from).ListDifferences(ctx, to, directory)
}

func (c goConnection) searchFiles(ctx context.Context, position uint64, directory, text string) iter.Seq2[client.Match, error] {
	query := client.SearchQuery{Pattern: text, IsFixed: true, FilesOnly: true, Prefix: directory}
	return c.client.NewSnapshot(position).SearchFiles(ctx, query)
}

func (c goConnection) followHistory(ctx context.Context, from uint64, visit eventVisitor) error {
	for event, err := range c.client.FollowHistory(ctx, client.HistoryFilter{From: from}) {
		if err != nil || !visit(event) {
			return err
		}
	}
	return io.ErrUnexpectedEOF
}

func (c goConnection) close() {
	if !c.isShared {
		c.client.Close()
	}
}

func (c goConnection) abort() {
	if !c.isShared {
		c.client.Abort()
	}
}

// goWriter saves through the Go client.
type goWriter struct{ agent *client.Agent }

func (w goWriter) submit(_ context.Context, request *request, observer client.Observer) (uint64, error) {
	return w.agent.SubmitObserved(request.convertToChange(), observer)
}

func (w goWriter) retryWithRebase(ctx context.Context, edit client.Change, lost client.Receipt) (client.Receipt, error) {
	return w.agent.RetryWithRebase(ctx, edit, lost)
}

func (r *request) convertToChange() client.Change {
	files := make([]client.Operation, len(r.Operations))
	for index := range r.Operations {
		operation := &r.Operations[index]
		base := client.BaseVersion(operation.BaseVersion)
		if operation.BaseSequence != 0 {
			base = client.BaseSequence(operation.BaseSequence)
		}
		switch operation.Kind {
		case change.Put:
			files[index] = client.Put(operation.Path, *r.contents[index], base)
		case change.Delete:
			files[index] = client.Delete(operation.Path, base)
		case change.Assert:
			files[index] = client.Assert(operation.Path, base)
		}
	}
	return client.Change{RequiresPrevious: r.RequiresPrevious, Files: files}
}
