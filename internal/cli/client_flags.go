package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// clientFlags say how a command reaches the cluster. No flag takes the token
// itself, because other users can read command lines.
type clientFlags struct {
	servers   []string
	caFile    string
	tokenFile string
	// verifiesOwnCheckout is set by a command that opens or creates a checkout, which then checks the history itself.
	verifiesOwnCheckout bool
	// failsOnRefusal sets transport.ClientConfig.FailsOnRefusal in runAdminRequest.
	failsOnRefusal bool
}

func addClientFlags(command *cobra.Command) *clientFlags {
	flags := new(clientFlags)
	command.Flags().StringSliceVar(&flags.servers, "server", nil,
		"gateway `URLs`, comma-separated (default $CUTLOG_SERVER or "+transport.DefaultServer+")")
	command.Flags().StringVar(&flags.caFile, "ca-file", "", "the cluster's CA certificate `file` (default $CUTLOG_CA_FILE)")
	command.Flags().StringVar(&flags.tokenFile, "token-file", "", "`file` that holds the token (default: the token in $CUTLOG_TOKEN)")
	return flags
}

// formatConnectionFlags returns the flags, each after a space, with which an advised command reaches the same cluster.
func (f *clientFlags) formatConnectionFlags() (text string) {
	for _, flag := range [][2]string{{"server", strings.Join(f.servers, ",")}, {"ca-file", f.caFile}, {"token-file", f.tokenFile}} {
		if flag[1] != "" {
			text += " --" + flag[0] + " " + gitformat.QuoteShellWord(flag[1])
		}
	}
	return text
}
