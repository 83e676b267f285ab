package revert

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
)

// attributeLoader reads the .gitattributes file of each directory of a tree once.
type attributeLoader struct {
	tree client.Snapshot
	// loaders maps a directory, with its final slash, to a func() (*gitattributes.Rules, error).
	loaders sync.Map
}

// isMergeable is true for the union driver too. That driver is not used, because it would keep the reverted lines.
func (l *attributeLoader) isMergeable(ctx context.Context, filePath string) (bool, error) {
	directory, _ := path.Split(filePath)
	rules, err := l.loadRules(ctx, directory)
	return rules.GetMergeDriver(filePath) != gitattributes.MergeBinary, err
}

func (l *attributeLoader) loadRules(ctx context.Context, directory string) (*gitattributes.Rules, error) {
	load, _ := l.loaders.LoadOrStore(directory, sync.OnceValues(func() (parent *gitattributes.Rules, err error) {
		name := strings.TrimSuffix(directory, "/")
		if parentDirectory, _ := path.Split(name); directory != "" {
			if parent, err = l.loadRules(ctx, parentDirectory); err != nil {
				return nil, err
			}
		}
		file, err := l.tree.ReadFile(ctx, directory+gitattributes.FileName)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrLimitExceeded) || isUndecodable(err) {
			return parent, nil
		}
		return parent.Extend(name, file.Content), err
	}))
	return load.(func() (*gitattributes.Rules, error))()
}
