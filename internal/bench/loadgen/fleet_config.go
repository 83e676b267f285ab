package loadgen

import (
	"cmp"
	"errors"
)

// agentsPerHost share a proxy, or with the Go interface a client.
const agentsPerHost = 80

// FleetConfig is the part of Config that only ProfileFleet uses. Rates are per second, and totals over all workers.
type FleetConfig struct {
	ListingRate, PollRate, DiffRate, SearchRate float64
}

// applyFleetProfile replaces the defaults of a campaign.
func (c *Config) applyFleetProfile(isSet func(flag string) bool) {
	setDefault(isSet("agents"), &c.AgentCount, 50_000)
	setDefault(isSet("interface"), &c.Interface, InterfaceHTTP)
	setDefault(isSet("connections"), &c.Connections, ConnectionsShared)
	setDefault(isSet("clients"), &c.ClientCount, (c.AgentCount-1)/(agentsPerHost*max(c.countAgentWorkers(), 1))+1)
	setDefault(isSet("burst-rate"), &c.BurstRate, 0)
	setDefault(isSet("files"), &c.FileCount, 10_000_000)
	setDefault(isSet("file-size"), &c.FileSize, 1024)
	setDefault(isSet("edit-size"), &c.EditSize, 128)
	setDefault(isSet("builds"), &c.BuildCount, 0)
	setDefault(isSet("followers"), &c.FollowerCount, 0)
	setDefault(isSet("churn"), &c.ChurnPerMinute, 0.2)
	setDefault(isSet("listing-rate"), &c.ListingRate, c.Rate/5)
	setDefault(isSet("poll-rate"), &c.PollRate, c.Rate/5)
	setDefault(isSet("diff-rate"), &c.DiffRate, c.Rate/100)
	setDefault(isSet("search-rate"), &c.SearchRate, c.Rate/1000)
}

func (c *Config) validateFleet() error {
	if c.Profile != ProfileFleet && c.FleetConfig != (FleetConfig{}) {
		return errors.New("--listing-rate, --poll-rate, --diff-rate and --search-rate need --profile fleet")
	}
	return cmp.Or(
		checkRange("listing-rate", c.ListingRate, 0, maxRate), checkRange("poll-rate", c.PollRate, 0, maxRate),
		checkRange("diff-rate", c.DiffRate, 0, maxRate), checkRange("search-rate", c.SearchRate, 0, maxRate),
	)
}
