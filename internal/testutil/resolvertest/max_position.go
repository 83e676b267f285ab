package resolvertest

import "context"

// ReadMaxPosition stands in for that method of resolverquery.Client.
func (h *History) ReadMaxPosition(context.Context) (uint64, error) {
	return uint64(len(h.Changes)), nil
}
