package checkout

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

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
	// contents maps a path to the target's content, if prefetchUpdates has read it.
	contents sync.Map
}

// lazySurvey is the part of the target that a lazy checkout has to hold.
type lazySurvey struct {
	// listings are those of the target's directories that are local or have a claimed path.
	listings map[string]storedtree.Listing
	files    map[string]client.Entry
	*lazyClaims
}

// lazyClaims is what a survey needs from the state.
type lazyClaims struct {
	records map[string]record
	// isKnown holds the claimed paths, the deferred deletions, the paths of moved files with a conflict, and the directories above them.
	isKnown map[string]bool
	// isTracked holds the paths for which transaction.isTrackedAtOrBelow is true.
	isTracked map[string]bool
}

// keepWorkingDirectory makes that directory local, so that it stays if the target lacks it. At an expired position it may not.
func (l *lazySync) keepWorkingDirectory(ctx context.Context, store *client.Client) error {
	directory := l.mountedWorkingDirectory
	if directory == "" || l.hasPath(directory) {
		return nil
	}
	if err := l.runClaim(ctx, store, Claim{Directory: directory}); !isRemovedFromStore(err) {
		return err
	}
	return nil
}

func (l *lazySync) loadClaims() (*lazyClaims, error) {
	claims := &lazyClaims{records: map[string]record{}}
	return claims, l.viewState(func(state *transaction) error {
		err := state.records.ForEach(func(path, encoded []byte) (err error) {
			claims.records[string(path)], err = decodeRecord(encoded)
			return err
		})
		paths := slices.Collect(maps.Keys(claims.records))
		for _, name := range [][]byte{unalignedBucket, deletionsBucket} {
			paths = slices.AppendSeq(paths, maps.Keys(state.readBucket(name)))
		}
		for _, origins := range state.readBucket(markersBucket) {
			paths = append(paths, splitLabelPaths(origins)...)
		}
		claims.isKnown, claims.isTracked = localfs.AddAncestors(slices.Values(paths)), localfs.AddAncestors(maps.Keys(claims.records))
		for key, value := range state.readBucket(storedDirectoriesBucket) {
			if value == directoryHasLazyFiles {
				claims.isTracked[strings.TrimSuffix(key, "/")] = true
			}
		}
		return err
	})
}

func (l *lazySync) surveyCurrentClaims(ctx context.Context) (*lazySurvey, error) {
	claims, err := l.loadClaims()
	if err != nil {
		return nil, err
	}
	return l.surveyTarget(ctx, claims)
}

func (l *lazySync) surveyTarget(ctx context.Context, claims *lazyClaims) (_ *lazySurvey, err error) {
	survey := &lazySurvey{map[string]storedtree.Listing{}, map[string]client.Entry{}, claims}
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
			if !survey.isTracked[child.Path] {
				files, err = l.findFirstTrackedFile(ctx, child.Path)
			}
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
	for {
		listing, err := l.target.ListDirectory(ctx, directory)
		if len(listing) == 0 {
			return nil, err
		} else if !listing[0].IsDirectory {
			return []client.Entry{listing[0].Entry}, nil
		}
		directory = listing[0].Path
	}
}

// processDifferences is that of syncRun. It leaves out the unaligned paths.
func (l *lazySync) processDifferences(ctx context.Context, process func(context.Context, []update) error) error {
	survey, err := l.surveyCurrentClaims(ctx)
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
func (l *lazySync) finishSync(ctx context.Context, unwritten []update, commit func(func(*transaction) error) error) error {
	survey, err := l.surveyCurrentClaims(ctx)
	if err != nil {
		return err
	}
	var innerPaths []string
	err = commit(func(state *transaction) error {
		previousStates := state.readBucket(storedDirectoriesBucket)
		err := errors.Join(state.addSyncTime(l.target.GetPosition()), state.alignWrittenPaths(unwritten),
			state.clearBucket(storedDirectoriesBucket), state.classifyDirectories(survey.listings))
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

// alignWrittenPaths ends the claims that commitBatch has kept for the paths that the target lacks.
func (t *transaction) alignWrittenPaths(unwritten []update) (err error) {
	unaligned := t.readBucket(unalignedBucket)
	for _, blocked := range unwritten {
		delete(unaligned, blocked.target.Path)
	}
	for path := range unaligned {
		if !t.isTracked(path) {
			err = errors.Join(err, t.Bucket(unalignedBucket).Delete([]byte(path)))
		}
	}
	return err
}
