package checkout

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ruleFileNames are the files that decide how a checkout treats the other files in and below their directory.
var ruleFileNames = []string{gitignore.FileName, gitattributes.FileName}

// ruleLoader derives the rules of each directory from those of its parent, once. It is safe for concurrent use.
type ruleLoader[Rules any] struct {
	// extendRules gets the zero Rules as the parent of the root.
	extendRules func(parent Rules, directory string) (Rules, error)
	// loaders maps a directory to a func() (Rules, error).
	loaders sync.Map
}

func (l *ruleLoader[Rules]) loadRules(directory string) (Rules, error) {
	load, _ := l.loaders.LoadOrStore(directory, sync.OnceValues(func() (parent Rules, err error) {
		if directory != "" {
			if parent, err = l.loadRules(getParentPath(directory)); err != nil {
				return parent, err
			}
		}
		return l.extendRules(parent, directory)
	}))
	return load.(func() (Rules, error))()
}

type attributeLoader = ruleLoader[*gitattributes.Rules]

// ruleFileReader returns nil for a path that is not a regular file.
type ruleFileReader func(path string) ([]byte, error)

func newAttributeLoader(readFile ruleFileReader) *attributeLoader {
	return &attributeLoader{extendRules: func(parent *gitattributes.Rules, directory string) (*gitattributes.Rules, error) {
		content, err := readFile(localfs.JoinPath(directory, gitattributes.FileName))
		return parent.Extend(directory, content), err
	}}
}

func newStoredAttributeLoader(ctx context.Context, store *client.Client, position uint64) *attributeLoader {
	return newAttributeLoader(func(path string) ([]byte, error) {
		contents, err := readStoredRuleFiles(ctx, store, position, []string{path})
		return []byte(contents[path]), err
	})
}

// readStoredRuleFiles leaves out a file that does not decode, so its former rules stay, and the sync can end.
func readStoredRuleFiles(ctx context.Context, store *client.Client, position uint64, paths []string) (map[string]string, error) {
	entries, err := store.NewSnapshot(position).StatFiles(ctx, paths)
	if err != nil {
		return nil, err
	}
	contents := map[string]string{}
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(client.Entry, error) {}) {
		if err != nil {
			return nil, err
		}
		if contents[file.Path] = ""; getEntryState(&file.Entry).isRegular() {
			contents[file.Path] = string(file.Content)
		}
	}
	return contents, nil
}

// localRules evaluate the directory's rule files for single paths.
type localRules struct {
	ignores    *ruleLoader[scanScope]
	attributes *attributeLoader
	withheld   *withheldSet
}

func newLocalRules(readFile ruleFileReader, excludes []byte, withheld *withheldSet) *localRules {
	extendScope := func(parent scanScope, directory string) (scanScope, error) {
		if directory == "" {
			parent.rules = parent.rules.Extend("", excludes)
		}
		content, err := readFile(localfs.JoinPath(directory, gitignore.FileName))
		return scanScope{directory, parent.rules.Extend(directory, content), directory != "" && parent.isChildIgnored(directory, true)}, err
	}
	return &localRules{&ruleLoader[scanScope]{extendRules: extendScope}, newAttributeLoader(readFile), withheld}
}

// loadLocalRules returns the rules from before the unfinished sync or restore, and the current ones.
func (c *Checkout) loadLocalRules() (former, current *localRules, err error) {
	excludes, err := c.readExcludeFile()
	if err != nil {
		return nil, nil, err
	}
	var formerFiles, ancestorFiles map[string]string
	var withheld *withheldSet
	err = c.viewState(func(state *transaction) error {
		formerFiles, ancestorFiles = state.readBucket(formerRulesBucket), state.readBucket(ancestorRulesBucket)
		withheld = c.newWithheldSet(state)
		return nil
	})
	readCurrentFile := func(path string) ([]byte, error) { return c.readRuleFile(path, ancestorFiles[path]) }
	readFormerFile := func(path string) ([]byte, error) {
		if content, isChanged := formerFiles[path]; isChanged {
			return []byte(content), nil
		}
		return readCurrentFile(path)
	}
	return newLocalRules(readFormerFile, excludes, withheld), newLocalRules(readCurrentFile, excludes, withheld), err
}

// loadExcludeRules returns the rules of excludeFile alone, which no negated pattern of a .gitignore overrides.
func (c *Checkout) loadExcludeRules() (*localRules, error) {
	excludes, err := c.readExcludeFile()
	return newLocalRules(func(string) ([]byte, error) { return nil, nil }, excludes, nil), err
}

func (c *Checkout) readExcludeFile() ([]byte, error) {
	excludes, err := c.root.ReadFile(excludeFile)
	if localfs.IsAbsent(err) {
		return nil, nil
	}
	return excludes, err
}

// readRuleFile returns defaultContent if the directory has no regular file at path.
func (c *Checkout) readRuleFile(path, defaultContent string) ([]byte, error) {
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	content, err := cursor.ReadRegularFile(path)
	if content == nil {
		content = []byte(defaultContent)
	}
	return content, err
}

func (r *localRules) isIgnored(path string, isDirectory bool) (bool, error) {
	scope, err := r.ignores.loadRules(getParentPath(path))
	return scope.isChildIgnored(path, isDirectory), err
}

func (r *localRules) isIgnoredOrWithheld(path string, isDirectory bool) (bool, error) {
	if isIgnored, err := r.isIgnored(path, isDirectory); err != nil || isIgnored {
		return isIgnored, err
	}
	return r.withheld.containsPath(path)
}

// isOmitted reports whether the untracked file at path is ignored, withheld or a possible copy of a withheld file.
func (r *localRules) isOmitted(path string) (bool, error) {
	isIgnored, rulesErr := r.isIgnored(path, false)
	reason, err := r.withheld.findOmissionReason(path)
	return isIgnored || reason != "", errors.Join(rulesErr, err)
}

// selectMergeDriver obeys the local attributes, as git does, and also those that arrive with the same sync.
func (r *syncRun) selectMergeDriver(path string) (gitattributes.MergeDriver, error) {
	local, localErr := r.formerRules.attributes.loadRules(getParentPath(path))
	stored, storedErr := r.targetAttributes.loadRules(getParentPath(path))
	return max(local.GetMergeDriver(path), stored.GetMergeDriver(path)), errors.Join(localErr, storedErr)
}

// updateAncestorRules stores the rule files that apply to a sparse checkout but are not part of it.
func (r *syncRun) updateAncestorRules(ctx context.Context) error {
	paths := r.listAncestorFiles(ruleFileNames...)
	if len(paths) == 0 {
		return nil
	}
	previous, err := r.loadBucket(ancestorRulesBucket)
	if err != nil {
		return err
	}
	next, err := readStoredRuleFiles(ctx, r.store, r.target.Position, paths)
	maps.DeleteFunc(next, func(path, content string) bool { return content == previous[path] })
	if err != nil || len(next) == 0 {
		return err
	}
	return r.updateState(func(state *transaction) error {
		state.SyncTarget = &r.target
		for path, content := range next {
			former, err := r.readRuleFile(path, previous[path])
			if err == nil && !r.wasEmpty {
				err = state.addFormerRules(path, former)
			}
			if err := errors.Join(err, state.Bucket(ancestorRulesBucket).Put([]byte(path), []byte(content))); err != nil {
				return err
			}
		}
		return nil
	})
}
