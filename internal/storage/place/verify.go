package place

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Verify reads every file of the named backup, or of all, and checks it against its checksums and the manifest.
// It marks a damaged file in the place, so that List names the damage and the next backup copies those rows again.
// If only the marking fails, it returns the backups beside the error.
func (p Place) Verify(ctx context.Context, named string) (Backups, error) {
	l, err := p.list(ctx)
	if err != nil {
		return Backups{}, err
	}
	ids := l.backups
	if named != "" {
		id, err := l.find(named)
		if err != nil {
			return Backups{}, err
		}
		ids = []ID{id}
	} else if len(ids) == 0 {
		return Backups{}, errEmpty
	}
	files, unread, err := p.filesOf(ctx, l, ids)
	if err != nil {
		return Backups{}, err
	}
	files = slices.DeleteFunc(files, func(f File) bool { return l.unknown[f.Name] != nil || l.sizes[f.Name] != f.Size }) // the listing shows those
	checked, damage := make([]bool, len(files)), make([]error, len(files))
	var failure sched.FirstError
	stopped := failure.Each(p.Runtime, len(files), filesAtOnce, func(i int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		_, damage[i] = p.Read(ctx, files[i], make([]byte, files[i].Size))
		if checked[i] = damage[i] == nil || errors.Is(damage[i], ErrDamaged); checked[i] {
			return nil
		}
		return damage[i]
	})
	var unmarked error
	for i, f := range files {
		if !checked[i] {
			continue
		}
		if err := p.mark(ctx, l, f, damage[i]); err != nil {
			unmarked = fmt.Errorf("what was found could not be noted in the place, so the next backup will not know: %w", err)
		}
	}
	if stopped != nil {
		return Backups{}, errors.Join(stopped, unmarked)
	}
	all, err := p.describe(ctx, l, ids)
	// A manifest that can be read only now lists files that were not checked.
	for i, s := range all.Backups {
		if why := unread[s.ID]; why != nil && s.State != Unfinished {
			all.Backups[i].State, all.Backups[i].Damage = Damaged, []string{why.Error()}
		}
	}
	return all, errors.Join(err, unmarked)
}

// filesOf returns each file of the backups once, and what is wrong with the manifests that it could not read.
func (p Place) filesOf(ctx context.Context, l *listing, ids []ID) (files []File, unread map[ID]error, err error) {
	seen, unread := map[string]bool{}, map[ID]error{}
	for _, id := range ids {
		if !l.has(string(id) + manifestSuffix) {
			continue
		}
		m, err := p.manifest(ctx, l, id)
		if errors.Is(err, ErrDamaged) {
			unread[id] = err
			continue
		} else if err != nil {
			return nil, nil, err
		}
		for _, f := range m.Files {
			if !seen[f.Name] {
				seen[f.Name], files = true, append(files, f)
			}
		}
	}
	return files, unread, nil
}

// mark notes whether a file is damaged, in the listing and in the place. A good copy may have replaced a bad one.
func (p Place) mark(ctx context.Context, l *listing, f File, damage error) error {
	name := f.Name + damagedSuffix
	switch {
	case damage != nil && !l.has(name):
		l.sizes[name] = 0
		return p.put(ctx, name, nil)
	case damage == nil && l.has(name):
		delete(l.sizes, name)
		return p.Bucket.Delete(ctx, name)
	}
	return nil
}
