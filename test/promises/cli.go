package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// cliDriver runs one command for each call. It has no open: each save has an epoch of its own.
type cliDriver struct {
	driver
	ctx         context.Context
	binary      string
	environment []string
	directory   string
	timeout     time.Duration
}

func (r *run) newCLIDriver(timeout time.Duration) cliDriver {
	return cliDriver{
		ctx: r.ctx, binary: testcluster.GetBinary(r.t), environment: r.getClientEnvironment(), timeout: timeout,
	}
}

const conflictExitCode = 3

func (d cliDriver) runCommand(stdin []byte, arguments ...string) (output []byte, exitCode int, err error) {
	if !slices.Contains(arguments, "resume") { // which prints nothing
		arguments = append(arguments, "--json")
	}
	command := exec.CommandContext(d.ctx, d.binary, append(arguments, "--timeout", d.timeout.String())...)
	command.Env, command.Dir, command.Stdin = d.environment, d.directory, bytes.NewReader(stdin)
	output, err = command.Output()
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case !hasExited:
		return output, 0, err
	case !exit.Exited() && d.ctx.Err() != nil: // the end of the run has killed it, so its last message may be a warning
		return nil, 0, err
	case exit.ExitCode() == conflictExitCode:
		return output, conflictExitCode, nil
	case exit.ExitCode() > 1:
		return nil, 0, &failure{Code: "wrong_exit_code", Message: fmt.Sprintf("%q: %v: %s", arguments, err, exit.Stderr)}
	}
	// Warnings and progress may precede the error.
	lastMessage := string(exit.Stderr[max(bytes.LastIndex(exit.Stderr, []byte("cutlog: ")), 0):])
	for code := range statusCodes {
		if strings.HasPrefix(strings.TrimPrefix(lastMessage, "cutlog: "), code+":") {
			return nil, 1, &failure{Code: code, Message: string(exit.Stderr)}
		}
	}
	return nil, 1, fmt.Errorf("%w: %s", err, exit.Stderr)
}

func (d cliDriver) runForReceipt(stdin []byte, arguments ...string) (received receipt, err error) {
	output, exitCode, err := d.runCommand(stdin, arguments...)
	if err == nil && (json.Unmarshal(output, &received) != nil || (exitCode == conflictExitCode) != (received.Status == "conflict")) {
		err = &failure{Code: "wrong_exit_code", Message: fmt.Sprintf("%q exited with %d and printed %s", arguments, exitCode, output)}
	}
	return received, err
}

// saveOperation saves a proposal that has one put or delete, with a base version.
func (d cliDriver) saveOperation(_ uint64, proposed *proposal, wait string) (receipt, error) {
	only := proposed.operations[0]
	arguments := []string{
		"rm", only.getPath(), "--agent", proposed.agent, "-m", proposed.message, "--wait", wait, "--base-version", fmt.Sprint(only.BaseVersion),
	}
	if only.Kind == "put" {
		arguments[0] = "put"
	}
	if only.Mode != "" {
		arguments = append(arguments, "--mode", only.Mode)
	}
	return d.runForReceipt(proposed.contents[0], arguments...)
}

func (d cliDriver) getReceipt(agent string, sequence uint64) (receipt, error) {
	return d.runForReceipt(nil, "outcome", agent, fmt.Sprint(sequence))
}

func decodeLines[T any](output []byte, lines *[]T) error {
	for encoded := range bytes.Lines(output) {
		var line T
		if err := json.Unmarshal(encoded, &line); err != nil {
			return &failure{Code: "malformed_line", Message: err.Error()}
		}
		*lines = append(*lines, line)
	}
	return nil
}

func (d cliDriver) runQuery(q query) (received response, err error) {
	at := "head"
	if q.At != nil {
		at = fmt.Sprint(*q.At)
	}
	output, _, err := d.runCommand(nil, map[string][]string{
		"head": {"head", "--at", at}, "tree": {"ls", string(q.Prefix), "--at", at},
		"diff":    {"diff", fmt.Sprint(q.From), at, "--prefix", string(q.Prefix)},
		"history": {"log", "--from", fmt.Sprint(q.From), "--to", at, "--agent", q.Agent, "--path", string(q.Path), "--prefix", string(q.Prefix)},
	}[q.Kind]...)
	switch {
	case err != nil:
	case q.Kind == "head":
		received.Head = &head{}
		received.position, err = &received.Head.Position, json.Unmarshal(output, received.Head)
	case q.Kind == "tree":
		err = decodeLines(output, &received.Entries)
	case q.Kind == "diff":
		err = decodeLines(output, &received.Differences)
	default:
		err = decodeLines(output, &received.Changes)
	}
	return received, err
}
