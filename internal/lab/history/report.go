package history

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxExamples bounds the violations that a report spells out for each promise.
const maxExamples = 5

// Report is the verdict on a record.
type Report struct {
	Run Run `json:"run"`
	// Writes and Queries count first attempts. Tolerated counts those of both that no
	// fault excuses, if the record lists its faults, and Unexcused has some that failed.
	Writes    Share          `json:"writes"`
	Queries   Share          `json:"queries"`
	Tolerated Share          `json:"tolerated"`
	Unexcused []string       `json:"unexcused,omitempty"`
	Failures  map[string]int `json:"failures"`
	// SavedBy counts the writes that each protocol saved, with histograms apart.
	SavedBy        map[string]int `json:"saved_by"`
	PartialChecked int            `json:"partial_answers_checked"`

	RowsSaved   int `json:"rows_saved"`
	RowsChecked int `json:"rows_checked"`
	Sweeps      int `json:"sweeps"` // times that every row was read back
	// Commands counts the deletions and undos that succeeded.
	Commands int `json:"commands"`
	// RuleChanges counts the changes of rule groups that were confirmed, and Evaluations the recorded ones that were checked.
	RuleChanges int `json:"rule_changes"`
	Evaluations int `json:"evaluations"`
	// SlotsChecked counts the slots of all groups that no fault excuses, and SlotsMissed the others that have no row.
	SlotsChecked int `json:"slots_checked"`
	SlotsMissed  int `json:"slots_missed"`
	// Edits counts the deletions of series, their undos and the purges that succeeded. In exports, HiddenChecked
	// counts the rows that had to be absent, and ResentChecked those that had to be there only because they were sent again.
	Edits         map[string]int `json:"edits"`
	HiddenChecked int            `json:"hidden_rows_checked"`
	ResentChecked int            `json:"resent_rows_checked"`
	// LimitChanges counts the limits that were set, and LimitProbes the writes that were judged by them.
	LimitChanges int `json:"limit_changes"`
	LimitProbes  int `json:"limit_probes"`
	// Flood counts the costly queries of a run that is overloaded on purpose, and Shed all that it had refused as documented, by status code.
	Flood Share          `json:"flood"`
	Shed  map[string]int `json:"shed"`
	// Heals is absent unless the run counted them.
	Heals *Heals `json:"heals,omitempty"`

	Faults       map[string]int  `json:"faults"`
	Convergences []time.Duration `json:"convergences"`
	FirstShards  int             `json:"first_shards"`
	MostShards   int             `json:"most_shards"`
	MostStandIns int             `json:"most_stand_ins"`
	MostShelves  int             `json:"most_shelves"`
	// Moving counts the statuses that had rows changing hands, among all.
	Moving Share `json:"moving"`

	// Broken counts all violations, and Violations has the first few of each promise.
	Broken     map[Promise]int `json:"broken"`
	Violations []Violation     `json:"violations"`
}

// Violation is evidence against a promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	At      time.Time     `json:"at"`
	Took    time.Duration `json:"took"`
	Node    string        `json:"node,omitempty"`
	Detail  string        `json:"detail"`
}

// Share counts requests.
type Share struct {
	Served int `json:"served"`
	Sent   int `json:"sent"`
}

func (s *Share) count(served bool) {
	s.Sent++
	if served {
		s.Served++
	}
}

// Ratio is the share that was served, or 1 if none was sent.
func (s Share) Ratio() float64 {
	if s.Sent == 0 {
		return 1
	}
	return float64(s.Served) / float64(s.Sent)
}

func (s Share) String() string {
	return fmt.Sprintf("%.2f%% (%d of %d)", 100*s.Ratio(), s.Served, s.Sent)
}

// Err names the promises that were broken, or is nil.
func (r *Report) Err() error {
	var err error
	for _, promise := range slices.Sorted(maps.Keys(r.Broken)) {
		err = errors.Join(err, fmt.Errorf("%d violations of %q", r.Broken[promise], promise))
	}
	return err
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-16s%s\n", name, fmt.Sprintf(format, args...))
	}
	line("run", "%s, seed %d, from %s", r.Run.ID, r.Run.Seed, r.Run.Began.UTC().Format(time.RFC3339Nano))
	line("writes saved", "%v", r.Writes)
	line("saved by", "%s", tally(r.SavedBy))
	line("queries whole", "%v; %d partial answers checked", r.Queries, r.PartialChecked)
	line("not served", "%s", tally(r.Failures))
	if r.Run.Overloaded {
		line("overload", "%v of the flood served; refused with 429 %s, with 503 %s", r.Flood, often(r.Shed["429"]), often(r.Shed["503"]))
	}
	if r.Run.Faults {
		line("with no excuse", "%v served", r.Tolerated)
		for _, example := range r.Unexcused {
			line("", "%s", example)
		}
		line("faults", "%s", tally(r.Faults))
		line("deletions", "%d commands succeeded", r.Commands)
		line("rules", "%d changes confirmed, %d evaluations checked", r.RuleChanges, r.Evaluations)
		line("slots", "%s checked that no fault excuses; %d missed under faults", often(r.SlotsChecked), r.SlotsMissed)
	}
	if len(r.Edits)+r.LimitChanges > 0 {
		line("deleted series", "%s; %d hidden and %d resent rows checked", tally(r.Edits), r.HiddenChecked, r.ResentChecked)
		line("limits", "%d set, %d writes checked against them", r.LimitChanges, r.LimitProbes)
	}
	if h := r.Heals; h != nil {
		line("heals", "shipped logs %s, parked writes %s, early rebuilds %s, returns to one %s", often(h.Shipped), often(h.Parked), often(h.Rebuilds), often(h.Returns))
	}
	line("rows", "%d saved, %d checked in answers; complete read-backs: %d", r.RowsSaved, r.RowsChecked, r.Sweeps)
	line("shards", "%d, then up to %d; up to %d stand-ins", r.FirstShards, r.MostShards, r.MostStandIns)
	line("shelves", "up to %d; rows were changing hands in %v of statuses", r.MostShelves, r.Moving)
	if len(r.Convergences) > 0 {
		line("convergences", "%d, the slowest in %v", len(r.Convergences), slices.Max(r.Convergences))
	}
	for _, v := range r.Violations {
		line("VIOLATION", "%s\n  %s, for %v, %s\n  %s", v.Promise, v.At.Format(time.RFC3339Nano), v.Took, v.Node, v.Detail)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(w, "every promise held")
	}
}

// often prints a count so that a run which has exercised nothing says so.
func often(count int) string {
	if count == 0 {
		return "NONE"
	}
	return strconv.Itoa(count)
}

func tally(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
