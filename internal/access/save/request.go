package save

import (
	"cmp"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// maxPooledRecordBytes keeps the buffer of a rare large change out of the pool.
const maxPooledRecordBytes = 1 << 20

// File is one file operation with its content.
type File struct {
	Kind                      change.Kind
	Path                      string
	BaseVersion, BaseSequence uint64
	Mode                      change.Mode
	Content                   []byte
}

// Request is a change as an agent states it. No call keeps a reference to it.
type Request struct {
	Message          string
	RequiresPrevious bool
	Files            []File
}

// buildHeader returns the validated header, without hashes and encodings, so
// that a change over a limit is refused before its content is processed.
func (r *Request) buildHeader(sequence uint64) (*change.Header, error) {
	header := &change.Header{Message: r.Message, RequiresPrevious: r.RequiresPrevious, Operations: make([]change.Operation, len(r.Files))}
	for index := range r.Files {
		file, operation := &r.Files[index], &header.Operations[index]
		*operation = change.Operation{Kind: file.Kind, Path: file.Path, BaseVersion: file.BaseVersion, BaseSequence: file.BaseSequence}
		if file.Kind == change.Put {
			operation.Mode, operation.Size = file.Mode, uint64(len(file.Content))
		}
	}
	return header, header.Validate(sequence)
}

// Validate checks r as the change with the given sequence.
func (r *Request) Validate(sequence uint64) error {
	_, err := r.buildHeader(sequence)
	return err
}

// validateForGit applies only to a new change: earlier releases stored changes that it refuses.
func (r *Request) validateForGit() error {
	for index := range r.Files {
		if file := &r.Files[index]; file.Kind == change.Put {
			if err := gitrules.ValidateFile(file.Path, file.Mode, file.Content); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Request) findLastBaseSequence() (sequence uint64) {
	for index := range r.Files {
		sequence = max(sequence, r.Files[index].BaseSequence)
	}
	return sequence
}

// releaseBases follows the last encoding of r. A save that was refused keeps its bases for the next attempt.
func (r *Request) releaseBases(cache content.Cache) {
	for index := range r.Files {
		cache.ReleaseBase(r.Files[index].Path, r.Files[index].BaseVersion)
	}
}

var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// estimateRecordSize exceeds the record's size, also while incompressible content is tried in compressed form.
func (r *Request) estimateRecordSize() int {
	const fieldBytes = 128
	size := len(r.Message) + fieldBytes
	for index := range r.Files {
		size += len(r.Files[index].Path) + len(r.Files[index].Content) + fieldBytes
	}
	return size + size/1024
}

// encodeRequest hashes and compresses r into the call. It holds no lock. scope is that of a gateway's client.
func (p *Pending) encodeRequest(r *Request, scope protocol.Scope) error {
	call, cache := &p.call, p.saver.config.Cache
	header, err := r.buildHeader(call.Sequence)
	if err != nil {
		return err
	}
	// Only the nodes' clocks decide when the saver's own token expires.
	checkOwnScope := func(own auth.Principal) error { return own.Scope.CheckPaths(header) }
	denial := cmp.Or(scope.CheckExpiry(), scope.CheckPaths(header), p.saver.config.Dialer.CheckRights(checkOwnScope))
	if err := cmp.Or(denial, header.CheckDirectoryCount(), r.validateForGit()); err != nil {
		call.NewChangeError = apierror.From(err)
	}
	header.Epoch, header.UnixMilliseconds = call.Epoch, uint64(max(time.Now().UnixMilli(), 0))
	pooled := recordBufferPool.Get().(*[]byte)
	defer recordBufferPool.Put(pooled)
	// Growing the buffer of a large change would be one long copy, which cannot be preempted.
	buffer := codec.Grow((*pooled)[:0], r.estimateRecordSize())
	for index := range r.Files {
		operation := &header.Operations[index]
		if operation.Kind != change.Put {
			continue
		}
		if operation.Mode == change.ModeKeep {
			operation.RefusedModes = gitrules.ListRefusedModes(operation.Path, r.Files[index].Content)
		}
		var saved content.SavedFile
		if buffer, saved = cache.AppendEncoded(buffer, p.writerName, operation, r.Files[index].Content); saved.Path != "" {
			p.savedFiles = append(p.savedFiles, saved)
		}
	}
	bodySize := len(buffer)
	buffer = codec.Append(buffer, header)
	if cap(buffer) <= maxPooledRecordBytes {
		*pooled, buffer = buffer, append([]byte(nil), buffer...)
	} else if *pooled = nil; len(buffer) <= cap(buffer)/4 { // the record would keep the capacity for its uncompressed content
		buffer = append([]byte(nil), buffer...)
	}
	call.Record = protocol.Record{Body: buffer[:bodySize:bodySize], Header: buffer[bodySize:]}
	call.Record.Checksum, call.Digest = call.Record.ComputeChecksum(), header.ComputeRequestDigest()
	return nil
}
