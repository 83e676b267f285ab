package checkout

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

var errChangedDuringRead = errors.New("it was replaced or deleted while it was being read; run the command again")

// localFile is what the directory holds at a path. Its fileState is absent
// unless that is a regular file, a symlink, or a tracked submodule's directory.
type localFile struct {
	fileState
	// info is nil if nothing exists at the path.
	info fs.FileInfo
	// content is not read if the signature shows that the file equals its base, or if it is too large.
	content []byte
}

func (f *localFile) isDirectory() bool { return f.info != nil && f.info.IsDir() }

// inspectFile compares the child name of directory with its base.
func inspectFile(directory *os.Root, name string, base *record) (localFile, error) {
	info, err := directory.Lstat(name)
	if localfs.IsAbsent(err) {
		return localFile{}, nil
	} else if err != nil {
		return localFile{}, err
	}
	local := localFile{fileState: fileState{mode: localfs.GetMode(info)}, info: info}
	switch {
	case info.IsDir() && base.mode == client.ModeSubmodule, local.mode == base.mode && computeSignature(info) == base.signature:
		local.fileState = base.fileState
	case !local.isAbsent() && info.Size() <= change.MaxFileBytes:
		local.content, err = localfs.ReadContent(directory, name, info)
		local.sha256 = sha256.Sum256(local.content)
		if localfs.IsAbsent(err) || err != nil && !isUnchangedSince(directory, name, computeSignature(info)) {
			err = errChangedDuringRead
		}
	}
	return local, err
}

// inspectPath is inspectFile for a path whose parent may be absent.
func inspectPath(cursor *localfs.Cursor, path string, base *record) (localFile, error) {
	directory, name, err := cursor.OpenParent(path)
	if localfs.IsAbsent(err) {
		return localFile{}, nil
	} else if err != nil {
		return localFile{}, err
	}
	return inspectFile(directory, name, base)
}

// listEntries returns nothing if path is not a directory.
func listEntries(cursor *localfs.Cursor, path string) ([]fs.DirEntry, error) {
	directory, err := cursor.OpenDirectory(path)
	if localfs.IsAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return fs.ReadDir(directory.FS(), ".")
}

// isRepository reports whether the directory at path has one of repositoryNames. It needs no listing, which in a mount lacks that name.
func isRepository(root *os.Root, path string) bool {
	return slices.ContainsFunc(repositoryNames, func(name string) bool { return localfs.HasPath(root, localfs.JoinPath(path, name)) })
}

// isUnchangedSince reports whether the child name of directory still has the signature expected.
func isUnchangedSince(directory *os.Root, name string, expected signature) bool {
	info, err := directory.Lstat(name)
	return err == nil && computeSignature(info) == expected
}

// removeEmptyTree removes the directory name if it holds nothing but directories, and reports whether it did.
func removeEmptyTree(parent *os.Root, name string) bool {
	directory, err := localfs.OpenDirectory(parent, name)
	if err != nil {
		return false
	}
	defer directory.Close()
	names, err := localfs.ListNames(directory)
	for _, child := range names {
		if !removeEmptyTree(directory, child) {
			return false
		}
	}
	return err == nil && removeEmptyDirectory(parent, name)
}

// removeEmptyDirectory reports whether name is gone afterwards.
func removeEmptyDirectory(parent *os.Root, name string) bool {
	err := localfs.RemoveDirectory(parent, name)
	return err == nil || localfs.IsAbsent(err)
}
