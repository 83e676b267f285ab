package promises

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"time"

	"github.com/civet-labs/cutlog/client"
)

// goDriver uses the Go client. A session saves at the client's own sequence if it is given 0.
type goDriver struct {
	ctx     context.Context
	client  *client.Client
	timeout time.Duration
}

// convertValue relies on the client's types having the JSON forms of the HTTP API.
func convertValue[T any](value any) (converted T) {
	_ = json.Unmarshal([]byte(formatJSON(value)), &converted) // a wrong value fails the comparison
	return converted
}

func convertError(err error) error {
	if coded, isCoded := errors.AsType[*client.Error](err); isCoded {
		return &failure{string(coded.Code), coded.Message, coded.NextSequence, coded.OldestPosition}
	}
	return err
}

func convertReceipt(received client.Receipt, err error) (receipt, error) {
	if received.Status == 0 {
		return receipt{}, convertError(err)
	}
	return convertValue[receipt](received), convertError(err)
}

func collectValues[T, Source any](values iter.Seq2[Source, error]) (collected []T, _ error) {
	for value, err := range values {
		if err != nil {
			return nil, err
		}
		collected = append(collected, convertValue[T](value))
	}
	return collected, nil
}

func buildChange(proposed *proposal) client.Change {
	built := client.Change{Message: proposed.message, RequiresPrevious: proposed.requiresPrevious}
	for index, current := range proposed.operations {
		path, base := current.getPath(), client.BaseVersion(current.BaseVersion)
		if current.BaseSequence != 0 {
			base = client.BaseSequence(current.BaseSequence)
		}
		built.Files = append(built.Files, map[string]client.Operation{
			"put":    client.Put(path, proposed.contents[index], base).WithMode(client.Mode(modeNumbers[current.Mode])),
			"delete": client.Delete(path, base), "assert": client.Assert(path, base),
		}[current.Kind])
	}
	return built
}

func (d goDriver) openAgent(name string) (session, error) {
	ctx, cancel := context.WithTimeout(d.ctx, d.timeout)
	defer cancel()
	agent, err := d.client.OpenAgent(ctx, name)
	if err != nil {
		return session{}, convertError(err)
	}
	return session{agent.Epoch(), agent.NextSequence(), func(sequence uint64, proposed *proposal, wait string) (_ receipt, err error) {
		ctx, cancel := context.WithTimeout(d.ctx, d.timeout)
		defer cancel()
		var pending *client.Pending
		if sequence == 0 {
			pending, err = agent.Submit(buildChange(proposed))
		} else {
			pending, err = agent.SubmitAt(ctx, sequence, buildChange(proposed))
		}
		if err != nil {
			return receipt{}, convertError(err)
		} else if wait == "durable" {
			return convertReceipt(pending.WaitUntilDurable(ctx))
		}
		return convertReceipt(pending.WaitForOutcome(ctx))
	}}, nil
}

func (d goDriver) getReceipt(agent string, sequence uint64) (receipt, error) {
	ctx, cancel := context.WithTimeout(d.ctx, d.timeout)
	defer cancel()
	return convertReceipt(d.client.GetReceipt(ctx, agent, sequence))
}

func (q query) buildFilter() client.HistoryFilter {
	filter := client.HistoryFilter{
		From: q.From, Agent: q.Agent, Path: string(q.Path), Prefix: string(q.Prefix), NewestFirst: q.Reverse, Limit: uint64(q.Limit),
	}
	if q.At != nil {
		filter.To = *q.At
	}
	return filter
}

func (d goDriver) runQuery(q query) (received response, err error) {
	ctx, cancel := context.WithTimeout(d.ctx, d.timeout)
	defer cancel()
	if received.position = q.At; q.At == nil && q.Kind != "file" {
		position, err := d.client.ResolvePosition(ctx, map[bool]string{true: "latest"}[q.MinPosition != nil])
		if err != nil {
			return received, convertError(err)
		}
		received.position = &position
	}
	var file client.File
	switch position := received.position; {
	case q.Kind == "file" && q.MinPosition != nil:
		file, err = d.client.ReadLatestFile(ctx, string(q.Path))
	case q.Kind == "file" && position == nil:
		file, err = d.client.ReadFile(ctx, string(q.Path))
	case q.Kind == "file":
		file, err = d.client.NewSnapshot(*position).ReadFile(ctx, string(q.Path))
	case q.Kind == "put":
		file, err = d.client.ReadChangeFile(ctx, *position, string(q.Path))
	default:
		err = d.readSnapshot(ctx, d.client.NewSnapshot(*position), q, &received)
	}
	if err == nil && file.Path != "" {
		received.Entries, received.content = q.newFileResponse(file.Version, file.Mode.String(), file.Content), file.Content
	}
	return received, q.acceptAbsence(convertError(err))
}

func (d goDriver) readSnapshot(ctx context.Context, snapshot client.Snapshot, q query, received *response) (err error) {
	switch q.Kind {
	case "head":
		var state client.Head
		state, err = snapshot.GetHead(ctx)
		received.Head = convertValue[*head](state)
	case "tree":
		received.Entries, err = collectValues[entry](snapshot.ListFiles(ctx, string(q.Prefix)))
	case "directory":
		for child, err := range snapshot.ListDirectory(ctx, string(q.Prefix)) {
			if err != nil {
				return err
			}
			listed := entry{pathField: newPathField(child.Path), Mode: "directory"}
			if !child.IsDirectory {
				listed = convertValue[entry](child.Entry)
			}
			received.Entries = append(received.Entries, listed)
		}
	case "diff":
		received.Differences, err = collectValues[difference](d.client.NewSnapshot(q.From).ListDifferences(ctx,
			snapshot.Position(), string(q.Prefix)))
	case "history":
		received.Changes, err = collectValues[historyLine](d.client.ListHistory(ctx, q.buildFilter()))
	case "search":
		received.Matches, err = collectValues[match](snapshot.SearchFiles(ctx,
			client.SearchQuery{Pattern: q.Text, IsFixed: true, Prefix: string(q.Prefix)}))
	case "archive":
		for file, err := range snapshot.ReadTree(ctx, string(q.Prefix)) {
			if err != nil {
				return err
			}
			received.Archive = append(received.Archive, archivedFile{file.Path, file.Mode.String(), hashContent(file.Content)})
		}
	}
	return err
}
