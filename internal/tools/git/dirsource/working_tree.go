package dirsource

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const gitLinkPrefix = "gitdir: "

// unreadablePattern matches the warnings with which git skips a directory or a file of rules, and still exits with 0.
var unreadablePattern = regexp.MustCompile(`(?m)^warning: (could not open directory|unable to access) .*`)

// workingTreeListing is what git knows of a directory in a working tree. Its paths are relative to the import's source.
type workingTreeListing struct {
	repository *gitrepo.Repository
	// includedPaths maps what `git add .` would include to true, and its other directories to false: a file there is ignored.
	includedPaths map[string]bool
	// submodules maps a path to its commit in the index.
	submodules map[string]string
	// sparsePaths have the skip-worktree bit, so their absence on disk is no deletion.
	sparsePaths map[string]bool
	// flaggedFiles maps the index's path of each file with that or the assume-unchanged bit to its entry.
	flaggedFiles map[string]gitrepo.File
}

// mayBeGitDirectory is false only if gitPath is absent, or is readable and neither a repository nor a link to one.
// Git reports one that cannot be read.
func mayBeGitDirectory(gitPath string) bool {
	if info, err := os.Lstat(gitPath); err != nil {
		return !localfs.IsAbsent(err)
	} else if info.Mode().IsRegular() {
		content, err := os.ReadFile(gitPath)
		return err != nil || strings.HasPrefix(string(content), gitLinkPrefix)
	}
	_, listErr := os.ReadDir(gitPath)
	return listErr != nil || !slices.ContainsFunc([]string{"HEAD", "objects", "refs"}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(gitPath, name))
		return localfs.IsAbsent(err)
	})
}

// findWorkingTree returns the top of the working tree around directory and the path from there, or "" if there is none.
func findWorkingTree(directory string) (top, prefix string, err error) {
	if top, err = localfs.ResolveDirectory(directory); err != nil {
		return "", "", err
	}
	for {
		// With an index, it is a damaged repository, whose rules and tracked files must not be ignored.
		if mayBeGitDirectory(filepath.Join(top, ".git")) || gitrepo.IsExistingPath(top, ".git", "index") {
			return top, prefix, nil
		}
		if top == filepath.Dir(top) {
			return "", "", nil
		}
		top, prefix = filepath.Dir(top), filepath.Base(top)+"/"+prefix
	}
}

// IsInSHA256WorkingTree is false if git cannot read the repository, which an import of ignored files allows.
func IsInSHA256WorkingTree(ctx context.Context, directory string) bool {
	top, _, err := findWorkingTree(directory)
	if err != nil || top == "" {
		return false
	}
	format, err := (&gitrepo.Repository{Directory: top}).RunGit(ctx, "rev-parse", "--show-object-format")
	return err == nil && format == "sha256"
}

// isCopiedSubmodule reports whether directory has the dangling relative link that a copy of a submodule's files keeps.
func isCopiedSubmodule(directory string) bool {
	content, _ := os.ReadFile(filepath.Join(directory, ".git")) // git reports a .git that cannot be read
	target, isLink := strings.CutPrefix(strings.TrimSpace(string(content)), gitLinkPrefix)
	_, err := os.Lstat(filepath.Join(directory, target))
	return isLink && !filepath.IsAbs(target) && path.Base(path.Dir(target)) != "worktrees" && localfs.IsAbsent(err)
}

// listWorkingTree returns nil if root is not in a git working tree, or if directoryPath, below it, is not the top of one.
// It fails if git cannot read everything, because only git knows the tracked files and the rules from outside the source.
func listWorkingTree(ctx context.Context, root, directoryPath string) (*workingTreeListing, error) {
	directory := filepath.Join(root, directoryPath)
	if directoryPath != "" && (!mayBeGitDirectory(filepath.Join(directory, ".git")) || isCopiedSubmodule(directory)) {
		return nil, nil
	}
	top, prefix, err := findWorkingTree(directory)
	if err != nil || top == "" {
		return nil, err
	}
	output, err := listIndex(ctx, &gitrepo.Repository{Directory: top}, cmp.Or(prefix, "."))
	if err != nil {
		return nil, fmt.Errorf("nothing was imported, because git cannot list the working tree %s: %w\n"+
			"make it readable, or run `git worktree repair` in a repository that has moved; --gitignore=false imports ignored files too", top, err)
	}
	listing := &workingTreeListing{
		&gitrepo.Repository{Directory: top}, map[string]bool{}, map[string]string{}, map[string]bool{}, map[string]gitrepo.File{},
	}
	directories := map[string]bool{}
	// Each line is "? PATH", or "TAG MODE OBJECT STAGE\tPATH" for a tracked file.
	for line := range strings.FieldsFuncSeq(output, func(character rune) bool { return character == 0 }) {
		var attributes string
		indexPath, isUntracked := strings.CutPrefix(line, "? ")
		if !isUntracked {
			attributes, indexPath, _ = strings.Cut(line, "\t")
		}
		name := path.Join(directoryPath, strings.TrimPrefix(indexPath, prefix))
		listing.includedPaths[name] = true
		pathset.AddAncestors(directories, name)
		fields := strings.Fields(attributes)
		if len(fields) != 4 {
			continue
		}
		// S is the skip-worktree bit, and lower case is the assume-unchanged bit.
		isSparse := strings.EqualFold(fields[0], "S")
		if isSparse {
			listing.sparsePaths[name] = true
		}
		if mode, err := gitformat.ParseMode(fields[1]); mode == client.ModeSubmodule {
			listing.submodules[name] = fields[2]
		} else if (isSparse || fields[0] == "h") && err == nil {
			listing.flaggedFiles[indexPath] = gitrepo.File{Path: name, Mode: mode, ObjectID: fields[2]}
		}
	}
	for name := range directories {
		if !listing.includedPaths[name] {
			listing.includedPaths[name] = false
		}
	}
	return listing, nil
}

func listIndex(ctx context.Context, repository *gitrepo.Repository, prefix string) (string, error) {
	started, err := repository.StartGit(ctx, "ls-files", "-z", "-v", "--stage", "--cached", "--others", "--exclude-standard", "--", prefix)
	if err != nil {
		return "", err
	}
	output, err := started.WaitForExit()
	for _, warning := range unreadablePattern.FindAllString(started.Stderr.String(), -1) {
		// Git never follows a .gitignore that is a symlink, so no rule is missing then.
		if !strings.Contains(strings.ToLower(warning), "symbolic link") {
			return "", fmt.Errorf("%s: %s", "git ls-files", warning)
		}
	}
	return output, err
}

// getSubmoduleCommit returns the commit that is checked out in directory or, if none is, indexCommit.
func getSubmoduleCommit(ctx context.Context, directory, indexCommit string) (string, error) {
	if !gitrepo.IsExistingPath(directory, ".git") || isCopiedSubmodule(directory) {
		return indexCommit, nil
	}
	submodule, err := gitrepo.Open(directory)
	if err != nil {
		return "", err
	}
	commit, err := submodule.ResolveCommit(ctx, "HEAD")
	return cmp.Or(commit, indexCommit), err
}
