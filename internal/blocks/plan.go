package blocks

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// span is one tenant's blocks that have the same range of time, as Mimir's shards and replicas do. They are read back together.
type span struct {
	retention
	blocks []*block
	// times are those that are imported.
	times interval
	// previews are those that bear on its stale markers.
	previews []preview
	neighbourhood
}

func (s *span) names() string {
	names := make([]string, len(s.blocks))
	for i, b := range s.blocks {
		names[i] = b.name()
	}
	return strings.Join(names, " ")
}

// plan asks the cluster how far back each tenant takes rows, and returns the spans within that, the newest first.
// Every other block gets its verdict in the report.
func (r *run) plan(ctx context.Context, found []*block) ([]*span, error) {
	byTenant := map[string][]*block{}
	for _, b := range found {
		if b.passed == "" && b.err == nil {
			byTenant[b.tenant] = append(byTenant[b.tenant], b)
		}
	}
	names := slices.Sorted(maps.Keys(byTenant))
	ofTenants := make([][]*span, len(names))
	err := inParallel(ctx, listingsAtOnce, len(names), func(asking context.Context, i int) error {
		switch kept, err := r.retention(asking, names[i]); {
		case err == nil:
			ofTenants[i] = r.spansOf(ctx, kept, byTenant[names[i]])
		case statusOf(err) == http.StatusForbidden: // it is deleted, or is not the token's
			for _, b := range byTenant[names[i]] {
				b.err = err
			}
		default:
			return err
		}
		return nil
	})
	if err == nil && !r.DryRun {
		err = r.checkDoubtful(ctx, found)
	}
	for _, b := range found {
		if b.err != nil {
			r.fail(b.name(), b.err)
		} else if b.passed != "" {
			r.note(func(report *Report) { report.pass(b.passed, b) })
		}
	}
	spans := slices.Concat(ofTenants...)
	slices.SortStableFunc(spans, func(a, b *span) int { return cmp.Compare(b.times.Maxt, a.times.Maxt) })
	return spans, err
}

func (r *run) spansOf(ctx context.Context, kept retention, blocks []*block) (spans []*span) {
	previews := r.previews(ctx, blocks)
	asked, wanted := interval{Mint: r.From, Maxt: r.To}, interval{Mint: max(r.From, kept.Oldest), Maxt: r.To}
	blocks = slices.DeleteFunc(blocks, func(b *block) bool {
		if overlap(b.times(), wanted) {
			return false
		}
		if b.passed, b.doubtful = OutOfRange, !b.surelyOutside(wanted); overlap(b.times(), asked) {
			b.passed = TooOld
		}
		return true
	})
	refuseMergedSources(blocks)
	byRange := map[interval]*span{}
	for _, b := range blocks {
		switch times := b.times(); {
		case b.err != nil:
		case byRange[times] == nil:
			byRange[times] = &span{retention: kept, blocks: []*block{b}, times: interval{Mint: max(times.Mint, wanted.Mint), Maxt: min(times.Maxt, wanted.Maxt)}}
			spans = append(spans, byRange[times])
		default:
			byRange[times].blocks = append(byRange[times].blocks, b)
		}
	}
	for _, s := range spans {
		s.previews = bearingOn(s.times, previews)
	}
	introduce(spans)
	return spans
}

// checkDoubtful reads the blocks that would be passed over on the word of their meta.json alone.
func (r *run) checkDoubtful(ctx context.Context, found []*block) error {
	return inParallel(ctx, r.Concurrency, len(found), func(ctx context.Context, i int) error {
		if b := found[i]; b.doubtful {
			b.err = b.read(ctx, r.Source, func(from *reader) error { return from.check(ctx) })
		}
		return ctx.Err()
	})
}

// withoutImported drops the spans that an earlier run has recorded, if their rows are still saved.
func (r *run) withoutImported(ctx context.Context, spans []*span, record *record) ([]*span, error) {
	err := inParallel(ctx, r.Concurrency, len(spans), func(reading context.Context, i int) error {
		saved, err := r.stillSaved(reading, spans[i], record.done[r.keyOf(spans[i])])
		if saved {
			r.passOver(ctx, spans[i])
			spans[i] = nil
		}
		return fatal(reading, err) // any other failure shows when the span is imported
	})
	return slices.DeleteFunc(spans, func(s *span) bool { return s == nil }), err
}

// stillSaved reports whether a span's recorded proof holds. Equal rows are not enough, since an export shows those of failed writes too.
// But saved rows go only with a loss, which makes the export partial, or with a rollback of the site, which begins a new tenure.
func (r *run) stillSaved(ctx context.Context, s *span, proof string) (bool, error) {
	if proof == "" || s.Tenure == "" {
		return false, nil
	}
	stored, err := r.stored(ctx, s)
	if err != nil || stored.partial {
		return false, err
	}
	now, err := r.retention(ctx, s.Tenant) // after the export, which a rollback may have preceded
	return err == nil && now.Tenure != "" && proofOf(stored.tally, now.Tenure) == proof, err
}
