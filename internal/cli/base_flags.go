package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
)

// baseFlags name the base of a command's one operation.
type baseFlags struct {
	command           *cobra.Command
	version, sequence uint64
	isForced          bool
}

func addBaseFlags(command *cobra.Command) *baseFlags {
	flags := &baseFlags{command: command}
	command.Flags().Uint64Var(&flags.version, "base-version", 0, "the `version` that was read, or 0 for \"must be absent\"")
	command.Flags().Uint64Var(&flags.sequence, "base-sequence", 0, "the agent's earlier change, by `sequence`, that put the file")
	command.Flags().BoolVarP(&flags.isForced, "force", "f", false, "use the current version as the base, whoever saved it")
	command.MarkFlagsMutuallyExclusive("base-version", "base-sequence", "force")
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

// findReplacedEntry returns the file that a put without a base replaces, which has version 0 if path is absent.
// An existing file may hold an edit that the user has not read, so replacing it needs isForced.
func findReplacedEntry(ctx context.Context, store *client.Client, path string, isForced bool) (client.Entry, error) {
	entry, err := statHeadFile(ctx, store, path)
	if errors.Is(err, client.ErrNotFound) {
		return client.Entry{}, nil
	} else if err == nil && !isForced {
		err = fmt.Errorf("%w: %s exists, so nothing was saved; --force replaces it", errConflict, quoteText(path))
	}
	return entry, err
}
