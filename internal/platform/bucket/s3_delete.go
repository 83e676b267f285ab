package bucket

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// versionWorkerCount keys of a versioned bucket are deleted at a time.
const versionWorkerCount = 16

// Delete implements Bucket. In a versioned bucket it deletes every version, because any object may hold content that is removed later.
func (s *S3) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, maxPageLength) {
		isVersioned, err := s.checkVersioning(ctx)
		if err != nil {
			return s.convertError("get the versioning state of", "", err)
		}
		if isVersioned {
			err = s.deleteVersions(ctx, batch)
		} else {
			err = s.deleteKeys(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkVersioning comes before a deletion, since no listing would show a key again that a plain deletion has hidden.
func (s *S3) checkVersioning(ctx context.Context) (isVersioned bool, err error) {
	err = s.runRead(ctx, 0, func(ctx context.Context, _ func()) error {
		configuration, err := s.client.GetBucketVersioning(ctx, s.bucket)
		if isVersioned = configuration.Status != ""; minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
			return nil
		}
		return err
	})
	return isVersioned, err
}

func (s *S3) deleteKeys(ctx context.Context, keys []string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = s.prefix + key
	}
	return s.convertError("delete from", "", s.runRequest(ctx, 0, func(ctx context.Context) error { return s.removeObjects(ctx, objects) }))
}

func (s *S3) deleteVersions(ctx context.Context, keys []string) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(versionWorkerCount)
	for _, key := range keys {
		workers.Go(func() error {
			return s.convertError("delete the versions of", key, s.runRequest(ctx, 0, func(ctx context.Context) error {
				var versions []minio.ObjectInfo
				options := minio.ListObjectsOptions{Prefix: s.prefix + key, Recursive: true, WithVersions: true}
				for version := range s.client.ListObjectsIter(ctx, s.bucket, options) {
					if version.Err != nil {
						return version.Err
					} else if version.Key == options.Prefix {
						versions = append(versions, version)
					}
				}
				return s.removeObjects(ctx, versions)
			}))
		})
	}
	return workers.Wait()
}

// removeObjects needs a confirmation for each object, because the library drops some errors of single keys.
func (s *S3) removeObjects(ctx context.Context, objects []minio.ObjectInfo) error {
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	type versionKey struct{ key, versionID string }
	isRemoved := map[versionKey]bool{}
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return fmt.Errorf("%s: %w", strings.TrimPrefix(result.ObjectName, s.prefix), result.Err)
		}
		isRemoved[versionKey{result.ObjectName, result.ObjectVersionID}] = true
		isRemoved[versionKey{result.ObjectName, ""}] = true // a service may name the version of an unversioned object
	}
	for _, object := range objects {
		if !isRemoved[versionKey{object.Key, object.VersionID}] {
			return fmt.Errorf("%w: it does not confirm the deletion of %s", errTransient, strings.TrimPrefix(object.Key, s.prefix))
		}
	}
	return ctx.Err() // the library reports nothing for a canceled request
}
