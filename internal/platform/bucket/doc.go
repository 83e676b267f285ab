// Package bucket stores immutable objects in a directory or in an S3-compatible service.
//
// # S3
//
//   - Before its first upload, a process requires that the service refuses to overwrite "probes/condition".
//   - Only S3's own NoSuchKey means a missing object, and only a complete listing means an empty one. A proxy's page or
//     404 is an error.
//   - Statuses 408, 409, 429 and 5xx are retried. So are an error in a 200 response, a lost connection and a truncated
//     body. A refused connection is not.
//   - A stalled read continues in a new request. A stalled upload is repeated, and succeeds if its key then holds its
//     bytes.
//   - An upload has Content-MD5. If the ETag differs, as with SSE-KMS, the object is read back, unless the service has
//     refused a wrong digest for "probes/digest".
//   - A deletion must be confirmed for each key. In a versioned bucket every version is deleted, so an object lock
//     makes it fail.
//   - Credentials come from the environment, "~/.aws/credentials", and then the machine's role. No request is
//     anonymous. If a refresh fails, the last credentials serve until they expire, or their file is deleted.
package bucket
