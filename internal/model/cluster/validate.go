package cluster

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

// Names and hosts become directory names, so they cannot hold a slash or start with a dot.
var (
	namePattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	hostPattern = lazyregexp.New(`^[A-Za-z0-9:][A-Za-z0-9.:_-]{0,252}$`)
)

// ValidateHost checks a DNS name or an IP address.
func ValidateHost(host string) error {
	if !hostPattern().MatchString(host) || strings.Contains(host, ":") && net.ParseIP(host) == nil {
		return fmt.Errorf("host is %.300q, expected a DNS name or an IP address, without a port", host)
	}
	return nil
}

// Validate checks a role's name.
func (r Role) Validate() error {
	if !slices.Contains(Roles, r) {
		return fmt.Errorf("role is %.64q, expected one of %v", r, Roles)
	}
	return nil
}

// Validate checks the fields that an operator writes, except the ID.
func (n *Node) Validate() error {
	if !namePattern().MatchString(n.Name) {
		return fmt.Errorf("name is %.100q, expected 1 to 64 characters of A-Z a-z 0-9 . _ - that start with a letter or a digit", n.Name)
	}
	if err := n.Role.Validate(); err != nil {
		return err
	}
	host, portText, err := net.SplitHostPort(n.Address)
	if port, portError := strconv.ParseUint(portText, 10, 16); err != nil || portError != nil || port == 0 || ValidateHost(host) != nil {
		return fmt.Errorf("address is %.300q, expected host:port", n.Address)
	}
	if n.Spare && n.Role == Gateway {
		return fmt.Errorf("spare is set for role %s, which has no spares: every gateway serves", n.Role)
	}
	return ValidateHost(n.Host)
}
