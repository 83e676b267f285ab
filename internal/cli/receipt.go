package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
)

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
