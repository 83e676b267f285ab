// Package deferredread keeps an operation from waiting for the cluster while it holds a lock.
//
// A read that would wait fails the attempt and continues in the background. Run then releases the lock, waits for the
// read, and repeats the operation, which finds the result. So the operation has to be resumable after any failed read.
package deferredread

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrPending fails an attempt of Run. Run never returns it.
var ErrPending = errors.New("a read has not finished")

// Lock is acquired by the operation of Run.
type Lock struct {
	IsHeld  func() bool
	Release func()
	// Wait, if set, calls wait, which ends with the pending reads. Its error ends Run.
	Wait func(wait func() error) error
	// Timeout is how long a read may wait under the lock. It doubles with each attempt, so a slow cluster does not prevent progress.
	Timeout time.Duration
}

type result struct {
	isDone chan struct{}
	value  any
	err    error
}

type session struct {
	Lock
	ctx context.Context
	// results maps each key to its *result.
	results sync.Map
}

type sessionKey struct{}

// Run repeats operation until no Read of it is pending. Inside another Run, it is one call of operation.
func Run(ctx context.Context, lock Lock, operation func(context.Context) error) error {
	if current, _ := ctx.Value(sessionKey{}).(*session); current != nil {
		return operation(ctx)
	}
	current := &session{Lock: lock, ctx: ctx}
	for ; ; current.Timeout *= 2 {
		if err := operation(context.WithValue(ctx, sessionKey{}, current)); !errors.Is(err, ErrPending) {
			return err
		}
		lock.Release()
		if lock.Wait == nil {
			_ = current.waitForReads()
		} else if err := lock.Wait(current.waitForReads); err != nil {
			return err
		}
	}
}

func (s *session) waitForReads() error {
	for _, started := range s.results.Range {
		<-started.(*result).isDone
	}
	return nil
}

// Read calls read at most once for each key of a Run, and shares its result. Outside a Run, it only calls read.
// read must not use what the lock guards.
func Read[Value any](ctx context.Context, key string, read func(context.Context) (Value, error)) (value Value, _ error) {
	current, _ := ctx.Value(sessionKey{}).(*session)
	if current == nil {
		return read(ctx)
	}
	stored, isStarted := current.results.LoadOrStore(key, &result{isDone: make(chan struct{})})
	started := stored.(*result)
	if !isStarted {
		go func() {
			defer close(started.isDone)
			started.value, started.err = read(current.ctx)
		}()
	}
	var timeout <-chan time.Time
	if current.IsHeld() {
		timeout = time.After(current.Timeout)
	}
	select {
	case <-started.isDone:
	case <-timeout:
	}
	select {
	case <-started.isDone:
		return started.value.(Value), started.err
	default:
		return value, ErrPending
	}
}

// ReadOnce is Read for a large value. It frees the result that it returns.
func ReadOnce[Value any](ctx context.Context, key string, read func(context.Context) (Value, error)) (Value, error) {
	value, err := Read(ctx, key, read)
	if current, _ := ctx.Value(sessionKey{}).(*session); current != nil && err == nil {
		current.results.Delete(key)
	}
	return value, err
}
