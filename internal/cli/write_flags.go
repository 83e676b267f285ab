package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	defaultWriteTimeout = time.Minute
	defaultAgentName    = "cli"
)

// writeFlags are shared by the commands that save one change.
type writeFlags struct {
	*clientFlags
	agent         *string
	message, wait string
	timeout       time.Duration
	asJSON        *bool
	// rebases is a flag of put only.
	rebases bool
	// put is the one operation of that command.
	put *save.File
}

// buildOperations returns the operations of a command's change.
type buildOperations func(ctx context.Context, store *client.Client) ([]client.Operation, error)

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{clientFlags: addClientFlags(command), agent: addAgentFlag(command, defaultAgentName), asJSON: addJSONFlag(command)}
	addMessageFlag(command, &flags.message)
	command.Flags().StringVar(&flags.wait, "wait", "outcome", "`stage` to wait for: outcome or durable")
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultWriteTimeout, "how long to wait for the cluster")
	return flags
}

func (f *writeFlags) saveChange(command *cobra.Command, build buildOperations) error {
	if f.wait != "outcome" && f.wait != "durable" {
		return newUsageError("--wait is %q, expected outcome or durable", f.wait)
	}
	if f.rebases && f.wait != "outcome" {
		return newUsageError("--rebase needs the outcome, but --wait is %q", f.wait)
	}
	if err := validateTimeout(f.timeout); err != nil {
		return err
	}
	name, isDefault, err := f.selectAgentName(*f.agent, defaultAgentName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	store, err := f.dialClient(ctx, client.Config{})
	if err != nil {
		return err
	}
	defer store.Close()
	change := client.Change{Message: f.message}
	if change.Files, err = build(ctx, store); err != nil {
		return err
	}
	receipt, err := f.saveAsAgent(ctx, store, name, change)
	if isDefault && errors.Is(err, client.ErrFenced) {
		// Another command opened the default agent concurrently. A fenced change never
		// appears, so it can be saved again. A new name each time would grow the
		// sequencers' state with every command.
		receipt, err = f.saveAsAgent(ctx, store, appendRandomSuffix(name), change)
	}
	if err != nil {
		return err
	}
	if err = printReceipt(command, receipt, *f.asJSON); f.rebases && errors.Is(err, errConflict) {
		if _, cause := store.RebaseChange(ctx, receipt.Agent, receipt.Sequence); errors.Is(cause, client.ErrMergeConflict) {
			err = fmt.Errorf("%w\n  %s", err, cause.Error())
		}
	}
	return err
}

func (f *writeFlags) saveAsAgent(ctx context.Context, store *client.Client, name string, change client.Change) (client.Receipt, error) {
	if config, _ := f.getConfig(); f.put != nil && !f.rebases && config.UsesLocalProxy() { // store has come from that config
		config.HistoryID = store.GetHistoryID()
		return f.saveThroughProxy(ctx, config, name)
	}
	agent, err := store.OpenAgent(ctx, name)
	if err != nil {
		return client.Receipt{}, err
	}
	saveChange := agent.Save
	if f.rebases {
		saveChange = agent.SaveWithRebase
	} else if f.wait == "durable" {
		saveChange = func(ctx context.Context, change client.Change) (client.Receipt, error) {
			return saveUntilDurable(ctx, agent, change)
		}
	}
	receipt, err := saveChange(ctx, change)
	if errors.Is(err, client.ErrUnavailable) && receipt.Status == client.StatusConflict {
		return receipt, nil // the timeout ended between two attempts
	}
	return receipt, f.adviseOutcomeQuery(err, name, agent.Epoch(), receipt.Sequence)
}

func (f *writeFlags) saveThroughProxy(ctx context.Context, config transport.ClientConfig, name string) (client.Receipt, error) {
	dialer, err := transport.Connect(ctx, config)
	if err != nil {
		return client.Receipt{}, err
	}
	defer dialer.Close()
	agent, err := openThroughProxy(ctx, dialer, name)
	if err != nil {
		return client.Receipt{}, err
	}
	receipt, err := agent.savePut(ctx, f.message, f.put, f.wait)
	return receipt, f.adviseOutcomeQuery(err, name, agent.Epoch, receipt.Sequence)
}

// adviseOutcomeQuery returns err, with a command if the change may still appear.
func (f *writeFlags) adviseOutcomeQuery(err error, name string, epoch, sequence uint64) error {
	if errors.Is(err, client.ErrUnavailable) && sequence != 0 {
		err = fmt.Errorf("%w; check it with: cutlog outcome %s %d --epoch %d%s", err, name, sequence, epoch, f.formatConnectionFlags())
	}
	return err
}

func saveUntilDurable(ctx context.Context, agent *client.Agent, change client.Change) (client.Receipt, error) {
	agent.LoadDeltaBases(ctx, change)
	pending, err := agent.Submit(change)
	if err != nil {
		return client.Receipt{}, err
	}
	return pending.WaitUntilDurable(ctx)
}
