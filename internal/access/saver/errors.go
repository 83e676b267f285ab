package saver

import (
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// timeoutError matches both Unavailable and the error of the context that ended.
type timeoutError struct {
	coded *apierror.Error
	cause error
}

func (e timeoutError) Error() string   { return e.coded.Error() }
func (e timeoutError) Unwrap() []error { return []error{e.coded, e.cause} }

func newTimeoutError(ctx context.Context, format string, arguments ...any) error {
	return timeoutError{apierror.New(apierror.Unavailable, "%s (%v)", fmt.Sprintf(format, arguments...), ctx.Err()), ctx.Err()}
}

func newReusedError(agent string, sequence uint64) error {
	return apierror.New(apierror.SequenceReused, "agent %s: sequence %d exists with other files or another message", agent, sequence)
}

func newGapError(agent string, sequence, next uint64) error {
	err := apierror.New(apierror.SequenceGap, "agent %s: got sequence %d, expected %d", agent, sequence, next)
	err.NextSequence = next
	return err
}

func validateSequence(sequence uint64) error {
	if sequence == 0 {
		return apierror.New(apierror.InvalidArgument, "sequence is 0, but sequences start at 1")
	}
	return nil
}
