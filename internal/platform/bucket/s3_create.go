package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// The probes' objects are never deleted, so concurrent probes cannot disturb each other.
const conditionProbeKey, digestProbeKey = "probes/condition", "probes/digest"

var errUnconditional = errors.New("the service does not support conditional writes (If-None-Match), " +
	"so two clusters could overwrite each other's archive")

// Create implements Bucket.
func (s *S3) Create(ctx context.Context, key string, data []byte) error {
	if err := s.probeConditions(ctx); err != nil {
		return s.convertError("create", key, err)
	}
	if ctx.Value(placeholderKey{}) != nil && !s.lacksIfMatch.Load() {
		return s.createOverPlaceholder(ctx, key, data)
	}
	_, err := s.createObject(ctx, key, data)
	return err
}

// createObject returns no entityTag if the response with it was lost.
func (s *S3) createObject(ctx context.Context, key string, data []byte) (entityTag string, _ error) {
	digest := md5.Sum(data)
	entityTag, tryCount, err := s.putObject(ctx, key, data, digest, makeCreationOptions())
	if tryCount > 1 && minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		// An earlier try may have created the object.
		return "", s.compareObject(ctx, key, data, err)
	}
	return entityTag, s.confirmUpload(ctx, key, data, digest, entityTag, err)
}

// confirmUpload takes the result of putObject.
func (s *S3) confirmUpload(ctx context.Context, key string, data []byte, digest [md5.Size]byte, entityTag string, err error) error {
	// With some kinds of encryption the ETag is no MD5.
	if err != nil || strings.EqualFold(entityTag, hex.EncodeToString(digest[:])) || s.probeDigests(ctx) {
		return s.convertError("create", key, err)
	}
	return s.compareObject(ctx, key, data, errors.New("the service stored other bytes than were sent"))
}

// compareObject fails with mismatchErr unless the object at key equals data.
func (s *S3) compareObject(ctx context.Context, key string, data []byte, mismatchErr error) error {
	stored := make([]byte, len(data))
	err := s.ReadAt(ctx, key, stored, 0)
	if err == nil && bytes.Equal(stored, data) {
		if err = s.ReadAt(ctx, key, make([]byte, 1), int64(len(data))); errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
	}
	if err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		return s.convertError("create", key, mismatchErr)
	}
	return err
}

// progressReader calls recordProgress at each Read. The library seeks to the start for its second try.
type progressReader struct {
	io.ReadSeeker
	recordProgress func()
}

// Read implements io.Reader.
func (r progressReader) Read(buffer []byte) (int, error) {
	r.recordProgress()
	return r.ReadSeeker.Read(buffer)
}

func makeCreationOptions() (options minio.PutObjectOptions) {
	options.SetMatchETagExcept("*")
	return options
}

func (s *S3) putObject(
	ctx context.Context, key string, data []byte, digest [md5.Size]byte, options minio.PutObjectOptions,
) (entityTag string, tryCount int, err error) {
	// The signature covers Content-MD5, so a second hash of data would add nothing.
	options.DisableContentSha256 = true
	err = s.runWithStallTimeout(ctx, len(data), uploadStallTimeout, func(ctx context.Context, recordProgress func()) error {
		tryCount++
		upload, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, progressReader{bytes.NewReader(data), recordProgress}, int64(len(data)),
			base64.StdEncoding.EncodeToString(digest[:]), "", options)
		entityTag = upload.ETag
		return err
	})
	return entityTag, tryCount, err
}

// probeConditions returns nil once the service has refused to overwrite an object.
func (s *S3) probeConditions(ctx context.Context) error {
	for tryCount := 0; !s.checksConditions.Load(); tryCount++ {
		data := []byte(conditionProbeKey)
		_, _, err := s.putObject(ctx, conditionProbeKey, data, md5.Sum(data), makeCreationOptions())
		switch status := minio.ToErrorResponse(err).StatusCode; {
		case status == http.StatusPreconditionFailed:
			s.checksConditions.Store(true)
		case status == http.StatusNotImplemented || err == nil && tryCount > 0:
			return errUnconditional
		case err != nil:
			return err
		}
	}
	return nil
}

// probeDigests reports whether the service refuses an upload that contradicts its Content-MD5. A success then confirms the bytes.
func (s *S3) probeDigests(ctx context.Context) bool {
	if !s.checksDigests.Load() {
		_, _, err := s.putObject(ctx, digestProbeKey, []byte(digestProbeKey), md5.Sum(nil), makeCreationOptions())
		if minio.ToErrorResponse(err).Code == "BadDigest" {
			s.checksDigests.Store(true)
		}
	}
	return s.checksDigests.Load()
}
