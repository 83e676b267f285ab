package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
)

// maxAgeLimitSeconds is a century, which keeps sums of ages within a time.Duration.
const maxAgeLimitSeconds = 100 * 365 * 24 * 60 * 60

// StartCollection serves protocol.StartCollection. It commits a new generation only if that expires more.
func (m *Machine) StartCollection(request *protocol.CollectionRequest, done func(*cluster.Retention, error)) {
	m.changeRetention(request.Identity, request.IsDryRun, done, func() (none cluster.Retention, _ error) {
		if head := m.env.State.LastPosition; request.Before > head {
			return none, m.env.State.NewUnpublishedError(request.Before).WithPosition(head)
		}
		if limit := m.env.State.LimitCollection(request.Before); limit < request.Before {
			unfinished, _ := m.env.State.FindUnfinishedImport()
			return none, apierror.New(apierror.InvalidArgument, "before is %d, expected at most %d, because an unfinished import needs the "+
				"history from there; to finish it, run `cutlog import REPOSITORY --ref %s`", request.Before, limit, unfinished.Commit)
		}
		return m.env.State.PlanRetention(request.Before, request.PurgesRestorePoints), nil
	})
}

// StartRedaction serves protocol.StartRedaction.
func (m *Machine) StartRedaction(request *protocol.RedactionRequest, done func(*cluster.Retention, error)) {
	m.changeRetention(request.Identity, request.IsDryRun, done, func() (cluster.Retention, error) {
		return m.env.State.PlanRedaction(request.Redaction, request.CollectedFrom)
	})
}

// SetMaxAge serves protocol.SetMaxAge.
func (m *Machine) SetMaxAge(request *protocol.MaxAgeRequest, done func(*cluster.Retention, error)) {
	m.changeRetention(request.Identity, false, done, func() (cluster.Retention, error) {
		planned := m.env.State.View.Retention
		if planned.MaxAgeSeconds = request.Seconds; request.Seconds > maxAgeLimitSeconds {
			return planned, apierror.New(apierror.InvalidArgument, "the retention is %d seconds, expected at most 100 years", request.Seconds)
		}
		return planned, nil
	})
}

// changeRetention commits the result of plan even if that is the current retention, so that a late attempt finds its result.
func (m *Machine) changeRetention(
	identity protocol.RequestIdentity, isDryRun bool, done func(*cluster.Retention, error), plan func() (cluster.Retention, error),
) {
	m.readArchiver(func(_ *checkpoints.Archiver, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case isDryRun:
			planned, err := plan()
			done(&planned, err)
		default:
			request := &protocol.ControlRequest{ID: identity.ID, Sequence: identity.Sequence}
			finish := func(err error) { done(&m.env.State.View.Retention, err) }
			m.submitViewChange(request, finish, func(_ *leader, view *cluster.View) (err error) {
				view.Retention, err = plan()
				return err
			})
		}
	})
}

// PollCollection serves protocol.PollCollection.
func (m *Machine) PollCollection(request *protocol.ProgressRequest, done func(*protocol.Progress, error)) {
	m.pollArchiver((*checkpoints.Archiver).PollCollection, request, done)
}
