package adminapi

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// This file prints replies for people. Scripts should read the JSON.

// Print writes the verdict, the reasons for it and a table of nodes.
func (s Status) Print(w io.Writer) {
	if line := s.Refusing.Line(s.Shards); line != "" {
		fmt.Fprintf(w, "REFUSING: %s\n", line)
	} else if !s.Converged {
		printTopic(w, "clients", s.Outlook.Clients)
	}
	if !s.Converged {
		printTopic(w, "down", s.Outlook.Down)
		printTopic(w, "three copies", s.Outlook.ThreeCopies)
	}
	fmt.Fprintf(w, "%s: %s, %s, %s, %s, %s\n", phrase.Choose(s.Converged, "converged", "NOT CONVERGED"),
		phrase.Count(len(s.Nodes), "node"), phrase.Count(s.Shards, "shard"), phrase.Count(s.Wants, "want"), phrase.Count(s.Holes, "hole"), phrase.Count(s.Doubts, "doubt"))
	printIndented(w, s.Reasons)
	fmt.Fprintf(w, "copies: %s\n", s.copiesLine())
	if s.BytesToMove > 0 {
		fmt.Fprintf(w, "moving: about %s to hand over or release\n", phrase.Size(s.BytesToMove))
	}
	if s.Progress.BytesLeft > 0 {
		fmt.Fprintf(w, "%s: %v\n", s.Progress.activity(), s.Progress)
	}
	for _, wait := range s.Waiting {
		fmt.Fprintln(w, Printable(wait.String()))
	}
	if s.OneCopy > 0 {
		fmt.Fprintf(w, "at risk: %s with one live copy\n", phrase.Count(s.OneCopy, "range"))
	}
	if s.Losses > 0 {
		fmt.Fprintf(w, "accepted losses: %d\n", s.Losses)
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "warning: %s\n", warning)
	}
	fmt.Fprintf(w, "retention: %s\n", s.retentionLine())
	versions := s.versions()
	fmt.Fprintf(w, "version: %s\n", Printable(versions.line(phrase.MaxInline)))
	if !s.Upgrade.Finished() && s.Shards > 0 {
		s.Upgrade.print(w)
	}
	fmt.Fprintf(w, "control: %v\n\n", s.Control)

	t := newTable(w, "NODE", "ZONE", "STATE", "SHARDS", "SHELVES", "PARTS", "SIZE", "FREE", "CLAIMS", "WANTS", "FETCHED", "")
	mixed := len(versions.Nodes) > 1
	for _, n := range s.Nodes {
		if n.Up {
			t.row(n.ID, n.Zone, n.state(), n.Shards, n.Shelves, n.Parts, phrase.Size(n.Bytes), n.free(), n.Claims, n.Wants, phrase.Size(n.RepairBytesIn), n.notes(mixed))
		} else {
			t.row(n.ID, n.Zone, n.state(), n.Shards, n.Shelves, "-", "-", "-", "-", "-", "-", n.notes(mixed))
		}
	}
	t.flush()
	fmt.Fprint(w, columnLegend)
}

func printTopic(w io.Writer, topic, text string) {
	if text != "" {
		fmt.Fprintf(w, "%s: %s\n", topic, Printable(text))
	}
}

func (n NodeStatus) free() string {
	if n.DirFreeBytes == nil || n.BucketFreeBytes == nil {
		return phrase.Size(n.FreeBytes)
	}
	return fmt.Sprintf("dir %s, bucket %s", phrase.Size(*n.DirFreeBytes), phrase.Size(*n.BucketFreeBytes))
}

const columnLegend = `
SHARDS: key ranges that it takes writes for. SHELVES: key ranges whose past days it keeps. PARTS: its files of rows.
CLAIMS: recorded flushes, merges and fetches. WANTS: ranges of rows that it has yet to fetch. FETCHED: by repair, since it started.
`

func (s Status) copiesLine() string {
	switch {
	case s.ThreeCopies:
		return "every saved row has three"
	case s.BytesOnTwoCopies+s.BytesOnOneCopy == 0:
		return "some rows MAY LACK a third, or a zone"
	}
	return fmt.Sprintf("about %s has TWO, and %s has ONE", phrase.Size(s.BytesOnTwoCopies), phrase.Size(s.BytesOnOneCopy))
}

func (w Wait) String() string {
	if w.Until.IsZero() {
		return "waiting for " + w.For
	}
	return fmt.Sprintf("waiting until %s for %s", w.Until.Format(time.RFC3339), w.For)
}

func (n NodeStatus) state() string {
	switch {
	case n.Down():
		return "down"
	case n.Health != "ok" && n.Health != "":
		return n.Health
	case !n.Proven:
		return "unproven"
	case n.Holes > 0:
		return "holes"
	case n.Progress.BytesLeft > 0:
		return n.Progress.activity()
	case n.Wants > 0:
		return "behind"
	}
	return "up"
}

func (n NodeStatus) notes(withVersion bool) string {
	var notes []string
	note := func(when bool, text string) {
		if when {
			notes = append(notes, text)
		}
	}
	note(n.Role != quorum.Both, string(n.Role))
	note(n.Machine != "", "on "+n.Machine)
	note(withVersion && n.Version != "", n.Version)
	note(!n.DownSince.IsZero(), "since "+n.DownSince.Format(time.RFC3339))
	note(n.Error != "", n.Error)
	note(n.HealthReason != n.Error, n.Health+": "+n.HealthReason)
	note(n.Evicted, "evicted")
	note(n.Refilling, "not ready until its lost rows have three copies")
	note(n.DiskError != "" && !strings.Contains(n.HealthReason, n.DiskError), "disk: "+n.DiskError)
	note(n.BucketError != "", n.BucketError)
	note(n.Draining, phrase.Choose(n.Drained(), "drained", "draining"))
	note(n.Former > 0, phrase.Count(n.Former, "former shard"))
	note(n.FormerShelves > 0, fmt.Sprintf("leaving %d of the shelves", n.FormerShelves))
	note(n.Progress.BytesLeft > 0, n.Progress.String())
	note(len(n.Quarantined) > 0, "quarantined: "+phrase.Inline(n.Quarantined, 2))
	return strings.Join(notes, "; ")
}

func (p Progress) String() string {
	text := fmt.Sprintf("%s fetched, about %s left, at %s/s", phrase.Size(p.BytesDone), phrase.Size(p.BytesLeft), phrase.Size(p.BytesPerSecond))
	if p.ETASeconds > 0 {
		text += fmt.Sprintf(", ETA %v", roundedUp(p.ETASeconds))
	}
	if p.ThreeCopiesETASeconds > 0 && roundedUp(p.ThreeCopiesETASeconds) != roundedUp(p.ETASeconds) {
		text += fmt.Sprintf(", three copies in %v", roundedUp(p.ThreeCopiesETASeconds))
	}
	return text
}

func roundedUp(seconds float64) time.Duration { return (time.Duration(seconds) + 1) * time.Second }

func (p Progress) activity() string { return phrase.Choose(p.BytesShort > 0, "healing", "copying") }

func (c ControlStatus) String() string {
	if !c.Up {
		return fmt.Sprintf("DOWN (%s). Running nodes carry on, but one that starts takes no writes", c.Error)
	}
	text := c.Active + " is active"
	if len(c.Processes) > 0 {
		text += fmt.Sprintf("; %d of %d processes are up", c.countUp(), len(c.Processes))
	}
	if c.BulkBytesPerSecond > 0 {
		text += fmt.Sprintf("; bulk copying at up to %s/s", phrase.Size(c.BulkBytesPerSecond))
	}
	if c.Rebuilding {
		text += "; being rebuilt from the nodes"
	}
	if len(c.Absent) > 0 {
		text += fmt.Sprintf(", and has yet to hear %s (forget any that is gone for good)", phrase.Inline(c.Absent, phrase.MaxListed))
	}
	if c.Unsteady {
		text += "; balancing waits for the rate of writes and the set of nodes to settle"
	}
	if c.Braked {
		text += "; so many nodes are quiet that only rows on one copy are being copied"
	}
	return text
}

// Print writes a table of the parts.
func (p Parts) Print(w io.Writer) {
	var rows, bytes int64
	t := newTable(w, "PART", "DAY", "STATE", "TIMES (UTC)", "ROWS", "SERIES", "SIZE", "WRITES", "KEYS")
	for _, p := range p.Parts {
		times := "-"
		if p.Rows > 0 {
			times = p.MinTime.Format(time.TimeOnly) + "-" + p.MaxTime.Format(time.TimeOnly)
		}
		t.row(p.ID, p.Day, p.State, times, p.Rows, p.Series, phrase.Size(p.Bytes), p.Extent.IDs().Count(), shortKeys(p.Extent.Keys()...))
		rows, bytes = rows+p.Rows, bytes+p.Bytes
	}
	t.flush()
	fmt.Fprintf(w, "%s has %s: %s rows in %s\n", p.Node, phrase.Count(len(p.Parts), "part"), humanize.Comma(rows), phrase.Size(bytes))
}

// Print writes, for each replica, the claims in order and the parts that have the rows now.
func (l Lineage) Print(w io.Writer) {
	fmt.Fprintf(w, "part %v (*): %s on %v\n", l.Part, describe(l.Extent), l.Day)
	for _, f := range l.Replicas {
		fmt.Fprintf(w, "\n%s%s %s\n", f.Node, phrase.Choose(f.Keeper, " (keeper)", ""), f.summary(l))
		if len(f.Claims) > 0 {
			f.printClaims(w, l.Part)
		}
		for _, p := range f.Parts {
			if p.Covers || p.State == Lost || p.State == Quarantined {
				fmt.Fprintf(w, "  %s %v: %s\n", phrase.Choose(p.Covers, "now in", string(p.State)), p.ID, describe(p.Extent))
			}
		}
	}
}

func (f Family) summary(l Lineage) string {
	switch {
	case f.Error != "":
		return "did not answer: " + f.Error
	case f.Missing.IsEmpty():
		return "holds all of it"
	case f.Missing.Equal(l.Extent):
		return "holds none of it"
	}
	return "lacks " + describe(f.Missing)
}

func (f Family) printClaims(w io.Writer, subject lineage.PartID) {
	// The subject goes first in a list, so that it is never cut off.
	list := func(ids []lineage.PartID) string {
		var names []string
		for _, id := range ids {
			if id == subject {
				names = slices.Insert(names, 0, id.String()+"*")
			} else {
				names = append(names, id.String())
			}
		}
		return phrase.Inline(names, 2)
	}
	t := newTable(w, "  TIME (UTC)", "NODE", "CLAIM", "FROM", "TO")
	for _, c := range f.Claims {
		from := list(c.Inputs)
		if len(c.Inputs) == 0 {
			from = phrase.Count(c.Roots.IDs().Count(), "write")
		}
		var outputs []lineage.PartID
		for _, out := range c.Outputs {
			outputs = append(outputs, out.Part)
		}
		t.row("  "+TimeAt(c.At).Format(time.TimeOnly), c.Node, c.Kind, from, list(outputs))
	}
	t.flush()
}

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

// Print writes the verdict and the reasons for it.
func (s StopCheck) Print(w io.Writer) {
	fmt.Fprintf(w, "%s to stop %s\n", phrase.Choose(s.OK, "ok", "NOT OK"), phrase.Inline(s.Nodes, phrase.MaxListed))
	printIndented(w, s.Reasons)
}

// Print writes the verdict and a table of problems.
func (v Verification) Print(w io.Writer) {
	fmt.Fprintf(w, "%s: compared %s in %s\n", phrase.Choose(v.OK, "ok, every replica has every row", "FAILED"), phrase.Count(v.Rows, "row"), phrase.Count(v.Shards, "shard"))
	if v.OK {
		return
	}
	t := newTable(w, "PROBLEM", "NODE", "SHARD", "DAY", "ROWS MISSING", "DETAIL")
	for _, p := range v.Problems {
		t.row(p.Kind, p.Node, shortKeys(p.Shard), phrase.Choose(p.Day != 0, p.Day.String(), "-"), phrase.Choose(p.Rows > 0, humanize.Comma(p.Rows), "-"), p.Detail)
	}
	t.flush()
}

// Print writes the message.
func (d Done) Print(w io.Writer) { fmt.Fprintln(w, d.Message) }

// table aligns columns, and keeps its cells from controlling the terminal.
type table struct{ w *tabwriter.Writer }

func newTable(w io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t table) flush() { _ = t.w.Flush() }

// Printable quotes text that has control characters. Tenants and labels are users' bytes.
func Printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		return strconv.Quote(text)
	}
	return text
}

func printIndented(w io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintf(w, "  %s\n", Printable(line))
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
