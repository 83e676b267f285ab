package promises

import (
	"net/http"
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Every kind of client uses two proxies. An HTTP writer sends each request to either, or to a gateway, so its log keeps being taken over.
func TestPromisesHoldThroughProxies(t *testing.T) {
	r := startRun(t, "--log-servers", "6", "--tls")
	proxies := []*testcluster.Proxy{r.cluster.StartProxy(r.cluster.Token), r.cluster.StartProxy(r.cluster.Token)}
	for _, proxy := range proxies {
		driver := r.gateways[0]
		driver.client, driver.server, driver.token = &http.Client{Transport: proxy.NewTransport()}, "http://localhost", ""
		r.gateways, r.proxyServers = append(r.gateways, driver), append(r.proxyServers, proxy.Server)
	}
	r.startWorkload()
	g := r.newGenerator()
	interruptProxies := func(count int, interrupt, restore func(*testcluster.Proxy)) func() {
		return func() {
			g.Shuffle(len(proxies), func(left, right int) { proxies[left], proxies[right] = proxies[right], proxies[left] })
			for _, proxy := range proxies[:count] {
				interrupt(proxy)
			}
			g.sleepUpTo(*maxOutage)
			for _, proxy := range proxies[:count] {
				restore(proxy)
			}
		}
	}
	r.verifyUnderFaults(func() []fault {
		kill, start, general := (*testcluster.Proxy).Kill, (*testcluster.Proxy).Start, g.listFaults()
		pause, resume := (*testcluster.Proxy).Pause, (*testcluster.Proxy).Resume
		return slices.Concat(g.shuffleFaults([]fault{
			{"kill one proxy", interruptProxies(1, kill, start)}, {"kill both proxies", interruptProxies(2, kill, start)},
			{"pause one proxy", interruptProxies(1, pause, resume)}, {"pause both proxies", interruptProxies(2, pause, resume)},
		}), g.shuffleFaults([]fault{{"stop one proxy", interruptProxies(1, (*testcluster.Proxy).Stop, start)}}), general[:len(general)/5])
	})
}
