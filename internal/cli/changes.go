package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// scanGCPercent suits a scan, whose live heap is so small that the default makes
// it collect continuously. It halves the time of a scan (journal/checkout-state.md).
const scanGCPercent = 800

func init() { registerCommand(groupDirectory, newChangesCommand) }

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "changes", Short: "List the checkout's local edits", Args: refuseArguments,
		Long: "List what save would send. It needs the cluster only with --patch, and after an interrupted save.",
	}
	flags := addStoreFlags(command)
	printsPatches := command.Flags().Bool("patch", false, "print the edits as a patch that git apply accepts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		debug.SetGCPercent(scanGCPercent)
		local, err := flags.openCheckout(checkout.OpenForReading)
		if err != nil {
			return err
		}
		defer local.Close()
		// A patch needs only the bases' contents, so it also works after a restore.
		if err := flags.resolvePendingSave(local); err != nil && (!*printsPatches || !errors.Is(err, client.ErrHistoryMismatch)) {
			return err
		}
		changes, err := local.ListChanges(command.Context())
		if err == nil {
			err = sweepAndListPreserved(command, local)
		}
		var store *client.Client
		var lostPaths []string
		if err == nil && *printsPatches && len(changes.Files) > 0 {
			if store, _, err = flags.openStore(); err == nil {
				defer store.Close()
				if err = local.VerifyHistory(command.Context(), store); errors.Is(err, client.ErrHistoryMismatch) {
					changes.Files, lostPaths, err = checkout.SplitByStoredBase(command.Context(), store, changes.Files)
				}
			}
		}
		if err := releaseCheckout(local, err); err != nil {
			return err
		}
		warnAboutSkipped(command, changes.Skipped)
		if store != nil {
			printPatch := func(edit checkout.LocalChange, text []byte) error {
				return printLocalPatch(command, edit, text, *flags.asJSON)
			}
			err := checkout.VisitPatches(command.Context(), store, local.GetDirectory(), changes.Files, printPatch)
			return cmp.Or(checkout.AdviseSync(err), newLostBasesError(lostPaths))
		}
		for _, edit := range changes.Files {
			if err := printLocalChange(command, edit, *flags.asJSON); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func newLostBasesError(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the patch omits these files, whose bases this cluster lacks; compare them with its files by hand:\n  %s",
		client.ErrHistoryMismatch, strings.Join(mapSlice(paths, quoteText), "\n  "))
}

func printLocalChange(command *cobra.Command, edit checkout.LocalChange, asJSON bool) error {
	switch {
	case asJSON:
		return printJSON(command, newEditNote(edit))
	case edit.Conflict != "":
		return printText(command, "conflict %s (%s)\n", quoteText(edit.Path), conflictDescriptions[edit.Conflict])
	default:
		return printText(command, "%-8s %s\n", edit.Kind, quoteText(edit.Path))
	}
}

func newEditNote(edit checkout.LocalChange) jsonPathNote {
	return jsonPathNote{JSONPath: change.NewJSONPath(edit.Path), Kind: edit.Kind, Mode: edit.Mode, Conflict: edit.Conflict}
}

func printLocalPatch(command *cobra.Command, edit checkout.LocalChange, text []byte, asJSON bool) error {
	if !asJSON {
		if edit.Conflict != "" {
			command.PrintErrf("cutlog: conflict %s (%s)\n", quoteText(edit.Path), conflictDescriptions[edit.Conflict])
		}
		return printText(command, "%s", text)
	}
	note := newEditNote(edit)
	if note.PatchBase64 = text; utf8.Valid(text) {
		note.Patch, note.PatchBase64 = string(text), nil
	}
	return printJSON(command, note)
}
