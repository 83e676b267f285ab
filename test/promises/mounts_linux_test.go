package promises

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// mountDriver reads and saves through one `cutlog mount`, from one goroutine.
type mountDriver struct {
	driver
	run *run
	// cli runs in the mount.
	cli       cliDriver
	arguments []string
	// command is nil while the mount is not running.
	command *exec.Cmd
}

func (r *run) newMountDriver(name string, environment []string, arguments ...string) *mountDriver {
	d := &mountDriver{run: r, cli: r.newCLIDriver(3 * time.Second), arguments: arguments}
	d.cli.directory, d.cli.environment = filepath.Join(r.cluster.Directory, name), append(d.cli.environment, environment...)
	r.t.Cleanup(func() {
		r.stopWorkers()
		if d.kill(); unix.Unmount(d.cli.directory, unix.MNT_FORCE|unix.MNT_DETACH) != nil {
			_ = exec.Command("fusermount3", "-u", "-z", d.cli.directory).Run() // it may not be mounted
		}
	})
	return d
}

// start reports whether the mount runs. It mounts over its dead predecessor, and ends with the workers.
func (d *mountDriver) start() bool {
	if d.command != nil || !d.run.newClients.TryRLock() {
		return d.command != nil
	}
	defer d.run.newClients.RUnlock()
	command := exec.CommandContext(d.cli.ctx, d.cli.binary, append([]string{"mount", d.cli.directory, "--timeout=3s"}, d.arguments...)...)
	testcluster.KillOnExit(command)
	log, err := os.OpenFile(d.cli.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if !assert.NoError(d.run.t, err) {
		return false
	}
	defer log.Close()
	command.Env, command.Stderr = d.cli.environment, log
	if stdout, err := command.StdoutPipe(); err == nil && command.Start() == nil {
		d.command = command
		if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
			d.kill()
		}
	}
	return d.command != nil
}

func (d *mountDriver) kill() {
	if d.command != nil {
		_ = d.command.Process.Kill() // it may have ended
		_ = d.command.Wait()
		d.command = nil
	}
}

// runQuery syncs to the position of q, and reads the files below its prefix.
func (d *mountDriver) runQuery(q query) (received response, err error) {
	at := "head"
	if q.At != nil {
		at = fmt.Sprint(*q.At)
	}
	output, _, err := d.cli.runCommand(nil, "sync", "--at", at)
	var synced head
	if err != nil {
		return received, err
	} else if json.Unmarshal(output, &synced) != nil {
		return received, &failure{Code: "malformed_response", Message: string(output)}
	}
	received.position = &synced.Position
	root := filepath.Join(d.cli.directory, string(q.Prefix))
	err = filepath.WalkDir(root, func(path string, file fs.DirEntry, err error) error {
		if path == root && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !file.IsDir()) {
			return fs.SkipAll
		} else if err != nil || file.IsDir() {
			return err
		}
		mode, content, err := readMountedFile(path)
		received.Archive = append(received.Archive, archivedFile{path[len(d.cli.directory)+1:], mode, hashContent(content)})
		return err
	})
	slices.SortFunc(received.Archive, func(left, right archivedFile) int { return strings.Compare(left.Path, right.Path) })
	if d.cli.ctx.Err() != nil {
		return received, d.cli.ctx.Err()
	} else if err != nil && !errors.Is(err, syscall.EIO) {
		err = &failure{Code: "wrong_errno", Message: err.Error()}
	}
	return received, err
}

func readMountedFile(path string) (mode string, content []byte, _ error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", nil, err
	} else if info.Mode()&fs.ModeSymlink != 0 {
		target, err := os.Readlink(path)
		return "symlink", []byte(target), err
	}
	content, err = os.ReadFile(path)
	return map[bool]string{false: "file", true: "executable"}[info.Mode()&0o100 != 0], content, err
}

// newMountReader moves a read-only mount to random positions.
func (g *generator) newMountReader(d *mountDriver) func() {
	return func() {
		if g.sleepUpTo(10 * readInterval); d.start() {
			if _, err := g.run.recordDriver("mount", d).runQuery(g.generateQuery("archive")); g.isOneIn(20) && err == nil {
				d.kill()
			}
		}
	}
}

// newMountWriter edits a file, may kill the mount, repeats `cutlog save` until it succeeds, and reads at the head.
func (g *generator) newMountWriter(agent string, d *mountDriver) func() {
	recorded := g.run.recordDriver("mount", d)
	var unsaved *proposal
	var path string
	var version uint64
	save := recorded.wrapSession(session{save: func(_ uint64, proposed *proposal, _ string) (receipt, error) {
		received, err := d.cli.runForReceipt(nil, "save", "--agent", agent, "-m", proposed.message)
		if received.Status == "unchanged" { // an earlier attempt must have saved it
			recorded.recordCheck("repeated save", nil, 0, func(m *model) error {
				if !slices.Contains(m.proposals, proposed) {
					return fmt.Errorf("%q is not in the history, but save found no edit", proposed.message)
				}
				return nil
			})
			unsaved, version = nil, 0
			return receipt{}, errors.New("the receipt is unknown")
		}
		return received, err
	}}).save
	return func() {
		if g.sleepUpTo(10 * saveInterval); !d.start() {
			return
		}
		if unsaved != nil {
			if received, err := save(0, unsaved, "outcome"); err == nil {
				unsaved, version = nil, received.Position
			}
			return
		}
		q := g.generateQuery("archive")
		q.At = nil
		if _, err := recorded.runQuery(q); err != nil {
			return
		}
		proposed, content := g.run.recorder.newProposal(agent), g.generateText(100+g.IntN(5000))
		if version == 0 {
			path = "mounted " + proposed.message
		}
		proposed.addOperation(operation{Kind: "put", Mode: "file", BaseVersion: version}, path, content)
		if os.WriteFile(filepath.Join(d.cli.directory, path), content, 0o644) != nil {
			return // only the lookup of a new file needs the cluster
		}
		if unsaved = proposed; g.isOneIn(10) {
			d.kill()
		}
	}
}
