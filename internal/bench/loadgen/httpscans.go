package loadgen

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// listLines yields the decoded lines of a stream, once it is complete. A stream that ends early is requested again.
func listLines[T any](ctx context.Context, c *httpConnection, path string, decode func(line []byte, element *T) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var elements []T
		err := c.getResource(ctx, path, func(response *http.Response) error {
			elements = nil
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				if bytes.HasPrefix(lines.Bytes(), []byte(`{"end":true`)) {
					lines.Scan() // the end of the body frees the connection
					return nil
				}
				if bytes.HasPrefix(lines.Bytes(), []byte(`{"error":`)) {
					var failure struct{ Error *apierror.Error }
					if err := json.Unmarshal(lines.Bytes(), &failure); err != nil {
						return err
					}
					return failure.Error
				}
				elements = append(elements, *new(T))
				if err := decode(lines.Bytes(), &elements[len(elements)-1]); err != nil {
					return apierror.New(apierror.InvalidArgument, "GET %s: line %.256q: %v", path, lines.Bytes(), err)
				}
			}
			return apierror.New(apierror.Unavailable, "GET %s: the stream lacks its last line", path)
		})
		if err != nil {
			yield(*new(T), err)
			return
		}
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
	}
}

func (c *httpConnection) listDirectory(ctx context.Context, position uint64, directory string) iter.Seq2[change.DirectoryEntry, error] {
	path := fmt.Sprintf("/v1/tree?depth=1&at=%d&prefix=%s", position, url.QueryEscape(directory))
	return listLines(ctx, c, path, func(line []byte, child *change.DirectoryEntry) error {
		if child.IsDirectory = bytes.HasSuffix(line, []byte(`"mode":"directory"}`)); !child.IsDirectory {
			return child.UnmarshalJSON(line)
		}
		return json.Unmarshal(line, &struct{ Path *string }{&child.Path})
	})
}

func (c *httpConnection) listDifferences(ctx context.Context, from, to uint64, directory string) iter.Seq2[change.Difference, error] {
	path := fmt.Sprintf("/v1/diff?from=%d&to=%d&prefix=%s", from, to, url.QueryEscape(directory))
	return listLines(ctx, c, path, func(line []byte, difference *change.Difference) error { return difference.UnmarshalJSON(line) })
}

func (c *httpConnection) searchFiles(ctx context.Context, position uint64, directory, text string) iter.Seq2[client.Match, error] {
	path := fmt.Sprintf("/v1/search?fixed=true&files_only=true&at=%d&prefix=%s&pattern=%s", position, url.QueryEscape(directory), text)
	return listLines(ctx, c, path, func(line []byte, match *client.Match) error { return json.Unmarshal(line, match) })
}
