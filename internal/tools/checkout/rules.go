package checkout

import (
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// excludeFile holds patterns for this checkout alone, like git's info/exclude.
const excludeFile = localfs.StateDirectory + "/exclude"

// ruleFiles are a checkout's ignore and attribute files.
type ruleFiles struct {
	root     *os.Root
	excludes []byte
	// formerFiles is formerRulesBucket, and ancestorFiles is ancestorRulesBucket.
	formerFiles, ancestorFiles map[string]string
	// former are the rules from before the unfinished sync or restore.
	former, current *pathrules.Rules
	// excluded has only the patterns of excludeFile, which no negated pattern of a .gitignore overrides.
	excluded *pathrules.Rules
}

func loadRuleFiles(c *Checkout) (_ *ruleFiles, err error) {
	files := &ruleFiles{root: c.root}
	files.excludes, err = bounded.ReadFile(filepath.Join(c.root.Name(), excludeFile), bounded.MaxConfigBytes)
	if err != nil && !localfs.IsAbsent(err) {
		return nil, err
	}
	files.former, files.current = pathrules.New(files.readFormerFile, files.excludes), pathrules.New(files.readCurrentFile, files.excludes)
	files.excluded = pathrules.New(func(string) ([]byte, error) { return nil, nil }, files.excludes)
	return files, c.viewState(func(state *transaction) error {
		files.formerFiles, files.ancestorFiles = state.readBucket(formerRulesBucket), state.readBucket(ancestorRulesBucket)
		return nil
	})
}

func (f *ruleFiles) readCurrentFile(path string) ([]byte, error) {
	return readLocalFile(f.root, path, f.ancestorFiles[path])
}

func (f *ruleFiles) readFormerFile(path string) ([]byte, error) {
	if content, isChanged := f.formerFiles[path]; isChanged {
		return []byte(content), nil
	}
	return f.readCurrentFile(path)
}

// isExcluded reports whether the user has chosen to omit path.
func (f *ruleFiles) isExcluded(path string, isDirectory bool) bool {
	isExcluded, _ := f.excluded.IsIgnored(path, isDirectory) // it reads no file
	return isExcluded
}

// readLocalFile returns defaultContent if root has no regular file at path.
func readLocalFile(root *os.Root, path, defaultContent string) ([]byte, error) {
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	content, err := cursor.ReadRegularFile(path)
	if content == nil {
		content = []byte(defaultContent)
	}
	return content, err
}
