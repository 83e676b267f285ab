package clusterfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// Host is a machine that can run nodes.
type Host struct {
	Name string
	Zone string
	// Roles is nil if the host accepts every role.
	Roles []cluster.Role
}

// ParseHosts reads lines of the form "HOST [zone=ZONE] [roles=ROLE,ROLE]".
// A # starts a comment. Errors start with "source:line:".
func ParseHosts(source string, data []byte) ([]Host, error) {
	var hosts []Host
	firstLines := map[string]int{}
	for index, line := range strings.Split(string(trimBOM(data)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		key := strings.ToLower(host.Name)
		if firstLine, listed := firstLines[key]; listed {
			err = fmt.Errorf("host %s is already listed on line %d", host.Name, firstLine)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", source, index+1, err)
		}
		// A zone has one spelling, so that Place can compare strings.
		if earlier := slices.IndexFunc(hosts, func(other Host) bool { return cluster.IsSameZone(other.Zone, host.Zone) }); earlier >= 0 {
			host.Zone = hosts[earlier].Zone
		}
		hosts, firstLines[key] = append(hosts, host), index+1
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s lists no host", source)
	}
	return hosts, nil
}

// CountZones counts the zones of those of hosts, from ParseHosts, that accept role.
func CountZones(hosts []Host, role cluster.Role) int {
	zones := map[string]bool{}
	for _, host := range hosts {
		if host.Zone != "" && (host.Roles == nil || slices.Contains(host.Roles, role)) {
			zones[host.Zone] = true
		}
	}
	return len(zones)
}

func parseHost(fields []string) (Host, error) {
	host := Host{Name: fields[0]}
	for _, field := range fields[1:] {
		switch key, value, _ := strings.Cut(field, "="); {
		case key == "zone" && host.Zone != "":
			return host, fmt.Errorf("got a second zone, %.100q, expected one for each host", value)
		case key == "zone" && strings.ContainsAny(value, `=,;"'`):
			return host, fmt.Errorf("zone is %.100q, expected a name without quotes or separators; spaces separate the fields", value)
		case key == "zone" && value != "":
			host.Zone = value
		case key == "roles":
			for name := range strings.SplitSeq(value, ",") {
				if err := cluster.Role(name).Validate(); err != nil {
					return host, err
				}
				host.Roles = append(host.Roles, cluster.Role(name))
			}
		default:
			return host, fmt.Errorf("got %.100q after the host, expected zone=ZONE or roles=ROLE,ROLE", field)
		}
	}
	return host, cluster.ValidateHost(host.Name)
}
