// Package saver runs agents' writers on real connections.
package saver

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/internal/change"
)

var errPending = errors.New("saving is not implemented yet")

// Saver, Agent and Pending are implemented in the next commit.
type (
	Saver   struct{}
	Agent   struct{}
	Pending struct{}
)

// File is one file operation with its content.
type File struct {
	Kind                      change.Kind
	Path                      string
	BaseVersion, BaseSequence uint64
	Mode                      change.Mode
	Content                   []byte
}

// Request is a change as an agent states it.
type Request struct {
	Message          string
	RequiresPrevious bool
	Files            []File
}

func (*Saver) Open(context.Context, string) (*Agent, error) { return nil, errPending }
func (*Saver) GetReceipt(context.Context, string, uint64) (r change.Receipt, _ error) {
	return r, errPending
}
func (*Saver) WaitForOutcome(context.Context, string, uint64) (r change.Receipt, _ error) {
	return r, errPending
}
func (*Agent) Name() string                                                   { return "" }
func (*Agent) Epoch() uint64                                                  { return 0 }
func (*Agent) NextSequence() uint64                                           { return 0 }
func (*Agent) Close(context.Context) error                                    { return nil }
func (*Agent) Submit(*Request, func(change.Receipt, error)) (*Pending, error) { return nil, errPending }
func (*Agent) SubmitAt(context.Context, uint64, *Request) (*Pending, error)   { return nil, errPending }
func (*Pending) Sequence() uint64                                             { return 0 }
func (*Pending) WaitUntilDurable(context.Context) (r change.Receipt, _ error) { return r, errPending }
func (*Pending) WaitForOutcome(context.Context) (r change.Receipt, _ error)   { return r, errPending }
