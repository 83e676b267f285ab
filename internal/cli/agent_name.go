package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func addAgentFlag(command *cobra.Command, defaultName string) *string {
	name := new(string)
	command.Flags().StringVar(name, "agent", "",
		"the agent's `name`; this fences its other writers (default $CUTLOG_AGENT, or "+defaultName+")")
	return name
}

// selectAgentName returns the agent that the user named or that the token is bound to. Otherwise it
// returns defaultName after the token's prefix, and isDefault, which permits the caller to append a suffix.
func (f *clientFlags) selectAgentName(flagValue, defaultName string) (name string, isDefault bool, err error) {
	if name = cmp.Or(flagValue, os.Getenv("CUTLOG_AGENT")); name != "" {
		return name, false, nil
	}
	config, err := f.getConfig()
	if err != nil {
		return "", false, err
	}
	principal, _ := auth.ParseToken(config.Token) // the connection reports a bad token
	if config.UsesLocalProxy() {
		if principal, err = fetchProxyPrincipal(config); err != nil {
			return "", false, err
		}
	}
	prefix, isPrefix := strings.CutSuffix(principal.Agent, "*")
	if principal.Agent != "" && !isPrefix {
		return principal.Agent, false, nil
	}
	return prefix + defaultName, true, nil
}

// fetchProxyPrincipal returns the rights of the proxy's token, which replaces the user's.
func fetchProxyPrincipal(config transport.ClientConfig) (auth.Principal, error) {
	ctx, cancel := context.WithTimeout(context.Background(), proxyAttemptTimeout)
	defer cancel()
	dialer, err := dialStartingServer(ctx, config, transport.Connect)
	if err != nil {
		return auth.Principal{}, err
	}
	defer dialer.Close()
	return dialer.GetPrincipal(), nil
}

func appendRandomSuffix(name string) string { return fmt.Sprintf("%s-%012x", name, rand.Uint64()>>16) }
