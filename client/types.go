package client

import (
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// The data model. These types marshal to the JSON forms of the HTTP API.
type (
	// Hash is a SHA-256 value, a history hash or a tree digest. It prints as hex.
	Hash = change.Hash
	// Head is a Position with its HistoryHash and TreeDigest.
	Head = change.Head
	// Mode is the type of a file.
	Mode = change.Mode
	// Entry is one version of a file: its Path, Version, Mode, Size and SHA256.
	// Its Locator is opaque.
	Entry = change.Entry
	// DirectoryEntry is an Entry or, if IsDirectory is set, only the Path of a subdirectory.
	DirectoryEntry = change.DirectoryEntry
	// File is an Entry and its Content, which belongs to the caller.
	File = reader.File
	// Difference is a Path with its Old and New entries; nil means absent.
	Difference = change.Difference
	// Kind is the type of an operation.
	Kind = change.Kind
	// Status is the state of a change.
	Status = change.Status
	// Reason says why a change lost.
	Reason = change.Reason
	// Conflict is one cause of a lost change: the Path, the Reason, and the
	// Position and Agent of the winner.
	Conflict = change.Conflict
	// Outcome is the Status, Position and Conflicts of a change.
	Outcome = change.Outcome
	// Receipt is the Agent and Sequence of a change, with the fields of Outcome.
	Receipt = change.Receipt
	// PublishedChange is a change in the history: the fields of Receipt, its
	// Message, Operations and UnixMilliseconds, and the HistoryHash and
	// TreeDigest after it.
	PublishedChange = change.Published
	// PublishedOperation is one of a PublishedChange's Operations: its Kind, Path,
	// BaseVersion or BaseSequence and, for a put, its Mode, Size and SHA256.
	PublishedOperation = change.Operation
	// HistoryFilter selects changes by From and To (inclusive positions), Agent,
	// Path and Prefix, in NewestFirst order if set, up to a nonzero Limit. The
	// zero value selects every change.
	HistoryFilter = reader.HistoryFilter
	// HistoryEvent is a Change or, if that is nil, only progress. Every selected
	// change through Position has been delivered.
	HistoryEvent = reader.HistoryEvent
	// Tag is a Name for a Position.
	Tag = reader.Tag
	// ClusterStatus lists the Nodes of a cluster and its Problems.
	ClusterStatus = cluster.Status
	// NodeStatus is one node in ClusterStatus.
	NodeStatus = cluster.NodeStatus
)

// The file modes. In a put, ModeKeep keeps the current mode, or means ModeFile.
const (
	ModeKeep       = change.ModeKeep
	ModeFile       = change.ModeFile
	ModeExecutable = change.ModeExecutable
	ModeSymlink    = change.ModeSymlink
	ModeSubmodule  = change.ModeSubmodule
)

// The operation kinds.
const (
	KindPut    = change.Put
	KindDelete = change.Delete
	KindAssert = change.Assert
)

// The statuses of a change. Every status but StatusDurable is final.
const (
	StatusDurable  = change.StatusDurable
	StatusApplied  = change.StatusApplied
	StatusConflict = change.StatusConflict
	StatusInvalid  = change.StatusInvalid
)

// The conflict reasons.
const (
	VersionMismatch    = change.VersionMismatch
	PathCollision      = change.PathCollision
	PreviousNotApplied = change.PreviousNotApplied
)

// Error is a failure with a Code and a Message that names the cause.
type Error = apierror.Error

// ErrorCode classifies an Error. Test for a code with errors.Is(err, client.ErrNotFound).
type ErrorCode = apierror.Code

// The error codes, which are those of the HTTP API.
const (
	ErrInvalidArgument      = apierror.InvalidArgument
	ErrUnauthenticated      = apierror.Unauthenticated
	ErrPermissionDenied     = apierror.PermissionDenied
	ErrNotFound             = apierror.NotFound
	ErrPositionNotPublished = apierror.PositionNotPublished
	ErrFenced               = apierror.Fenced
	ErrSequenceGap          = apierror.SequenceGap
	ErrSequenceReused       = apierror.SequenceReused
	ErrHistoryMismatch      = apierror.HistoryMismatch
	ErrLimitExceeded        = apierror.LimitExceeded
	ErrOverloaded           = apierror.Overloaded
	ErrUnavailable          = apierror.Unavailable
)
