package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
)

func addArchiveFlag(command *cobra.Command, address *string, defaultText string) {
	command.Flags().StringVar(address, "archive", "",
		"the `URL` for checkpoints: file:///PATH, s3://BUCKET/PREFIX[?endpoint=URL&region=REGION] or none (default: "+defaultText+")")
	command.PreRunE = validateArchiveFlags
}

func addRestoreFlag(command *cobra.Command, address *string) {
	command.Flags().StringVar(address, "restore", "", "start the new cluster from the last checkpoint in the archive at this `URL`")
}

// validateArchiveFlags is no pflag.Value, whose errors quote the value, with any credentials in it.
func validateArchiveFlags(command *cobra.Command, _ []string) error {
	for _, name := range []string{"archive", "restore"} {
		flag := command.Flags().Lookup(name)
		if flag == nil || !flag.Changed || name == "archive" && flag.Value.String() == clusterfile.NoArchive {
			continue
		}
		if _, err := bucket.Open(flag.Value.String()); err != nil {
			return newUsageError("--%s: %v", name, err)
		}
	}
	return nil
}
