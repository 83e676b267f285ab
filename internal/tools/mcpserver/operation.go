package mcpserver

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
)

const (
	noArgument = "no further argument"
	// maxConcurrentBuilds overlaps the two round trips that each operation needs to read its base.
	maxConcurrentBuilds = 64
)

type fileInput struct {
	Op            string  `json:"op" jsonschema:"put or delete (the whole file), edit (replace old_text), or assert (it must be unchanged)"`
	Path          string  `json:"path"`
	BaseVersion   uint64  `json:"base_version" jsonschema:"the version that read_file returned, or 0 if the file must not exist"`
	Content       *string `json:"content,omitempty" jsonschema:"only for put; it gets the file's line endings"`
	ContentBase64 *string `json:"content_base64,omitempty" jsonschema:"only for a put of exact bytes"`
	OldText       *string `json:"old_text,omitempty" jsonschema:"only for edit; it must occur exactly once"`
	NewText       *string `json:"new_text,omitempty" jsonschema:"only for edit; empty to delete old_text"`
	Mode          string  `json:"mode,omitempty" jsonschema:"file, executable or symlink; the default keeps a regular file's mode"`
}

// checkArguments refuses an argument that the operation would ignore, because its sender expects another effect.
func (f *fileInput) checkArguments() error {
	var names []string
	for name, value := range map[string]*string{
		"content": f.Content, "content_base64": f.ContentBase64, "old_text": f.OldText, "new_text": f.NewText,
	} {
		if value != nil {
			names = append(names, name)
		}
	}
	var expected []string
	switch f.Op {
	case "put":
		expected = []string{"content", "content_base64"}
	case "edit":
		if f.OldText != nil && *f.OldText == "" {
			return errors.New("old_text is empty")
		}
		expected = []string{"new_text and old_text"}
	case "delete", "assert":
		if f.Mode != "" {
			names = append(names, "mode")
		}
		expected = []string{noArgument}
	default:
		return fmt.Errorf("op is %.32q, expected put, edit, delete or assert", f.Op)
	}
	slices.Sort(names)
	if actual := cmp.Or(strings.Join(names, " and "), noArgument); !slices.Contains(expected, actual) {
		return fmt.Errorf("op %s has %s, expected %s; only op edit changes part of a file", f.Op, actual, strings.Join(expected, " or "))
	}
	return nil
}

// buildOperations returns the operations of files in their order, or the error of the first one that fails.
func buildOperations(
	ctx context.Context, files []fileInput, build func(context.Context, fileInput) (client.Operation, error),
) ([]client.Operation, error) {
	operations, buildErrors := make([]client.Operation, len(files)), make([]error, len(files))
	// A failure stops only the loop: a canceled build of an earlier file would hide the cause.
	group, groupContext := errgroup.WithContext(context.WithoutCancel(ctx))
	group.SetLimit(maxConcurrentBuilds)
	for index := 0; index < len(files) && groupContext.Err() == nil; index++ {
		group.Go(func() (err error) {
			if operations[index], err = build(ctx, files[index]); err != nil {
				buildErrors[index] = fmt.Errorf("path %q: %w", files[index].Path, err)
			}
			return err
		})
	}
	if group.Wait() != nil {
		return nil, cmp.Or(buildErrors...)
	}
	return operations, nil
}

func (t *tools) buildOperation(ctx context.Context, file fileInput) (client.Operation, error) {
	var mode client.Mode
	if err := cmp.Or(file.checkArguments(), mode.UnmarshalText([]byte(file.Mode))); err != nil {
		return client.Operation{}, err
	}
	base := client.BaseVersion(file.BaseVersion)
	switch file.Op {
	case "delete":
		return client.Delete(file.Path, base), nil
	case "assert":
		return client.Assert(file.Path, base), nil
	}
	content, err := t.buildContent(ctx, file, mode)
	return client.Put(file.Path, content, base).WithMode(mode), err
}

// readBase returns the file that an operation replaces, without its content if the operation has exact bytes.
func (t *tools) readBase(ctx context.Context, file fileInput) (base client.File, err error) {
	if file.Op == "put" && file.BaseVersion == 0 {
		return base, nil
	}
	base.Entry, err = t.store.NewSnapshot(file.BaseVersion).StatFile(ctx, file.Path)
	if file.Op == "put" && errors.Is(err, client.ErrNotFound) {
		return client.File{}, nil // the outcome is a conflict
	}
	if err == nil && file.ContentBase64 == nil {
		base.Content, err = t.store.ReadContent(ctx, base.Entry)
	}
	if file.Op == "put" && errors.Is(err, client.ErrUndecodableContent) {
		return base, nil // the put repairs the file
	}
	return base, err
}

func (t *tools) buildContent(ctx context.Context, file fileInput, mode client.Mode) ([]byte, error) {
	base, err := t.readBase(ctx, file)
	if err != nil {
		return nil, err
	}
	var text string
	switch {
	case mode == client.ModeKeep && (base.Mode == client.ModeSymlink || base.Mode == client.ModeSubmodule):
		err = fmt.Errorf("it is a %s; pass mode %[1]s to change its target, or mode file to replace it with a file", base.Mode)
	case file.ContentBase64 != nil:
		return base64.StdEncoding.DecodeString(*file.ContentBase64)
	case file.Content != nil && (mode == client.ModeSymlink || mode == client.ModeSubmodule):
		text = *file.Content // a target has no format to keep
	case file.Content != nil:
		text, err = replaceContent(string(base.Content), *file.Content)
	default:
		text, err = editContent(string(base.Content), *file.OldText, *file.NewText)
	}
	return []byte(text), err
}
