package place

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// State is how far a backup can be relied on.
type State string

// The states.
const (
	Whole State = "whole"
	// Intact backups are of history 0, and would otherwise be whole. Nothing shows whether one lacks rows that had been purged, and were back.
	Intact State = "intact"
	// Partial backups are sound, but the cluster could not supply every saved row.
	Partial State = "partial"
	Damaged State = "damaged"
	// Unfinished backups are still being made, or were interrupted.
	Unfinished State = "unfinished"
)

// Complete reports whether a backup has no damage, and names no gap but accepted losses.
func (s State) Complete() bool { return s == Whole || s == Intact }

// Summary describes a backup. Without a manifest it has only an ID, a State, Superseded and Began.
type Summary struct {
	ID      ID     `json:"id"`
	State   State  `json:"state"`
	Cluster string `json:"cluster,omitempty"`
	// Superseded says that the place's backups now go into a later history.
	Superseded bool `json:"superseded,omitempty"`
	// The backup has every row that was saved before Began, for the days from Horizon on, except in its Gaps.
	Began   time.Time  `json:"began"`
	Horizon extent.Day `json:"horizon,omitempty"`
	Gaps    []Gap      `json:"gaps,omitempty"`
	// Earlier has the gaps of earlier backups that nothing is known to have ended. A restore marks them too.
	Earlier []Gap `json:"earlier_gaps,omitempty"`
	// From and To bound the times of its rows.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	// Bytes is the size of all its files, and Copied of those that it did not find in the place.
	Bytes  int64 `json:"bytes"`
	Copied int64 `json:"bytes_copied"`
	// Damage says what is wrong with its files.
	Damage []string `json:"damage,omitempty"`
	// Unerased, of a backup that has just been made, counts the files that it could not read to take purged rows out.
	Unerased int `json:"files_unerased,omitempty"`
	// Supersedes, of a backup that has just been made, says why it began a new history, if it did.
	Supersedes string `json:"supersedes,omitempty"`
}

// summarize describes a finished backup.
func (l *listing) summarize(m *Manifest) Summary {
	s := Summary{ID: m.ID, State: Whole, Cluster: m.Cluster.String(), Began: m.began(), Horizon: m.Horizon, Gaps: m.Gaps}
	s.Earlier = slices.DeleteFunc(slices.Clone(m.Forgotten), func(g Gap) bool { return g.MaxTime < m.Horizon.Start() })
	for _, f := range m.Files {
		if s.Bytes += f.Size; strings.HasPrefix(f.Name, string(m.ID)) {
			s.Copied += f.Size
		}
		if fault := l.fault(f); fault != "" {
			s.Damage = append(s.Damage, fault)
		}
		if f.MinTime <= f.MaxTime && f.Day >= m.Horizon && f.Day != extent.LastingDay {
			s.include(time.UnixMilli(f.MinTime).UTC(), time.UnixMilli(f.MaxTime).UTC())
		}
	}
	switch {
	case len(s.Damage) > 0:
		s.State = Damaged
	case IsPartial(m.Gaps):
		s.State = Partial
	case m.ID.History() < firstHistory:
		s.State = Intact
	}
	return s
}

// IsPartial reports whether a backup with some gaps is.
func IsPartial(gaps []Gap) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return !g.Accepted })
}

func (s *Summary) include(from, to time.Time) {
	if s.From.IsZero() || from.Before(s.From) {
		s.From = from
	}
	if to.After(s.To) {
		s.To = to
	}
}

// open describes a backup, and returns its manifest if it is finished and that is intact.
func (p Place) open(ctx context.Context, l *listing, id ID) (Summary, *Manifest, error) {
	if !l.finished(id) {
		return Summary{ID: id, State: Unfinished, Began: id.time()}, nil, nil
	}
	m, err := p.manifest(ctx, l, id)
	switch {
	case errors.Is(err, ErrDamaged):
		return Summary{ID: id, State: Damaged, Began: id.time(), Damage: []string{err.Error()}}, nil, nil
	case errors.Is(err, fs.ErrNotExist):
		return Summary{}, nil, fmt.Errorf("backup %s has just been expired; run this again", id)
	case err != nil:
		return Summary{}, nil, err
	}
	return l.summarize(m), m, nil
}

// Backups is some of a place's backups, the oldest first.
type Backups struct {
	Backups []Summary `json:"backups"`
}

// List describes every backup. It reads no rows, so it knows only of missing or archived files, and of damage that Verify has found.
func (p Place) List(ctx context.Context) (Backups, error) {
	l, err := p.list(ctx)
	if err != nil {
		return Backups{}, err
	}
	return p.describeAll(ctx, l)
}

func (p Place) describeAll(ctx context.Context, l *listing) (Backups, error) {
	if err := p.findArchived(ctx, l); err != nil {
		return Backups{}, err
	}
	return p.describe(ctx, l, l.backups)
}

func (p Place) describe(ctx context.Context, l *listing, ids []ID) (Backups, error) {
	all := Backups{make([]Summary, len(ids))}
	for i, id := range ids {
		var err error
		if all.Backups[i], _, err = p.open(ctx, l, id); err != nil {
			return Backups{}, err
		}
		all.Backups[i].Superseded = id.History() < l.current()
	}
	return all, nil
}

// find returns the backup that an operator has named.
func (l *listing) find(typed string) (ID, error) {
	for _, id := range l.backups {
		if strings.EqualFold(string(id), strings.TrimSpace(typed)) {
			return id, nil
		}
	}
	return "", fmt.Errorf("the place has no backup %q; see `stemma backup list`", typed)
}

// Choose returns the backup to restore. With no name that is the newest finished one, which must be complete, or lack only
// rows that a restore had yet to give: the place's other histories may have those.
func (p Place) Choose(ctx context.Context, named string) (Summary, *Manifest, error) {
	l, err := p.list(ctx)
	if err != nil {
		return Summary{}, nil, err
	}
	id, err := l.newest()
	if named != "" {
		id, err = l.find(named)
	}
	if err == nil && named == "" { // otherwise the restore finds out, of the files that it needs
		err = p.findArchived(ctx, l)
	}
	if err != nil {
		return Summary{}, nil, err
	}
	s, m, err := p.open(ctx, l, id)
	switch {
	case err != nil:
		return s, nil, err
	case m == nil:
		return s, nil, fmt.Errorf("backup %s is %s and cannot be restored; name another of `stemma backup list` with --backup", id, s.State)
	case named == "" && (s.State == Damaged || IsPartial(slices.DeleteFunc(slices.Clone(m.Gaps), Gap.IsPending))):
		return s, nil, fmt.Errorf("the newest backup, %s, is %s; name it or another of `stemma backup list` with --backup", id, s.State)
	}
	return s, m, nil
}

// LatestCuts returns the manifest with the latest that the place has heard of the cluster's deletions. They apply to older backups too.
// It fails with ErrDamaged if the newest record of them cannot be read.
func (p Place) LatestCuts(ctx context.Context) (*Manifest, error) {
	l, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	var newest *Manifest
	var confirmed bool
	overruled := map[ID]bool{}
	for _, id := range slices.Backward(l.backups) {
		if !l.finished(id) || overruled[id] {
			continue
		}
		m, err := p.manifest(ctx, l, id)
		if err != nil && confirmed && ctx.Err() == nil {
			continue
		} else if err != nil {
			return nil, err
		}
		// One that began earlier may have ended later.
		if newest == nil || m.Policies > newest.Policies {
			newest = m
		}
		if IsPartial(m.Gaps) && !m.Confirmed {
			continue // it may have come through a node that was cut off, and had old policies
		}
		if m.PurgeLine == nil { // release 0.5.0 and earlier did not say which they follow, and took that to be all
			break
		}
		confirmed = true
		for _, earlier := range m.Follows { // whatever their versions: the whole site may have been put back since
			overruled[earlier] = true
		}
	}
	if newest == nil {
		return nil, errEmpty
	}
	return newest, nil
}

// latest returns the newest intact manifest of a finished backup, or an empty one.
func (p Place) latest(ctx context.Context, l *listing) (*Manifest, error) {
	for _, id := range slices.Backward(l.backups) {
		if !l.finished(id) {
			continue
		}
		if m, err := p.manifest(ctx, l, id); !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return m, err
		}
	}
	return new(Manifest), nil
}

func (l *listing) newest() (ID, error) {
	for _, id := range slices.Backward(l.backups) {
		if l.finished(id) {
			return id, nil
		}
	}
	if len(l.backups) > 0 {
		return "", errors.New("every backup in the place is unfinished")
	}
	return "", errEmpty
}

var errEmpty = errors.New("the place has no backups")
