package adminapi

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// This file prints replies for people. Scripts should read the JSON.

// Print writes each hole and doubt with what to do about it.
func (h Holes) Print(w io.Writer) {
	fmt.Fprintf(w, "%s and %s are open.\n", phrase.Count(len(h.Holes), "hole"), phrase.Count(len(h.Doubts), "doubt"))
	if len(h.Silent) > 0 {
		fmt.Fprintf(w, "No answer from %s. Rows are not called lost while a holder is silent.\n", phrase.Inline(h.Silent, phrase.MaxListed))
	}
	if len(h.Unsettled) > 0 {
		fmt.Fprintf(w, "There may be more in %s whose rows are not all found yet. Ask again.\n", phrase.Count(len(h.Unsettled), "shard"))
	}
	for _, hole := range h.Holes {
		var answers []string
		for _, a := range hole.Answers {
			answers = append(answers, fmt.Sprintf("%s %s", a.Node, a.Verdict))
		}
		fmt.Fprintf(w, "\n%s: no replica has %s. Queries that overlap them are refused.\n", hole.ID, describe(hole.Extent))
		printAdvice(w, hole.Next, "tenants", tenantsAffected(hole.Tenants), "times", between(hole.From, hole.To),
			"cause", hole.Cause, "answers", phrase.Inline(answers, phrase.MaxListed))
	}
	for _, d := range h.Doubts {
		fmt.Fprintf(w, "\n%s: saved writes may be known to no member of %s. Queries that overlap them are refused.\n", d.ID, phrase.Count(len(d.Shards), "shard"))
		times := "any up to " + d.To.Format(time.RFC3339)
		if d.Halts {
			times = "all, and writes are refused too"
		}
		printAdvice(w, d.Next, "tenants", tenantsAffected(d.Tenants), "times", times, "cause", d.Cause, "nodes", phrase.Inline(d.Nodes, phrase.MaxListed))
	}
	if len(h.Accepted) > 0 {
		fmt.Fprintln(w, "\nAccepted losses. Queries that overlap them are marked partial.")
		printLosses(w, h.Accepted)
	}
}

// printAdvice writes pairs of names and values, and then the next steps.
func printAdvice(w io.Writer, next []Step, pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		fmt.Fprintf(w, "  %-8s %s\n", pair[0], Printable(pair[1]))
	}
	for i, step := range next {
		fmt.Fprintf(w, "  %-8s %s:\n%13s%s\n", phrase.Choose(i == 0, "next", ""), step.Why, "", step.Command)
	}
}

// Print lists the losses.
func (a Accepted) Print(w io.Writer) {
	switch {
	case len(a.Losses) == 0:
		fmt.Fprintln(w, "Nothing is open, so there is nothing to accept.")
		return
	case a.DryRun:
		fmt.Fprintln(w, "Nothing has changed. Without --dry-run, these would be accepted:")
	default:
		fmt.Fprintln(w, "Accepted. Queries that overlap these are answered, and marked partial until the times expire:")
	}
	printLosses(w, a.Losses)
}

func printLosses(w io.Writer, losses []Loss) {
	t := newTable(w, "  LOSS", "SHARD", "TIMES", "WRITES", "REASON")
	for _, l := range losses {
		name := phrase.Choose(l.ID != "", l.ID, phrase.Choose(l.Writes > 0, "hole", "doubt"))
		t.row("  "+name, shortKeys(l.Shard), between(l.From, l.To), phrase.Choose(l.Writes > 0, humanize.Comma(l.Writes), "unknown"), l.Reason)
	}
	t.flush()
	if slices.ContainsFunc(losses, func(l Loss) bool { return l.Unsettled }) {
		fmt.Fprintln(w, "Changes of rule groups and limits may be among them. Load or set those again, and then end their marks with `stemma holes settle`.")
	}
}

func describe(e extent.Extent) string {
	return phrase.Count(e.IDs().Count(), "write") + " at keys " + shortKeys(e.Keys()...)
}

// shortKeys shows each range to a few digits past those that its ends share.
func shortKeys(ranges ...extent.Range) string {
	var texts []string
	for _, r := range ranges {
		first, last := r.First.String(), r.Last.String()
		shared := 0
		for shared < len(first) && first[shared] == last[shared] {
			shared++
		}
		digits := min(shared+4, len(first))
		texts = append(texts, first[:digits]+"-"+last[:digits])
	}
	return phrase.Inline(texts, 2)
}

// tenantsAffected lists the tenants of a hole or a doubt. Their names may have been lost with their rows.
func tenantsAffected(names []string) string {
	names = slices.Clone(names)
	for i, name := range names {
		if name == rows.AnnexOf(rows.ClusterTenant) {
			names[i] = "the cluster's limits, usage and audit"
		} else if rows.IsAnnex(name) {
			names[i] = "the rule groups of " + rows.OwnerOf(name)
		}
	}
	return phrase.Choose(len(names) == 0, "unknown", phrase.Inline(names, phrase.MaxListed))
}

func between(from, to time.Time) string {
	return from.Format(time.RFC3339) + " to " + phrase.Choose(to.IsZero(), "now", to.Format(time.RFC3339))
}
