package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/platform/version"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the release", Args: refuseArguments}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return printJSON(command, map[string]string{"version": version.Get(), "go": runtime.Version(), "platform": platform})
		}
		return printText(command, "cutlog %s (%s, %s)\n", version.Get(), runtime.Version(), platform)
	}
	return command
}
