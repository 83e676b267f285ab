package bucket

import (
	"context"
	"crypto/md5"
	"net/http"

	"github.com/minio/minio-go/v7"
)

const placeholderData = "pending"

type placeholderKey struct{}

// WithPlaceholder returns a context in which a Create on S3 stores a placeholder, and then replaces it with the data.
// A delayed request then cannot store the data again once the key is deleted. After an error, the placeholder may remain.
func WithPlaceholder(ctx context.Context) context.Context {
	return context.WithValue(ctx, placeholderKey{}, true)
}

// createOverPlaceholder uploads data on the condition that key still has the placeholder.
func (s *S3) createOverPlaceholder(ctx context.Context, key string, data []byte) error {
	entityTag, err := s.createPlaceholder(ctx, key)
	if err != nil {
		return err
	}
	var options minio.PutObjectOptions
	options.SetMatchETag(entityTag)
	digest := md5.Sum(data)
	entityTag, _, err = s.putObject(ctx, key, data, digest, options)
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusPreconditionFailed || status == http.StatusNotImplemented {
		if s.compareObject(ctx, key, []byte(placeholderData), err) != nil {
			return s.compareObject(ctx, key, data, err) // an earlier try may have replaced the placeholder
		}
		s.lacksIfMatch.Store(true)
		entityTag, _, err = s.putObject(ctx, key, data, digest, minio.PutObjectOptions{})
	}
	return s.confirmUpload(ctx, key, data, digest, entityTag, err)
}

func (s *S3) createPlaceholder(ctx context.Context, key string) (entityTag string, err error) {
	if entityTag, err = s.createObject(ctx, key, []byte(placeholderData)); err != nil || entityTag != "" {
		return entityTag, err
	}
	err = s.runRead(ctx, 0, func(ctx context.Context, _ func()) error {
		var options minio.GetObjectOptions
		_ = options.SetRange(0, 0) // the range is valid
		body, stored, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+key, options)
		if err != nil {
			return err
		}
		entityTag = stored.ETag
		return body.Close()
	})
	return entityTag, s.convertError("create", key, err)
}
