package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
)

type turnResponse struct {
	IsGranted bool   `json:"granted"`
	Position  uint64 `json:"position,omitempty"`
	// ChangedFiles are those whose version at Position is not their base_version.
	ChangedFiles []change.JSONPath `json:"changed_files,omitempty"`
}

// serveTurn waits until it is the agent's turn to retry a change that lost, or until the request's timeout.
func (c *call) serveTurn() error {
	firstPosition, positionError := c.parseUint("first_position", "a position")
	duration, durationError := parseParameter(c.query, "attempt_duration", "a duration such as 500ms", time.ParseDuration)
	denial := auth.GetPrincipal(c.queryContext).CheckWrite(c.request.PathValue("agent"))
	if err := errors.Join(denial, positionError, durationError); err != nil {
		return err
	}
	lost, err := c.findChange()
	if err != nil {
		return err
	} else if lost.Status != change.StatusConflict {
		return apierror.New(apierror.InvalidArgument, "change %d of agent %s has status %s, and only a conflict needs a turn",
			lost.Sequence, lost.Agent, lost.Status)
	}
	retry := reader.Retry{
		Path: reader.SelectContendedPath(lost.Conflicts), FirstPosition: min(cmp.Or(firstPosition, lost.Position), lost.Position),
		AttemptDuration: duration,
	}
	amount := estimateOperationBytes(lost)
	if amount > chunkBytes { // the wait is outside every budget
		lost = nil
	}
	waitContext, cancel := context.WithTimeout(c.queryContext, max(c.timeout, minSaveTimeout))
	defer cancel()
	if !c.reader.WaitForTurn(waitContext, retry) {
		return node.WriteJSON(c.writer, turnResponse{})
	}
	return c.sendLargeJSON(c.writer, c.request, c.rebases.selectTier(amount), amount, func() (_ any, err error) {
		if lost == nil {
			if lost, err = c.findChange(); err != nil {
				return nil, err
			}
		}
		return c.listChangedFiles(lost)
	})
}

func (c *call) listChangedFiles(lost *change.Published) (turnResponse, error) {
	paths := make([]string, len(lost.Operations))
	for index := range lost.Operations {
		paths[index] = lost.Operations[index].Path
	}
	position, entries, err := c.reader.WithSeenPosition().StatFilesAt(c.queryContext, protocol.LatestName, paths)
	response := turnResponse{IsGranted: true, Position: position}
	for index, entry := range entries {
		if operation := &lost.Operations[index]; operation.BaseSequence != 0 || operation.BaseVersion != entry.Version {
			response.ChangedFiles = append(response.ChangedFiles, change.NewJSONPath(entry.Path))
		}
	}
	return response, err
}
