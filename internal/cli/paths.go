package cli

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

// rootMarker makes a path relative to the root of the tree, as in git.
const rootMarker = ":/"

// locateCheckout returns nil if the working directory is not inside a checkout.
var locateCheckout = sync.OnceValues(func() (*checkout.Location, error) {
	location, err := checkout.Locate(".")
	if errors.Is(err, checkout.ErrNoCheckout) {
		return nil, nil
	}
	return location, err
})

// resolvePath converts an argument that names a stored file or directory. Inside a checkout it is
// relative to the working directory, and elsewhere to the root, which is "". An omitted argument stays "".
func resolvePath(argument string) (string, error) {
	path, isFromRoot := strings.CutPrefix(argument, rootMarker)
	location, err := locateCheckout()
	if location != nil && !isFromRoot && path != "" {
		path, err = location.ConvertToStorePath(path)
	}
	if err != nil || path == "." {
		return "", err
	}
	return change.NormalizePrefix(path)
}

func resolvePaths(arguments []string) (paths []string, err error) {
	paths = make([]string, len(arguments))
	for index, argument := range arguments {
		if paths[index], err = resolvePath(argument); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// resolveFilePath refuses the root, and a trailing slash, with which the user means a directory.
func resolveFilePath(argument string) (string, error) {
	path, err := resolvePath(argument)
	if err != nil {
		return "", err
	}
	if strings.HasSuffix(argument, "/") {
		path += "/"
	}
	return path, change.ValidatePath(path)
}

// readerSnapshot is the pathkind.Tree of a read command.
type readerSnapshot struct {
	reader   *reader.Reader
	position uint64
}

func (s readerSnapshot) Position() uint64 { return s.position }

func (s readerSnapshot) StatFile(ctx context.Context, path string) (change.Entry, error) {
	return s.reader.StatFile(ctx, s.position, path)
}

func (s readerSnapshot) ListFiles(ctx context.Context, prefix string) iter.Seq2[change.Entry, error] {
	return s.reader.ListFiles(ctx, s.position, prefix)
}

// checkDirectory requires path to be a directory in one of two trees, and otherwise reports its state in the first.
func checkDirectory(ctx context.Context, path string, first, second pathkind.Tree) error {
	err := pathkind.Check(ctx, first, path, pathkind.Directory)
	if err != nil && pathkind.Check(ctx, second, path, pathkind.Directory) == nil {
		err = nil
	}
	return err
}

// warnAboutPath is for a query, whose empty result is correct even if pathkind.Check fails.
func warnAboutPath(command *cobra.Command, err error) error {
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, pathkind.ErrWrongKind) {
		command.PrintErrln("cutlog:", err)
		return nil
	}
	return err
}
