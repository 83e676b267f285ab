package reader

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// contentSource returns the stored bytes of locators. *logquery.Client implements it.
type contentSource interface {
	ReadContent(ctx context.Context, locators []change.Locator) ([][]byte, error)
	ReadContentFrom(ctx context.Context, memberIndex int, locators []change.Locator) ([][]byte, error)
}

// decodeSlots bounds the batches that a process decodes at once. Without it, many
// builds make thousands of goroutines runnable, and the saves and point reads of
// the same process queue behind them (journal/read-path.md). A slot covers no I/O.
var decodeSlots = make(chan struct{}, runtime.GOMAXPROCS(0)/2+1)

type fetchFunc func(ctx context.Context, locators []change.Locator) ([][]byte, error)

// File is an entry and its content, which belongs to the caller.
type File struct {
	change.Entry
	Content []byte
}

// MarshalJSON returns the entry's JSON form with "content", or "content_base64"
// if the content is not valid UTF-8.
func (f File) MarshalJSON() ([]byte, error) {
	form := struct {
		change.JSONEntry
		Content       *string `json:"content,omitempty"`
		ContentBase64 []byte  `json:"content_base64,omitempty"`
	}{JSONEntry: change.NewJSONEntry(f.Entry)}
	if utf8.Valid(f.Content) {
		form.Content = new(string(f.Content))
	} else {
		form.ContentBase64 = f.Content
	}
	return json.Marshal(form)
}

// storedFile is a file on its way from the log servers.
type storedFile struct {
	*File
	chain []change.Locator
	parts [][]byte
	// err says why the stored bytes are not the file's content.
	err error
}

// ReadContent returns the verified content of entry.
func (r *Reader) ReadContent(ctx context.Context, entry change.Entry) ([]byte, error) {
	files := []File{{Entry: entry}}
	err := r.fillContent(ctx, files)
	return files[0].Content, err
}

// fillContent sets the Content of each file, in at most two round trips when
// the replicas are healthy.
func (r *Reader) fillContent(ctx context.Context, files []File) error {
	var missing []storedFile
	for index := range files {
		file := &files[index]
		isFilled := file.Size == 0
		if !isFilled && !r.skipsCache {
			file.Content, isFilled = r.cache.Get(&file.Entry)
		}
		if !isFilled {
			missing = append(missing, storedFile{File: file})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	err := r.fetchAndDecode(ctx, missing, r.logServers.ReadContent)
	for index := 0; index < len(missing) && err == nil; index++ {
		if missing[index].err != nil {
			err = r.readFromEachReplica(ctx, missing[index].File)
		}
	}
	return err
}

// readFromEachReplica looks for a replica whose bytes decode to the file's content.
func (r *Reader) readFromEachReplica(ctx context.Context, file *File) error {
	var decodeError error
	for memberIndex := range cluster.ReplicaCount {
		attempt := []storedFile{{File: file}}
		err := r.fetchAndDecode(ctx, attempt, func(ctx context.Context, locators []change.Locator) ([][]byte, error) {
			return r.logServers.ReadContentFrom(ctx, memberIndex, locators)
		})
		if decodeError = attempt[0].err; err != nil || decodeError == nil {
			return err
		}
	}
	return apierror.New(apierror.Unavailable, "no replica has valid content for %q at version %d: %v", file.Path, file.Version, decodeError)
}

// fetchAndDecode sets the Content or the err of each file. It returns only errors of fetch.
func (r *Reader) fetchAndDecode(ctx context.Context, files []storedFile, fetch fetchFunc) error {
	if err := fetchParts(ctx, files, fetch); err != nil {
		return err
	}
	if len(files) > 1 {
		decodeSlots <- struct{}{}
		defer func() { <-decodeSlots }()
	}
	for index := range files {
		file := &files[index]
		if file.err == nil {
			file.Content, file.err = content.Decode(&file.Entry, file.chain, file.parts)
		}
		if file.err == nil && !r.skipsCache {
			r.cache.Add(&file.Entry, file.chain, file.Content)
		}
	}
	return nil
}

// fetchParts gets the stored bytes of the files, and then those of their delta chains.
func fetchParts(ctx context.Context, files []storedFile, fetch fetchFunc) error {
	locators := make([]change.Locator, len(files))
	for index := range files {
		locators[index] = files[index].Locator
	}
	stored, err := fetch(transport.WithStep(ctx, 1), locators)
	if err != nil {
		return convertNotFound(err)
	}
	var baseLocators []change.Locator
	for index := range files {
		file := &files[index]
		file.chain, file.err = content.ListChain(&file.Entry, stored[index])
		baseLocators = append(baseLocators, file.chain...)
	}
	var bases [][]byte
	if len(baseLocators) > 0 {
		if bases, err = fetch(transport.WithStep(ctx, 2), baseLocators); err != nil {
			return convertNotFound(err)
		}
	}
	for index := range files {
		file := &files[index]
		baseCount := len(file.chain)
		file.parts, bases = append(bases[:baseCount:baseCount], stored[index]), bases[baseCount:]
		file.chain = append(file.chain, file.Locator)
	}
	return nil
}

// convertNotFound keeps a bad locator from looking like an absent file.
func convertNotFound(err error) error {
	if errors.Is(err, apierror.NotFound) {
		return apierror.New(apierror.Unavailable, "stored content is unreadable: %s", apierror.From(err).Message)
	}
	return err
}
