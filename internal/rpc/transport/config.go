package transport

import (
	"cmp"
	"net/url"
	"os"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

// ClientConfig says how a client reaches a cluster.
type ClientConfig struct {
	// Servers are gateway URLs, or the sockets of local proxies as unix:PATH.
	Servers []string
	Token   string
	// TokenFile holds the token, and excludes Token.
	TokenFile string
	// CAFile holds the certificates to trust. Without it, the system's are used.
	CAFile string
	// Tunnel sends everything through the gateways, without trying the nodes directly.
	Tunnel bool
	// HistoryID, if set, is the only history that Connect accepts.
	HistoryID string
	// Zone is the client's zone, whose indexers it prefers.
	Zone string
	// IsOperator lets the TLS handshakes pass those that an overloaded node has queued.
	IsOperator bool
	// FailsOnRefusal makes Connect return the refusal of a server that waits for the sequencers, instead of asking it again.
	FailsOnRefusal bool
}

// OperatorProtocol is the ALPN name that ClientConfig.IsOperator and the sequencers offer. No server selects it.
const OperatorProtocol = "cutlog-operator"

// DefaultServer is the gateway of `cutlog dev`.
const DefaultServer = "http://127.0.0.1:7420"

// ApplyDefaults reads TokenFile, and fills each unset field from the environment. A setting that is given
// but empty is an error, because its default may be another cluster or identity. Connect calls it.
func (c ClientConfig) ApplyDefaults() (_ ClientConfig, err error) {
	if c.Servers == nil {
		if isSetAndEmpty("CUTLOG_SERVER") {
			return c, apierror.New(apierror.InvalidArgument, "CUTLOG_SERVER is empty; unset it to use %s", DefaultServer)
		}
		c.Servers = strings.Split(cmp.Or(os.Getenv("CUTLOG_SERVER"), DefaultServer), ",")
	}
	if c.Token, err = c.resolveToken(); err != nil {
		return c, err
	}
	c.TokenFile = ""
	c.CAFile = cmp.Or(c.CAFile, os.Getenv("CUTLOG_CA_FILE"))
	c.HistoryID = cmp.Or(c.HistoryID, os.Getenv("CUTLOG_HISTORY"))
	c.Zone = strings.TrimSpace(cmp.Or(c.Zone, os.Getenv("CUTLOG_ZONE")))
	c.Tunnel = c.Tunnel || os.Getenv("CUTLOG_TUNNEL") == "1"
	gateways, err := ParseServers(c.Servers)
	if err == nil && gateways[0].Scheme == "https" && c.CAFile == "" && isSetAndEmpty("CUTLOG_CA_FILE") {
		err = apierror.New(apierror.InvalidArgument, "CUTLOG_CA_FILE is empty; unset it to trust the system's certificates")
	}
	return c, err
}

func isSetAndEmpty(variable string) bool {
	value, isSet := os.LookupEnv(variable)
	return isSet && value == ""
}

func trimToken(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\uFEFF")) }

func (c ClientConfig) resolveToken() (string, error) {
	text, source := c.Token, "Token"
	switch {
	case c.Token == "" && c.TokenFile == "":
		return trimToken(os.Getenv("CUTLOG_TOKEN")), nil
	case c.Token != "" && c.TokenFile != "":
		return "", apierror.New(apierror.InvalidArgument, "both Token and TokenFile are set, expected at most one")
	case c.TokenFile != "":
		data, err := bounded.ReadFile(c.TokenFile, bounded.MaxConfigBytes)
		if err != nil {
			return "", err
		}
		text, source = string(data), "token file "+c.TokenFile
	}
	if text = trimToken(text); text == "" {
		return "", apierror.New(apierror.InvalidArgument, "%s is empty", source)
	}
	return text, nil
}

// ParseServers validates gateway URLs. The URL of a local proxy has a host that only the result of NewServerDialer reaches.
func ParseServers(servers []string) ([]*url.URL, error) {
	if sockets, _, err := parseSockets(servers); sockets != nil || err != nil {
		return sockets, err
	}
	var gateways []*url.URL
	for _, server := range servers {
		gateway, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(server), "/"))
		if err != nil || gateway.Host == "" || gateway.Scheme != "http" && gateway.Scheme != "https" {
			return nil, apierror.New(apierror.InvalidArgument, "server %q is not a URL such as http://127.0.0.1:7420", server)
		}
		if len(gateways) > 0 && gateway.Scheme != gateways[0].Scheme {
			return nil, apierror.New(apierror.InvalidArgument, "servers %s and %s have different schemes", gateways[0], gateway)
		}
		gateways = append(gateways, gateway)
	}
	if len(gateways) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "no server URL was given")
	}
	return gateways, nil
}
