package cli

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseEmptyArguments keeps an unset shell variable from naming the head or the whole tree, which "" means internally.
// A query's PREFIX is exempt: the empty prefix is the root directory.
func refuseEmptyArguments(command *cobra.Command, arguments []string) error {
	if index := slices.Index(arguments, ""); index >= 0 && !strings.HasSuffix(command.Use, " [PREFIX]") {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	return nil
}

const allowsEmptyAnnotation = "cutlog_allows_empty"

// allowEmptyValues is for flags whose empty value has a meaning, such as a query's filter that matches everything.
func allowEmptyValues(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.Flags().SetAnnotation(name, allowsEmptyAnnotation, nil))
	}
}

// addMessageFlag is for a command whose default message is empty.
func addMessageFlag(command *cobra.Command, message *string) {
	command.Flags().StringVarP(message, "message", "m", "", "the change's message")
	allowEmptyValues(command, "message")
}

// checkedValue refuses the values of a flag that would have no effect.
type checkedValue struct {
	pflag.Value
	allowsEmpty, allowsRepetition bool
	previous                      *string
}

func (v *checkedValue) Set(value string) error {
	// An empty value usually comes from an unset shell variable, and would select the flag's default.
	if strings.TrimSpace(value) == "" && !v.allowsEmpty {
		return errors.New("the value is empty; omit the flag to use its default")
	}
	if kind := v.Type(); strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint") {
		number, isDecimal := new(big.Int).SetString(value, 10)
		if !isDecimal {
			return errors.New("expected a decimal integer")
		}
		value = number.String() // pflag reads a leading 0 as octal
	}
	if v.previous != nil && value != *v.previous && !v.allowsRepetition {
		return fmt.Errorf("the flag takes one value, and already has %q", *v.previous)
	}
	v.previous = &value
	return v.Value.Set(value)
}

// addValueChecks makes a checkedValue of each flag of command and its subcommands that selects something.
// A setting, such as a count or a duration, can still be overridden by repeating it.
func addValueChecks(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		_, isList := flag.Value.(pflag.SliceValue)
		if isList && flag.DefValue == "[]" {
			flag.DefValue = "" // pflag hides an empty default only for its own list types
		}
		if kind := flag.Value.Type(); kind != "bool" && kind != "duration" {
			isSetting := kind == "int" || command.GroupID == groupRun || command.GroupID == groupMeasure
			_, allowsEmpty := flag.Annotations[allowsEmptyAnnotation]
			flag.Value = &checkedValue{Value: flag.Value, allowsEmpty: allowsEmpty, allowsRepetition: isList || isSetting}
		}
	})
	for _, subcommand := range command.Commands() {
		addValueChecks(subcommand)
	}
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
