package promises

import (
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// conditionalDriver makes one attempt at an open with previous_epoch.
type conditionalDriver struct {
	httpDriver
	recorder *recorder
}

// getEpoch fails if the response is below minEpoch.
func (d httpDriver) getEpoch(agent string, minEpoch uint64) (uint64, error) {
	var current session
	err := d.callJSON(http.MethodGet, "/v1/agents/"+agent, nil, nil, &current)
	if err == nil && current.Epoch < minEpoch {
		err = &failure{Code: "stale_epoch", Message: fmt.Sprintf("agent %s has epoch %d, expected at least %d", agent, current.Epoch, minEpoch)}
	}
	return current.Epoch, err
}

func (d httpDriver) openAfter(agent string, previousEpoch uint64) (session, error) {
	opened, err := d.sendOpen(agent, url.Values{"previous_epoch": {fmt.Sprint(previousEpoch)}})
	if err == nil && opened.Epoch > previousEpoch+1 {
		err = &failure{
			Code: "ignored_condition", Message: fmt.Sprintf("previous_epoch %d of agent %s returned epoch %d", previousEpoch, agent, opened.Epoch),
		}
	}
	return opened, err
}

// openAgent counts a justified refusal as unknown, because the attempt may have had an epoch before it was overtaken.
func (d conditionalDriver) openAgent(agent string) (session, error) {
	previousEpoch, err := d.getEpoch(agent, d.recorder.getKnowledge(agent).epoch)
	if err != nil {
		return session{}, err
	}
	opened, err := d.openAfter(agent, previousEpoch)
	if getCode(err) == "fenced" {
		if _, err = d.getEpoch(agent, previousEpoch+1); err == nil {
			err = fmt.Errorf("another open of agent %s followed epoch %d", agent, previousEpoch)
		}
	}
	return opened, err
}

// newConditionalWriter is an HTTP writer that no abandoned open of its own may fence.
func (g *generator) newConditionalWriter(agent string) *explicitWriter {
	writer := g.newHTTPWriter(agent)
	writer.openSession = func() (session, error) {
		return g.run.recordDriver("conditional", conditionalDriver{g.selectGateway(), g.run.recorder}).openAgent(agent)
	}
	return writer
}

// sendStaleOpen names an epoch that is known to be over. It is not recorded as an open, so it justifies no fence.
func (g *generator) sendStaleOpen() {
	g.sleepUpTo(2 * saveInterval)
	agent, gateway := selectElement(g, g.run.agents...), g.selectGateway()
	if epoch := g.run.recorder.getKnowledge(agent).epoch; epoch > 0 {
		previousEpoch, startTime := selectElement(g, epoch-1, g.Uint64N(epoch)), time.Now()
		_, err := gateway.openAfter(agent, previousEpoch)
		endTime := time.Now()
		g.run.recordHTTP(gateway).recordCheck("stale open", err, 0, func(*model) error {
			if code := getCode(err); code != "fenced" && code != codeUnknown &&
				(code != "agent_suspended" || !g.run.recorder.mayBeSuspended(agent, startTime, endTime)) {
				return fmt.Errorf("open of %s with previous_epoch %d, after epoch %d was seen, returned %s",
					agent, previousEpoch, epoch, fmt.Sprint(err))
			}
			return nil
		})
	}
}
