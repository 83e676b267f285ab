package checkout

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// lazySync replaces the listing of differences in the sync of a lazy checkout. It compares only
// the local and the claimed paths with the target, so its cost depends on neither the tree nor the positions.
type lazySync struct {
	*Checkout
	target *storedtree.Tree
}

// lazySurvey is the part of the target that a lazy checkout has to hold.
type lazySurvey struct {
	// listings are those of the target's directories that are local or have a claimed path.
	listings map[string]storedtree.Listing
	files    map[string]client.Entry
	// isKnown holds the claimed paths, the deferred deletions, the paths of moved files with a conflict, and the directories above them.
	isKnown map[string]bool
}

// keepWorkingDirectory makes that directory local, so that it stays if the target lacks it. At an expired position it may not.
func (l *lazySync) keepWorkingDirectory(ctx context.Context, store *client.Client) error {
	directory := l.mountedWorkingDirectory
	if directory == "" || l.hasPath(directory) {
		return nil
	}
	if err := l.claimPaths(ctx, store, []string{directory}); isRemovedFromStore(err) {
		return nil
	} else if err != nil {
		return err
	}
	return localfs.CreateDirectories(l.root, directory)
}

func (l *lazySync) surveyTarget(ctx context.Context) (*lazySurvey, error) {
	survey := &lazySurvey{listings: map[string]storedtree.Listing{}, files: map[string]client.Entry{}}
	err := l.viewState(func(state *transaction) error {
		var paths []string
		for _, name := range [][]byte{recordsBucket, unalignedBucket, deletionsBucket} {
			paths = slices.AppendSeq(paths, maps.Keys(state.readBucket(name)))
		}
		for _, origins := range state.readBucket(markersBucket) {
			paths = append(paths, splitLabelPaths(origins)...)
		}
		survey.isKnown = localfs.AddAncestors(slices.Values(paths))
		return nil
	})
	cursor := localfs.NewCursor(l.root)
	defer cursor.Close()
	for level := []string{""}; err == nil && len(level) > 0; {
		listings := make([]storedtree.Listing, len(level))
		var group errgroup.Group
		group.SetLimit(workerCount)
		for index, directory := range level {
			group.Go(func() (err error) { listings[index], err = l.target.ListDirectory(ctx, directory); return err })
		}
		err = group.Wait()
		var nextLevel []string
		for index := 0; err == nil && index < len(level); index++ {
			survey.listings[level[index]] = listings[index]
			var subdirectories []string
			subdirectories, err = l.surveyDirectory(ctx, cursor, survey, level[index])
			nextLevel = append(nextLevel, subdirectories...)
		}
		level = nextLevel
	}
	return survey, err
}

func (l *lazySync) surveyDirectory(
	ctx context.Context, cursor *localfs.Cursor, survey *lazySurvey, directory string,
) (subdirectories []string, _ error) {
	localEntries, err := listEntries(cursor, directory)
	if err := ignoreUnreadable(err); err != nil {
		return nil, err
	}
	isLocalDirectory := map[string]bool{}
	for _, local := range localEntries {
		isLocalDirectory[local.Name()] = local.IsDir()
	}
	for _, child := range survey.listings[directory] {
		name := path.Base(child.Path)
		var files []client.Entry
		var err error
		switch isDirectory, isLocal := isLocalDirectory[name]; {
		case !child.IsDirectory && (isLocal || survey.isKnown[child.Path] || slices.Contains(pathrules.FileNames, name)):
			files = append(files, child.Entry)
		case !child.IsDirectory:
		case isLocal && !isDirectory:
			files, err = l.target.ListFiles(ctx, child.Path) // the local file may block them
			fallthrough
		case !isLocal && survey.isKnown[child.Path]:
			subdirectories = append(subdirectories, child.Path)
		case isLocal:
			subdirectories = append(subdirectories, child.Path)
			files, err = l.findFirstTrackedFile(ctx, child.Path)
		}
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			survey.files[file.Path] = file
		}
	}
	return subdirectories, nil
}

// findFirstTrackedFile returns one file of the target below a local directory that has no tracked file yet.
// Writing it withholds the user's files if the directory is a nested repository.
func (l *lazySync) findFirstTrackedFile(ctx context.Context, directory string) ([]client.Entry, error) {
	var isTracked bool
	err := l.viewState(func(state *transaction) error { isTracked = state.isTrackedAtOrBelow(directory); return nil })
	for err == nil && !isTracked {
		var listing storedtree.Listing
		if listing, err = l.target.ListDirectory(ctx, directory); len(listing) == 0 {
			break
		} else if !listing[0].IsDirectory {
			return []client.Entry{listing[0].Entry}, nil
		}
		directory = listing[0].Path
	}
	return nil, err
}

// processDifferences is that of syncRun. It leaves out the unaligned paths.
func (l *lazySync) processDifferences(ctx context.Context, process func(context.Context, []update) error) error {
	survey, err := l.surveyTarget(ctx)
	if err != nil {
		return err
	}
	updates, err := l.compareRecords("", func(yield func(client.Entry, error) bool) {
		for _, path := range slices.Sorted(maps.Keys(survey.files)) {
			if !yield(survey.files[path], nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return processInBatches(ctx, updates, process)
}

// findLazyDirectories maps each known directory that has a lazy file to whether the target lacks that directory.
func (l *lazySync) findLazyDirectories(ctx context.Context) (map[string]bool, error) {
	states, err := l.loadBucket(storedDirectoriesBucket)
	isRemoved := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(states)) {
		if directory := strings.TrimSuffix(key, "/"); err == nil && directory != "" && states[key] == directoryHasLazyFiles {
			var entry *client.DirectoryEntry
			entry, err = l.target.FindEntry(ctx, directory)
			isRemoved[directory] = entry == nil || !entry.IsDirectory
		}
	}
	return isRemoved, err
}

// finishSync calls commit with the lazy checkout's part of the last transaction.
// It then prunes the directories whose last lazy file has left, as the deletion of a local file would.
func (l *lazySync) finishSync(ctx context.Context, commit func(func(*transaction) error) error) error {
	survey, err := l.surveyTarget(ctx)
	if err != nil {
		return err
	}
	var innerPaths []string
	err = commit(func(state *transaction) error {
		previousStates := state.readBucket(storedDirectoriesBucket)
		state.SyncTimes = state.SyncTimes.addSync(l.target.GetPosition())
		err := errors.Join(state.clearBucket(storedDirectoriesBucket), state.classifyDirectories(survey.listings))
		for key, value := range previousStates {
			if value == directoryHasLazyFiles && !state.hasLazyFiles(strings.TrimSuffix(key, "/")) {
				innerPaths = append(innerPaths, key+".")
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.Sort(innerPaths)
	return l.pruneDirectories(innerPaths, nil)
}
