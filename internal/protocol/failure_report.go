package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// ReportFailure is served by every sequencer, and affects only the text of the status.
var ReportFailure = defineCall[FailureReport, Empty](19, "ReportFailure", getControlProfile)

// FailureReport says why a node cannot send heartbeats. It has the name, because a node that refuses its directory may not know its ID.
type FailureReport struct {
	Name, Cause string
}

// Code implements codec.Value.
func (r *FailureReport) Code(c *codec.Coder) {
	c.String(&r.Name)
	c.String(&r.Cause)
}
