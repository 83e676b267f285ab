package removal

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// RedactionOptions are the options of RedactVersions.
type RedactionOptions struct {
	// From and To are the first and the last position, inclusive.
	From, To uint64
	// Force removes the content. Without it, RedactVersions only returns its plan.
	Force bool
	// AssumeStopped names nodes that are known to be stopped. Any other node that does not confirm the removal fails it.
	AssumeStopped []string
}

// Version is a put, which may have lost.
type Version struct {
	Path     string `json:"path"`
	Position uint64 `json:"position"`
	IsLoser  bool   `json:"lost,omitempty"`
}

// Redaction is the result of RedactVersions.
type Redaction struct {
	// Versions lose their content. It omits empty ones.
	Versions []Version `json:"versions"`
	// Tags name trees that have one of Versions.
	Tags []protocol.Tag `json:"tags,omitempty"`
	// Derived are later puts whose base is one of Versions. They keep their content, whatever it shares with that.
	Derived []Version `json:"derived,omitempty"`
	// Copies have the same content as one of Versions, and keep it. They are current files, or puts of the changes that touch the path.
	Copies []Version `json:"copies,omitempty"`
	Outcome
}

// ResolveRange returns the positions that from and to name.
func (r *Remover) ResolveRange(ctx context.Context, from, to string) (first, last uint64, err error) {
	if first, err = r.Reader.ResolvePosition(ctx, from); err == nil {
		last, err = r.Reader.ResolvePosition(ctx, to)
	}
	return first, last, err
}

// RedactVersions removes the content of the puts of path in a range of positions, and waits until neither the archive nor a
// node holds it, apart from stopped ones. It refuses a range that has the current version.
func (r *Remover) RedactVersions(ctx context.Context, path string, options RedactionOptions) (Redaction, error) {
	if err := r.checkStoppedNames(options.AssumeStopped); err != nil {
		return Redaction{}, err
	}
	plan, err := r.planRedaction(ctx, path, options)
	if err != nil {
		return Redaction{}, err
	}
	if plan.IsDryRun = !options.Force; plan.IsDryRun {
		return plan.Redaction, nil
	}
	retention, err := r.Sequencers.StartRedaction(ctx, plan.makeRequest(false))
	if err == nil {
		plan.Outcome, err = r.waitForPurge(ctx, retention.Generation, options.AssumeStopped)
	}
	return plan.Redaction, err
}

// planRedaction starts again if a collection expires a position that the plan reads.
func (r *Remover) planRedaction(ctx context.Context, path string, options RedactionOptions) (*redactionPlan, error) {
	var expiryError error
	for generation := uint64(0); ; {
		plan, err := r.newRedactionPlan(ctx, path, options)
		if err != nil {
			return nil, err
		} else if expiryError != nil && plan.retention.Generation == generation {
			return nil, expiryError
		}
		if err = r.completePlan(ctx, plan); !errors.Is(err, apierror.PositionExpired) {
			return plan, err
		}
		expiryError, generation = err, plan.retention.Generation
	}
}

func (r *Remover) completePlan(ctx context.Context, plan *redactionPlan) error {
	for _, step := range []func(context.Context) error{plan.findExpiredVersions, plan.scanHistory, plan.clipRange} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	// The dry run refuses what the redaction would, before the scan of the whole tree.
	if _, err := r.Sequencers.StartRedaction(ctx, plan.makeRequest(true)); err != nil {
		return err
	}
	return cmp.Or(plan.findTags(ctx), plan.findCurrentCopies(ctx))
}

type redactionPlan struct {
	Redaction
	reader    *reader.Reader
	retention cluster.Retention
	selected  cluster.Redaction
	// requestedFrom is the first position of selected before clipRange.
	requestedFrom uint64
	// hashes are those of Versions.
	hashes map[change.Hash]bool
}

func (r *Remover) newRedactionPlan(ctx context.Context, path string, options RedactionOptions) (*redactionPlan, error) {
	if options.From > options.To {
		return nil, apierror.New(apierror.InvalidArgument, "from is %d, expected at most to, which is %d", options.From, options.To)
	}
	retention, err := r.Sequencers.GetRetention(ctx)
	if err != nil {
		return nil, err
	}
	// A version that is not current never becomes current again, so this check needs no lock.
	head, entries, err := r.Reader.StatFilesAt(ctx, "", []string{path})
	if err != nil {
		return nil, err
	}
	if options.To > head {
		return nil, apierror.New(apierror.PositionNotPublished, "position %d is not published; the head is %d", options.To, head)
	}
	if current := entries[0].Version; current != 0 && options.From <= current && current <= options.To {
		return nil, apierror.New(apierror.InvalidArgument,
			"version %d of %q is current; save the file without the content, or delete it, and then redact the earlier versions", current, path)
	}
	selected := cluster.Redaction{Path: path, From: max(options.From, 1), Through: options.To, Head: head}
	return &redactionPlan{
		reader: r.Reader, retention: retention, selected: selected, requestedFrom: selected.From, hashes: map[change.Hash]bool{},
	}, nil
}

func (p *redactionPlan) makeRequest(isDryRun bool) protocol.RedactionRequest {
	request := protocol.RedactionRequest{Redaction: p.selected, IsDryRun: isDryRun}
	if p.requestedFrom < p.retention.Oldest {
		request.CollectedFrom = p.requestedFrom
	}
	return request
}

func (p *redactionPlan) isSelected(position uint64) bool {
	return p.selected.From <= position && position <= p.selected.Through
}

func (p *redactionPlan) addVersion(version Version, size uint64, hash change.Hash) {
	if size > 0 && (len(p.Versions) == 0 || p.Versions[len(p.Versions)-1] != version) {
		p.Versions, p.hashes[hash] = append(p.Versions, version), true
	}
}

// findExpiredVersions adds the versions whose changes were collected, but which a retained tree has.
// The first such version after the range counts as derived, because its base is no longer known.
func (p *redactionPlan) findExpiredVersions(ctx context.Context) error {
	for position := p.selected.From; position < p.retention.Oldest; position++ {
		position = p.retention.FindTree(position)
		entries, err := p.reader.StatFiles(ctx, position, []string{p.selected.Path})
		if err != nil {
			return err
		}
		entry := entries[0]
		switch version := (Version{Path: entry.Path, Position: entry.Version}); {
		case entry.Version >= p.retention.Oldest, entry.Version == 0 && position > p.selected.Through:
			return nil
		case p.isSelected(entry.Version):
			p.addVersion(version, entry.Size, entry.SHA256)
		case entry.Version > p.selected.Through:
			p.addRemaining(&p.Derived, version)
			return nil
		case position > p.selected.Through: // the file has not changed since before the range
			return nil
		}
	}
	return nil
}

// scanHistory adds the other versions, those derived from them, and the copies that a rename has made.
func (p *redactionPlan) scanHistory(ctx context.Context) error {
	type recordID struct {
		agent    string
		sequence uint64
	}
	isSelectedRecord := map[recordID]bool{}
	filter := reader.HistoryFilter{Path: p.selected.Path, From: max(p.selected.From, p.retention.Oldest), To: p.selected.Head}
	for published, err := range p.reader.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		version := Version{p.selected.Path, published.Position, published.Status != change.StatusApplied}
		for _, put := range published.Operations {
			switch {
			case put.Kind != change.Put || put.Path != version.Path:
			case p.isSelected(version.Position):
				p.addVersion(version, put.Size, put.SHA256)
				isSelectedRecord[recordID{published.Agent, published.Sequence}] = true
			case put.BaseSequence == 0 && p.isSelected(put.BaseVersion) || isSelectedRecord[recordID{published.Agent, put.BaseSequence}]:
				p.addRemaining(&p.Derived, version)
			}
		}
		for _, put := range published.Operations {
			if put.Kind == change.Put && p.hashes[put.SHA256] && (put.Path != version.Path || !p.isSelected(version.Position)) {
				p.addRemaining(&p.Copies, Version{put.Path, version.Position, version.IsLoser})
			}
		}
	}
	return nil
}

// addRemaining adds version to list, unless an earlier redaction has removed it.
func (p *redactionPlan) addRemaining(list *[]Version, version Version) {
	if !p.retention.Redactions.Contains(version.Path, version.Position) {
		*list = append(*list, version)
	}
}

// clipRange narrows the redaction to its versions, because the archive rewrites the content of every path in that range.
func (p *redactionPlan) clipRange(context.Context) error {
	if len(p.Versions) > 0 {
		p.selected.From, p.selected.Through = p.Versions[0].Position, p.Versions[len(p.Versions)-1].Position
		return nil
	}
	hint := "`cutlog log --path` lists its changes"
	if p.selected.From < p.retention.Oldest {
		hint = "`cutlog gc --before 1 --now --force` removes what was collected from the restore points too"
	}
	return apierror.New(apierror.NotFound, "%q has no retained content at the positions %d to %d; %s",
		p.selected.Path, p.selected.From, p.selected.Through, hint)
}

func (p *redactionPlan) findTags(ctx context.Context) error {
	tags, err := p.reader.ListTags(ctx)
	if err != nil {
		return err
	}
	tags = protocol.ListRetainingTags(tags)
	slices.SortStableFunc(tags, func(a, b protocol.Tag) int { return cmp.Compare(a.Position, b.Position) })
	for _, tag := range tags {
		if tag.Position < p.selected.From || p.retention.CheckTree(tag.Position) != nil {
			continue
		}
		entries, err := p.reader.StatFiles(ctx, tag.Position, []string{p.selected.Path})
		if err != nil || entries[0].Version > p.selected.Through {
			return err
		}
		if p.isSelected(entries[0].Version) && entries[0].Size > 0 {
			p.Tags = append(p.Tags, tag)
		}
	}
	return nil
}

func (p *redactionPlan) findCurrentCopies(ctx context.Context) error {
	for entry, err := range p.reader.ListFiles(ctx, p.selected.Head, "") {
		if err != nil {
			return err
		}
		if version := (Version{Path: entry.Path, Position: entry.Version}); p.hashes[entry.SHA256] && !slices.Contains(p.Copies, version) {
			p.Copies = append(p.Copies, version)
		}
	}
	return nil
}
