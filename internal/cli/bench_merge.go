package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
)

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "merge PATH...", Short: "Combine the reports of the workers of one run", Args: cobra.MinimumNArgs(1),
		Long: "Each PATH is a report that --output-dir kept, or a directory that is searched for them.\n" +
			"The result is verified if every worker's is; `cutlog verify PATH...` checks all their records in one pass.",
	}
	output := addReportFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := loadgen.FindOutputFiles(arguments, loadgen.ReportExtension)
		if err != nil {
			return err
		}
		reports := make([]*loadgen.Report, len(paths))
		for index, path := range paths {
			if reports[index], err = loadgen.ReadReportFile(path); err != nil {
				return err
			}
		}
		merged, err := loadgen.Merge(reports)
		if err != nil {
			return err
		}
		return output.printReport(command, merged)
	}
	return command
}
