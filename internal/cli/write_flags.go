package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/auth"
)

const (
	defaultWriteTimeout = time.Minute
	defaultAgentName    = "cli"
)

// writeFlags are shared by the commands that save one change.
type writeFlags struct {
	*clientFlags
	agent, message, wait string
	timeout              time.Duration
	asJSON               *bool
}

// buildOperations returns the operations of a command's change.
type buildOperations func(ctx context.Context, store *client.Client) ([]client.Operation, error)

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{clientFlags: addClientFlags(command), asJSON: addJSONFlag(command)}
	command.Flags().StringVar(&flags.agent, "agent", "", "the agent's `name`; this fences its other writers (default $CUTLOG_AGENT, or "+defaultAgentName+")")
	command.Flags().StringVarP(&flags.message, "message", "m", "", "the change's message")
	command.Flags().StringVar(&flags.wait, "wait", "outcome", "`stage` to wait for: outcome or durable")
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultWriteTimeout, "how long to wait for the cluster")
	return flags
}

// selectAgentName returns the agent that the user named, or else one that the
// token allows. In that case, isShared says whether a suffix may be appended.
func selectAgentName(flags *clientFlags, flagValue string) (name string, isShared bool, err error) {
	if name = cmp.Or(flagValue, os.Getenv("CUTLOG_AGENT")); name != "" {
		return name, false, nil
	}
	config, err := flags.getConfig()
	if err != nil {
		return "", false, err
	}
	principal, _ := auth.ParseToken(strings.TrimSpace(config.Token)) // the connection reports a bad token
	prefix, isPrefix := strings.CutSuffix(principal.Agent, "*")
	if principal.Agent != "" && !isPrefix {
		return principal.Agent, false, nil
	}
	return prefix + defaultAgentName, true, nil
}

func appendRandomSuffix(name string) string { return fmt.Sprintf("%s-%012x", name, rand.Uint64()>>16) }

func (f *writeFlags) saveChange(command *cobra.Command, build buildOperations) error {
	if f.wait != "outcome" && f.wait != "durable" {
		return newUsageError("--wait is %q, expected outcome or durable", f.wait)
	}
	name, isShared, err := selectAgentName(f.clientFlags, f.agent)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	store, err := f.dial(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	change := client.Change{Message: f.message}
	if change.Files, err = build(ctx, store); err != nil {
		return err
	}
	receipt, err := f.saveAsAgent(ctx, store, name, change)
	if isShared && errors.Is(err, client.ErrFenced) {
		// Another command opened the default agent meanwhile. A fenced change never
		// appears, so it can be saved again. A new name each time would grow the
		// sequencers' state with every command.
		receipt, err = f.saveAsAgent(ctx, store, appendRandomSuffix(name), change)
	}
	if err != nil && receipt.Sequence != 0 && errors.Is(err, client.ErrUnavailable) {
		return fmt.Errorf("%w; check it with: cutlog outcome %s %d", err, receipt.Agent, receipt.Sequence)
	} else if err != nil {
		return err
	}
	return printReceipt(command, receipt, *f.asJSON)
}

func (f *writeFlags) saveAsAgent(ctx context.Context, store *client.Client, name string, change client.Change) (client.Receipt, error) {
	agent, err := store.OpenAgent(ctx, name)
	if err != nil {
		return client.Receipt{}, err
	}
	pending, err := agent.Submit(change)
	if err != nil {
		return client.Receipt{}, err
	}
	if f.wait == "durable" {
		return pending.WaitUntilDurable(ctx)
	}
	return pending.WaitForOutcome(ctx)
}

// printReceipt returns an error, after printing, for a change that did not apply.
func printReceipt(command *cobra.Command, receipt client.Receipt, asJSON bool) (err error) {
	switch {
	case asJSON:
		err = printJSON(command, receipt)
	case receipt.Status == client.StatusDurable:
		err = printText(command, "durable (agent %s, sequence %d)\n", receipt.Agent, receipt.Sequence)
	default:
		err = printText(command, "%s at position %d (agent %s, sequence %d)\n", receipt.Status, receipt.Position, receipt.Agent, receipt.Sequence)
	}
	switch receipt.Status {
	case client.StatusConflict:
		causes := make([]string, len(receipt.Conflicts))
		for index, conflict := range receipt.Conflicts {
			causes[index] = formatConflict(conflict)
		}
		return fmt.Errorf("%w: %s", errConflict, strings.Join(causes, "\n  "))
	case client.StatusInvalid:
		return errors.New("the change is malformed and changed nothing")
	}
	return err
}

// baseFlags name the base of a command's one operation.
type baseFlags struct {
	command           *cobra.Command
	version, sequence uint64
}

func addBaseFlags(command *cobra.Command) *baseFlags {
	flags := &baseFlags{command: command}
	command.Flags().Uint64Var(&flags.version, "base-version", 0, "the `version` that was read, or 0 for \"must be absent\" (default: the current version)")
	command.Flags().Uint64Var(&flags.sequence, "base-sequence", 0, "the agent's earlier change, by `sequence`, that put the file")
	command.MarkFlagsMutuallyExclusive("base-version", "base-sequence")
	return flags
}

// selectBase returns the base in the flags or, without one, the version that findVersion reads.
func (f *baseFlags) selectBase(findVersion func() (uint64, error)) (client.Base, error) {
	switch {
	case f.command.Flags().Changed("base-sequence") && f.sequence == 0:
		return client.Base{}, newUsageError("--base-sequence is 0, but sequences start at 1")
	case f.sequence != 0:
		return client.BaseSequence(f.sequence), nil
	case f.command.Flags().Changed("base-version"):
		return client.BaseVersion(f.version), nil
	}
	version, err := findVersion()
	return client.BaseVersion(version), err
}

func statHeadFile(ctx context.Context, store *client.Client, path string) (client.Entry, error) {
	snapshot, err := store.OpenSnapshot(ctx, "")
	if err != nil {
		return client.Entry{}, err
	}
	return snapshot.StatFile(ctx, path)
}

// findHeadEntry is statHeadFile, but an absent file has version 0.
func findHeadEntry(ctx context.Context, store *client.Client, path string) (client.Entry, error) {
	entry, err := statHeadFile(ctx, store, path)
	if errors.Is(err, client.ErrNotFound) {
		return client.Entry{}, nil
	}
	return entry, err
}
