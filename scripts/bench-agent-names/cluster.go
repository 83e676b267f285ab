package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/launcher"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const mebibyte = 1 << 20

var urlPattern, heapPattern = regexp.MustCompile(`http://\S+`), regexp.MustCompile(`# HeapAlloc = (\d+)`)

type devCluster struct {
	directory string
	// processes has cutlog dev, and the nodes that were restarted.
	processes []*exec.Cmd
	nodes     []launcher.NodeProcess
	client    *client.Client
}

// startCluster returns a cluster that must be removed, also with an error.
func startCluster(ctx context.Context, binary string, arguments ...string) (c *devCluster, err error) {
	c = new(devCluster)
	if c.directory, err = os.MkdirTemp("", "cutlog-bench."); err != nil {
		return c, err
	}
	dataDirectory := filepath.Join(c.directory, "cluster")
	dev := exec.Command(binary, "dev", "--data-dir", dataDirectory, "--listen", "127.0.0.1:0", "--debug", "--resolvers", "2",
		"--archive", "file://"+c.getArchiveDirectory(), "--disk-limit", *diskLimit)
	dev.Args, dev.Stderr = append(dev.Args, arguments...), os.Stderr
	output, err := dev.StdoutPipe()
	if err = errors.Join(err, c.startProcess(dev)); err != nil {
		return c, err
	}
	var url string
	for lines := bufio.NewScanner(output); url == "" && lines.Scan(); {
		url = urlPattern.FindString(lines.Text())
	}
	if url == "" {
		return c, errors.New("cutlog dev printed no URL")
	}
	data, err := os.ReadFile(filepath.Join(dataDirectory, launcher.NodesFile))
	if err = errors.Join(err, json.Unmarshal(data, &c.nodes)); err == nil {
		c.client, err = client.Dial(ctx, client.Config{Servers: []string{url}})
	}
	return c, err
}

func (c *devCluster) getArchiveDirectory() string { return filepath.Join(c.directory, "archive") }

func (c *devCluster) startProcess(process *exec.Cmd) error {
	err := process.Start()
	if err == nil {
		c.processes = append(c.processes, process)
	}
	return err
}

func (c *devCluster) stopProcesses() {
	for _, process := range c.processes {
		_ = errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()) // it may have exited
	}
}

func (c *devCluster) remove() {
	c.stopProcesses()
	_ = os.RemoveAll(c.directory)
}

func fetchPage(ctx context.Context, node launcher.NodeProcess, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, node.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// measureFiles returns the MiB of the files below directory that were written after since.
func measureFiles(directory string, since time.Time) (size float64) {
	_ = filepath.Walk(directory, func(_ string, file fs.FileInfo, err error) error { // a node may delete any file meanwhile
		if err == nil && file.Mode().IsRegular() && file.ModTime().After(since) {
			size += float64(file.Size()) / mebibyte
		}
		return nil
	})
	return size
}

// measureNodes records the maximum of each role.
func (c *devCluster) measureNodes(ctx context.Context, result figures) error {
	for _, node := range c.nodes {
		record := func(name string, value float64) {
			name = fmt.Sprint(name, ", ", node.Role)
			result[name] = max(result[name], value)
		}
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return err
		}
		status, statusErr := process.NewStatus()
		profile, err := fetchPage(ctx, node, "/debug/pprof/heap?gc=1&debug=1")
		if err = errors.Join(statusErr, err); err != nil {
			return err
		}
		if *profileDirectory != "" {
			profile, err := fetchPage(ctx, node, "/debug/pprof/heap")
			if err = errors.Join(err, os.WriteFile(filepath.Join(*profileDirectory, node.Name+".pprof"), profile, 0o600)); err != nil {
				return err
			}
		}
		heapBytes, _ := strconv.ParseFloat(string(heapPattern.FindSubmatch(profile)[1]), 64) // it has only digits
		record("live heap MiB", heapBytes/mebibyte)
		record("resident MiB", float64(status.VmRSS)/mebibyte)
		switch node.Role {
		case cluster.Sequencer:
			stores, _ := filepath.Glob(filepath.Join(node.DataDirectory, "raft", "store-*")) // the pattern is valid
			record("store MiB", measureFiles(stores[0], time.Time{}))
		case cluster.Resolver:
			record("snapshot MiB", measureFiles(filepath.Join(node.DataDirectory, "resolver", "snapshot"), time.Time{}))
		}
	}
	return nil
}

// measureCheckpoint records the smallest of three checkpoints of one change each, because merges run now and then.
func (c *devCluster) measureCheckpoint(ctx context.Context, result figures) error {
	agent, err := c.client.OpenAgent(ctx, "checkpoints")
	if err != nil {
		return err
	}
	var sizes, durations []float64
	for range 3 {
		_, saveErr := agent.Save(ctx, makeChange(0, client.Base{}))
		startTime := time.Now()
		if _, err := c.client.Backup(ctx); err != nil || saveErr != nil {
			return errors.Join(saveErr, err)
		}
		durations, sizes = append(durations, time.Since(startTime).Seconds()), append(sizes, measureFiles(c.getArchiveDirectory(), startTime))
	}
	result["checkpoint of one change, KiB"], result["checkpoint of one change, ms"] = slices.Min(sizes)*1024, slices.Min(durations)*1000
	return agent.Close(ctx)
}

// printRestartTimes kills a sequencer and a resolver, and starts each on its directory and then on an empty one.
func (c *devCluster) printRestartTimes(ctx context.Context) error {
	for _, restarted := range []struct {
		role  cluster.Role
		store string
	}{{cluster.Sequencer, "raft"}, {cluster.Resolver, "resolver"}} {
		node := &c.nodes[slices.IndexFunc(c.nodes, func(node launcher.NodeProcess) bool { return node.Role == restarted.role })]
		restartTime, err := c.restartNode(ctx, node, "")
		if err != nil {
			return err
		}
		rebuildTime, err := c.restartNode(ctx, node, filepath.Join(node.DataDirectory, restarted.store))
		if err != nil {
			return err
		}
		fmt.Printf("a %s is ready %.1f s after a restart, and %.1f s after the loss of its files\n",
			node.Role, restartTime.Seconds(), rebuildTime.Seconds())
	}
	return nil
}

// restartNode deletes deletedDirectory, unless that is empty, while the node is down.
func (c *devCluster) restartNode(ctx context.Context, node *launcher.NodeProcess, deletedDirectory string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
		return 0, err
	}
	time.Sleep(time.Second)
	process := exec.Command(node.Command[0], node.Command[1:]...)
	if err := errors.Join(os.RemoveAll(deletedDirectory), c.startProcess(process)); err != nil {
		return 0, err
	}
	node.PID = process.Process.Pid
	for startTime := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if _, err := fetchPage(ctx, *node, "/readyz"); err == nil || ctx.Err() != nil {
			return time.Since(startTime), err
		}
	}
}
