package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
)

func init() { registerCommand(groupWrite, newPutCommand) }

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "put PATH [FILE]", Short: "Save one file", Args: cobra.RangeArgs(1, 2),
		Long: "Save FILE, or standard input, as PATH. Replacing a file needs the version that was read as\n" +
			"the base, or --force. The exit code is 3 on a conflict.",
		Example: "  echo hello | cutlog put notes/a.txt\n  cutlog put build.sh ./build.sh --mode executable --base-version 41 -m 'Fix the build'",
	}
	flags, baseFlags := addWriteFlags(command), addBaseFlags(command)
	var mode client.Mode
	command.Flags().TextVar(&mode, "mode", client.ModeKeep,
		"`mode`: file, executable, symlink or submodule (default: the current mode, or file)")
	command.Flags().BoolVar(&flags.rebases, "rebase", false,
		"after a conflict, merge the edit onto the current version and save again, until --timeout")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, err := resolveFilePath(arguments[0])
		if err != nil {
			return err
		}
		var data []byte
		err = runUntilSignal(command.Context(), func() (err error) {
			data, err = readInput(command, getOptionalArgument(arguments, 1))
			return err
		})
		if err != nil {
			return err
		}
		flags.put = &save.File{
			Kind: change.Put, Path: path, BaseVersion: baseFlags.version, BaseSequence: baseFlags.sequence, Mode: mode, Content: data,
		}
		return flags.saveChange(command, func(ctx context.Context, store *client.Client) ([]client.Operation, error) {
			base, err := baseFlags.selectBase(func() (uint64, error) {
				entry, err := findReplacedEntry(ctx, store, path, baseFlags.isForced)
				if errors.Is(err, errConflict) {
					return 0, fmt.Errorf("%w, and --base-version replaces only the version that you read (see `cutlog cat --json`)", err)
				}
				if err == nil && mode == client.ModeKeep {
					err = gitrules.ValidateFile(path, entry.Mode, data)
				}
				flags.put.BaseVersion = entry.Version
				return entry.Version, err
			})
			return []client.Operation{client.Put(path, data, base).WithMode(mode)}, err
		})
	}
	return command
}

// readInput reads a file, or standard input for "" and "-", and stops at the size limit.
func readInput(command *cobra.Command, name string) ([]byte, error) {
	const limitName = "file size in bytes"
	input := command.InOrStdin()
	if name != "" && name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() > change.MaxFileBytes {
			return nil, change.CheckLimit(limitName, info.Size(), change.MaxFileBytes)
		}
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, change.MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	return data, change.CheckLimit(limitName, len(data), change.MaxFileBytes)
}
