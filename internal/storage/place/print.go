package place

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// maxPrinted is how many of a backup's gaps, and of its damaged files, are shown to a person.
const maxPrinted = 10

// Print writes a backup for a person.
func (s Summary) Print(w io.Writer) {
	fmt.Fprintf(w, "Backup %s is %s. It copied %s, and has %s in all.\n", s.ID, s.State, size(s.Copied), size(s.Bytes))
	but := ""
	if len(s.Gaps)+len(s.Earlier)+len(s.Damage) > 0 {
		but = ", except as follows"
	}
	fmt.Fprintf(w, "It has every row saved before %s, for the days from %v on%s.\n", clock(s.Began), s.Horizon, but)
	if s.Supersedes != "" {
		fmt.Fprintf(w, "It begins a new history and shares no file with earlier backups, since %s. They stay for one retention.\n", s.Supersedes)
	}
	if s.Unerased > 0 {
		fmt.Fprintf(w, "Files that could not be read, and may still have purged rows: %d. Run `stemma backup verify`; the next backup tries again.\n", s.Unerased)
	}
	s.PrintFaults(w)
}

// PrintFaults writes what a backup lacks.
func (s Summary) PrintFaults(w io.Writer) {
	var gaps []string
	for _, g := range s.Gaps {
		gaps = append(gaps, g.String())
	}
	for _, g := range s.Earlier {
		gaps = append(gaps, "from an earlier backup, "+g.String())
	}
	for _, lines := range [][]string{gaps, s.Damage} {
		for _, line := range lines[:min(len(lines), maxPrinted)] {
			fmt.Fprintf(w, "%s: %s\n", s.ID, line)
		}
		if len(lines) > maxPrinted {
			fmt.Fprintf(w, "%s: and %d more, which --json lists\n", s.ID, len(lines)-maxPrinted)
		}
	}
}

func (g Gap) String() string {
	return fmt.Sprintf("rows from %s to %s may be missing on the keys %v: %s",
		clock(time.UnixMilli(g.MinTime)), clock(time.UnixMilli(g.MaxTime)), g.Keys, g.Cause)
}

// Print writes a table for a person.
func (all Backups) Print(w io.Writer) {
	if len(all.Backups) == 0 {
		fmt.Fprintln(w, "The place has no backups.")
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BACKUP\tSTATE\tSAVED BEFORE\tROWS FROM\tTO\tSIZE\tCOPIED")
	for _, s := range all.Backups {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			s.ID, s.State, clock(s.Began), clock(s.From), clock(s.To), size(s.Bytes), size(s.Copied))
	}
	_ = table.Flush() // printing for a person
	if slices.ContainsFunc(all.Backups, func(s Summary) bool { return s.Superseded }) {
		fmt.Fprintln(w, "An id's ending, such as -h1, names its history. All but the highest are superseded, and stay for one retention.")
	}
	if slices.ContainsFunc(all.Backups, func(s Summary) bool { return s.State == Intact }) {
		fmt.Fprintln(w, "An intact backup is an earlier release's. It has no damage and no gap, but may lack a tenant if the site had been put back to before its purge.")
	}
	for _, s := range all.Backups {
		s.PrintFaults(w)
	}
}

// Print writes the report for a person.
func (e Expired) Print(w io.Writer) {
	expired, freed := "Expired", "Freed"
	if e.DryRun {
		expired, freed = "Would expire", "Would free"
	}
	for _, id := range e.Backups {
		fmt.Fprintf(w, "%s %s.\n", expired, id)
	}
	fmt.Fprintf(w, "%s %s. Backups kept: %d.\n", freed, size(e.Bytes), e.Kept)
	if e.Superseded > 0 {
		fmt.Fprintf(w, "Of those, a superseded history has %d. It may have a tenant's only copy, and stays until the cluster has purged %v, or --superseded is given.\n",
			e.Superseded, e.SupersededUntil)
	}
}

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

func clock(t time.Time) string {
	switch {
	case t.IsZero():
		return "-"
	case t.Year() < 1:
		return "the beginning"
	case t.Year() > 9999:
		return "the end"
	}
	return t.UTC().Format(time.RFC3339)
}
