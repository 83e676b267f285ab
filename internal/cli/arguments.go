package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

// refuseEmptyArguments keeps an unset shell variable from naming the head, which "" means internally.
func refuseEmptyArguments(_ *cobra.Command, arguments []string) error {
	if index := slices.Index(arguments, ""); index >= 0 {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	return nil
}

// refuseArguments replaces cobra.NoArgs, which reports an argument as an unknown subcommand.
func refuseArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("%s takes only flags, but got the argument %q", command.CommandPath(), arguments[0])
	}
	return nil
}

func validateTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout is %s, expected a positive duration", timeout)
	}
	return nil
}

// getOptionalArgument returns the argument at index, or "" if there is none.
func getOptionalArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return ""
}
