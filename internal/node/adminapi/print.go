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

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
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
