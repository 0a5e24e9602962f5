package blocks

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Reason is why a sound block is not imported.
type Reason string

// The reasons.
const (
	Deleted       Reason = "marked for deletion"
	Downsampled   Reason = "downsampled"
	TooOld        Reason = "older than the retention"
	OutOfRange    Reason = "outside --from and --to"
	NotTheTenants Reason = "outside the directory of --tenant"
	Earlier       Reason = "imported by an earlier run"
)

// Report is what an import has done.
type Report struct {
	DryRun bool `json:"dry_run,omitempty"`
	// Planned counts the blocks that are to be imported, and PlannedRows is about how many rows they have.
	Planned     int   `json:"blocks_planned"`
	PlannedRows int64 `json:"rows_planned"`
	// Tenants counts those blocks by tenant.
	Tenants map[string]int `json:"tenants"`
	// Imported counts the blocks whose rows are all saved, and were read back.
	Imported int `json:"blocks_imported"`
	// Saved counts a row once for each block that has it, even if the cluster had it already.
	// Rejected requests do not count, though the cluster keeps their good rows.
	Saved int64 `json:"rows_saved"`
	// Passed counts the blocks that were left out, and Trimmed those that lose only their rows from before the retention.
	Passed  map[Reason]int `json:"blocks_passed_over"`
	Trimmed int            `json:"blocks_trimmed"`
	// PassedBlocks names those that were left out.
	PassedBlocks map[Reason][]string `json:"passed_over"`
	// Joined counts the series that go on where another of the source ends, since both get the same labels.
	Joined int `json:"series_joined"`
	// Unread are the directories that are neither a block nor a tenant's.
	Unread []string `json:"directories_not_read"`
	// Logs counts the write-ahead logs beside the blocks.
	Logs     int       `json:"logs_not_read"`
	Failures []Failure `json:"failures"`
	Seconds  float64   `json:"seconds"`
	// Retrying is the latest failure since the last report of progress that may pass.
	Retrying string `json:"-"`
}

// Failure is why some blocks are not wholly imported.
type Failure struct {
	Blocks string `json:"blocks"`
	Error  string `json:"error"`
}

// expect counts a span among those to come. A sign of -1 takes that back.
func (r *Report) expect(s *span, sign int) {
	for _, b := range s.blocks {
		r.Planned += sign
		if r.Tenants[s.Tenant] += sign; r.Tenants[s.Tenant] == 0 {
			delete(r.Tenants, s.Tenant)
		}
		share := float64(s.times.Maxt+1-s.times.Mint) / float64(b.meta.MaxTime-b.meta.MinTime)
		r.PlannedRows += int64(sign) * int64(float64(b.meta.Stats.NumSamples)*share)
		if max(b.meta.MinTime, s.times.Mint-1) < s.Oldest {
			r.Trimmed += sign
		}
	}
}

func (r *Report) pass(why Reason, blocks ...*block) {
	for _, b := range blocks {
		r.Passed[why]++
		r.PassedBlocks[why] = append(r.PassedBlocks[why], b.name())
	}
}

func (r Report) rate() float64 { return float64(r.Saved) / max(r.Seconds, 1e-3) }

// Progress is a line about an import that is under way.
func (r Report) Progress() string {
	line := "finding blocks"
	if r.Passed[Earlier] > 0 {
		line = fmt.Sprintf("%d blocks of earlier runs are read back", r.Passed[Earlier])
	}
	if r.Planned > 0 {
		line = fmt.Sprintf("%d of %d blocks, %s of about %s rows", r.Imported, r.Planned, humanize.Comma(r.Saved), humanize.Comma(r.PlannedRows))
	}
	if left := r.PlannedRows - r.Saved; r.Saved > 0 && left > 0 {
		line += fmt.Sprintf(", %s a second, ETA %v", humanize.Comma(int64(r.rate())), time.Duration(float64(left)/r.rate()+1)*time.Second)
	}
	if r.Retrying != "" {
		line += "; trying again after " + r.Retrying
	}
	return line
}

// Print shows the outcome to a person.
func (r Report) Print(w io.Writer) {
	for _, f := range r.Failures {
		fmt.Fprintf(w, "FAILED %s: %s\n", f.Blocks, strings.ReplaceAll(f.Error, "\n", "\n    "))
	}
	whose := fmt.Sprintf("%d tenants", len(r.Tenants))
	if names := slices.Collect(maps.Keys(r.Tenants)); len(names) == 1 {
		whose = fmt.Sprintf("the tenant %q", names[0])
	}
	switch {
	case r.Planned == 0:
		fmt.Fprintln(w, "No block is left to import.")
	case r.DryRun:
		fmt.Fprintf(w, "Would import %d blocks, with about %s rows, for %s.\n", r.Planned, humanize.Comma(r.PlannedRows), whose)
	default:
		fmt.Fprintf(w, "Saved %s rows for %s, at %s a second.\n", humanize.Comma(r.Saved), whose, humanize.Comma(int64(r.rate())))
		fmt.Fprintf(w, "%d of %d blocks are imported: read back, the cluster has each of their rows.\n", r.Imported, r.Planned)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Passed)) {
		fmt.Fprintf(w, "Blocks passed over as %s: %d.\n", reason, r.Passed[reason])
	}
	if r.Trimmed > 0 {
		fmt.Fprintf(w, "Blocks whose first rows are older than the retention, and left out: %d.\n", r.Trimmed)
	}
	if r.Joined > 0 {
		fmt.Fprintf(w, "Series that get the labels of another, which has other times: %d. A stale marker of one that would end the next is left out.\n", r.Joined)
	}
	if len(r.Unread) > 0 {
		fmt.Fprintf(w, "Directories that are neither a block nor a tenant's, and were not read: %s.\n", strings.Join(r.Unread, ", "))
	}
	if r.Logs > 0 {
		fmt.Fprintf(w, "The newest rows are in %s/ and in no block, so they were not read. A snapshot has them.\n", logDir)
	}
}
