package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// Run mounts directory, which is missing, empty, or from an earlier Run. It returns when ctx ends or the directory is unmounted.
func Run(ctx context.Context, directory string, options Options) error {
	if _, err := os.Stat("/dev/fuse"); err != nil {
		return newNoFUSEError(err)
	}
	directory, err := prepareMountPoint(directory)
	if err != nil {
		return err
	}
	backing, err := openBackingDirectory(directory)
	if err != nil {
		return err
	}
	defer backing.Close()
	if _, err := backing.Readdirnames(1); errors.Is(err, io.EOF) {
		// A first mount that fails leaves the directory empty, so that `cutlog checkout` accepts it.
		isReady, reportReady := false, options.ReportReady
		options.ReportReady = func(position uint64) error { isReady = true; return reportReady(position) }
		defer func() {
			if !isReady {
				_ = os.RemoveAll(filepath.Join(directory, localfs.StateDirectory)) // a later mount accepts a remainder
			}
		}()
	}
	store, err := prepareCheckout(ctx, localfs.GetDescriptorPath(backing), options)
	if err != nil {
		return err
	}
	connection := storedtree.NewConnection(store, func() (*client.Client, error) {
		store, _, err := options.Connect(nil)
		return store, err
	})
	defer func() { connection.GetClient().Close() }()
	files, err := newFileSystem(ctx, backing, connection, options)
	if err != nil {
		return err
	}
	return serve(ctx, directory, files, options)
}

func serve(ctx context.Context, directory string, files *fileSystem, options Options) error {
	mountOptions := &fuse.MountOptions{
		Name: "cutlog", FsName: "cutlog", Options: []string{"default_permissions"}, DirectMount: true,
		DisableXAttrs: true, DisableSplice: true, ExplicitDataCacheControl: true, Logger: log.New(io.Discard, "", 0),
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	}
	if options.IsReadOnly {
		mountOptions.Options = append(mountOptions.Options, "ro")
	}
	position := files.overlay.Position
	server, err := fuse.NewServer(files, directory, mountOptions)
	if err != nil {
		return newNoFUSEError(fmt.Errorf("mount %s: %s", directory, strings.TrimSpace(err.Error())))
	}
	isUnmounted := make(chan struct{})
	go func() { server.Serve(); close(isUnmounted) }()
	if err = server.WaitMount(); err == nil {
		err = options.ReportReady(position)
	}
	if err == nil {
		select {
		case <-isUnmounted:
			return nil
		case <-ctx.Done():
		}
	}
	files.flushMappedPages()
	return errors.Join(err, detachMount(directory))
}

// detachMount also succeeds while the mount is in use. Without root it needs the setuid helper.
func detachMount(directory string) error {
	if err := unix.Unmount(directory, unix.MNT_DETACH); !errors.Is(err, syscall.EPERM) {
		return os.NewSyscallError("unmount "+directory, err)
	}
	helper, err := exec.LookPath("fusermount3")
	if err != nil {
		helper = "fusermount"
	}
	if output, err := exec.Command(helper, "-u", "-z", directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", directory, err, output)
	}
	return nil
}

// prepareMountPoint detaches a mount whose process was killed, and returns the absolute path of directory.
func prepareMountPoint(directory string) (string, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	// Unlike stat, statfs is never answered from the kernel's cache.
	if err := unix.Statfs(directory, new(unix.Statfs_t)); errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED) {
		if err := detachMount(directory); err != nil {
			return "", err
		}
	}
	if mountlock.IsMounted(directory) {
		return "", fmt.Errorf("%s is already mounted", directory)
	} else if err := os.MkdirAll(directory, 0o777); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// openBackingDirectory also locks it. It refuses a mount point whose files the mount would hide.
func openBackingDirectory(directory string) (*os.File, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(directory, statedb.Path)); err == nil {
		return nil, fmt.Errorf("%s is a checkout; choose an empty directory", directory)
	}
	for _, entry := range entries {
		if entry.Name() != localfs.StateDirectory && entry.Name() != pathrules.RecoveryDirectory {
			return nil, fmt.Errorf("directory %s is not empty: it holds %q", directory, entry.Name())
		}
	}
	path := filepath.Join(directory, mountlock.BackingPath)
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, err
	}
	backing, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(backing.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another `cutlog mount` is using %s: %w", directory, err), backing.Close())
	}
	return backing, nil
}

// prepareCheckout connects, and creates or resumes the lazy checkout in backingDirectory.
func prepareCheckout(ctx context.Context, backingDirectory string, options Options) (_ *client.Client, err error) {
	local, err := checkout.OpenLazy(backingDirectory)
	var servers []string
	if err == nil {
		defer local.Close()
		servers = local.GetSettings().Servers
	} else if !errors.Is(err, checkout.ErrNoCheckout) {
		return nil, err
	}
	store, servers, err := options.Connect(servers)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			store.Close()
		}
	}()
	position, isExplicit, err := options.ResolvePosition(ctx, store)
	if err != nil {
		return nil, err
	}
	if local != nil && options.AdoptsHistory {
		if err := local.AdoptHistory(ctx, store); err != nil {
			return nil, err
		}
	}
	if local == nil {
		if local, err = checkout.Create(backingDirectory, checkout.Settings{Servers: servers, IsLazy: true}); err != nil {
			return nil, err
		}
		defer local.Close()
	} else if err := local.VerifyHistory(ctx, store); err != nil {
		return nil, err
	} else if !isExplicit && local.HasSynced() && (!options.IsReadOnly || hasUnsavedEdits(ctx, local)) {
		// A program may have read a file before the crash, and must not write it against a newer base.
		return store, nil
	}
	result, err := local.Sync(ctx, store, options.Cache, position)
	if err == nil && len(result.Conflicts)+len(result.Blocked) > 0 {
		options.ReportError(fmt.Errorf("unsaved edits conflict at position %d; `cutlog sync --at %[1]d` lists them", position))
	}
	return store, err
}

func hasUnsavedEdits(ctx context.Context, local *checkout.Checkout) bool {
	changes, err := local.ListChanges(ctx)
	return err != nil || len(changes.Files) > 0
}
