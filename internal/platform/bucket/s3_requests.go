package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultTimeout = 30 * time.Second
	// minBytesPerSecond extends the timeout of a transfer.
	minBytesPerSecond = 256 << 10
	// A try without progress for its stall timeout is repeated, each time with twice the timeout.
	// That of an upload also covers the socket's send buffer and the service's flush.
	readStallTimeout, uploadStallTimeout = time.Second, 5 * time.Second

	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 4 * time.Second
)

// errTransient marks a failure that no error of the library describes.
var errTransient = errors.New("the response is incomplete")

// runRequest repeats try after a transient failure, until the timeout for byteCount bytes.
func (s *S3) runRequest(ctx context.Context, byteCount int, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout+time.Duration(byteCount)*(time.Second/minBytesPerSecond))
	defer cancel()
	// Inside a try, the stall timeout could hide the cause of this failure.
	if _, err := s.credentials.GetWithContext(&credentials.CredContext{Context: ctx}); err != nil {
		return err
	}
	delays := backoff.ExponentialBackOff{
		InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: 2, RandomizationFactor: backoff.DefaultRandomizationFactor,
	}
	for lastFailure := "no response"; ; {
		err := try(ctx)
		if err == nil || ctx.Err() == nil && !isTransient(err) {
			return err
		}
		if ctx.Err() == nil {
			lastFailure = describeError(err).Error()
		}
		select {
		case <-time.After(delays.NextBackOff()):
		case <-ctx.Done():
			return fmt.Errorf("%w (%s)", ctx.Err(), lastFailure)
		}
	}
}

func (s *S3) runRead(ctx context.Context, byteCount int, try func(ctx context.Context, recordProgress func()) error) error {
	return s.runWithStallTimeout(ctx, byteCount, readStallTimeout, try)
}

// runWithStallTimeout is runRequest for a try that calls recordProgress whenever it sends or receives bytes.
func (s *S3) runWithStallTimeout(
	ctx context.Context, byteCount int, stallTimeout time.Duration, try func(ctx context.Context, recordProgress func()) error,
) error {
	return s.runRequest(ctx, byteCount, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(stallTimeout, cancel)
		defer timer.Stop()
		err := try(ctx, func() { timer.Reset(stallTimeout) })
		if err != nil && ctx.Err() != nil {
			err, stallTimeout = fmt.Errorf("%w: it stalled for %v", errTransient, stallTimeout), 2*stallTimeout
		}
		return err
	})
}

// isTransient is false for an endpoint that cannot be reached at all, so that a wrong one is reported at once.
func isTransient(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		// S3 sends 409 for concurrent conditional writes, and RequestTimeout with 400. The error of one key in a deletion has no status.
		return response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusNotImplemented ||
			slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, response.StatusCode) ||
			slices.Contains([]string{"RequestTimeout", "InternalError", "SlowDown"}, response.Code)
	}
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	if isNetworkError && networkError.Op == "dial" && !networkError.Timeout() || isCertificateError ||
		errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, errForeignResponse) {
		return false
	}
	_, isConnectionError := errors.AsType[*url.Error](err)
	return isConnectionError || errors.Is(err, errTransient)
}

// describeError adds the code, which the library's text omits.
func describeError(err error) error {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return fmt.Errorf("%s: %w", response.Code, err)
	}
	return err
}

// convertError never returns fs.ErrNotExist for a missing bucket, which would then pass for an empty archive.
func (s *S3) convertError(operation, key string, err error) error {
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey && operation == "read":
		err = fs.ErrNotExist
	case response.Code == minio.NoSuchBucket:
		err = fmt.Errorf("the bucket %s %w", s.bucket, ErrNoBucket)
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		err = io.ErrUnexpectedEOF
	case response.StatusCode == http.StatusForbidden:
		err = fmt.Errorf("access is denied (%s); %s", response.Code, credentialsAdvice)
	default:
		err = describeError(err)
	}
	return fmt.Errorf("%s s3://%s/%s%s at %s: %w", operation, s.bucket, s.prefix, key, s.client.EndpointURL().Host, err)
}
