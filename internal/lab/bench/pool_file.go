package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// poolFile has the times of several runs. Two builds can then take turns in short runs, and each still have enough requests for a p99.
type poolFile struct {
	Benchmark string
	Heals     []time.Duration
	// Calm and Healing have the requests' times, by kind.
	Calm, Healing map[string][]time.Duration
}

// addAllRuns adds this run to a file, which need not exist yet, and records the figures of all the runs in it.
func (r *Report) addAllRuns(path string, t traffic, calm window, heals []window) error {
	all := poolFile{Benchmark: r.Name, Calm: map[string][]time.Duration{}, Healing: map[string][]time.Duration{}}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if all.Benchmark != r.Name {
		return fmt.Errorf("it has the runs of %q", all.Benchmark)
	}
	for _, w := range heals {
		all.Heals = append(all.Heals, w.to.Sub(w.from))
	}
	r.add("all_runs_heals", float64(len(all.Heals)))
	r.add("all_runs_heal_seconds", loadgen.Quantile(all.Heals, 0.5)/1000)
	for kind, rs := range t.writesAndQueries() {
		p99 := func(phase string, times map[string][]time.Duration, windows ...window) float64 {
			for _, req := range rs.during(windows...) {
				times[kind] = append(times[kind], req.Took)
			}
			ms, prefix := loadgen.Quantile(times[kind], 0.99), "all_runs_"+phase+"_"+kind
			r.add(prefix+"_count", float64(len(times[kind])))
			r.add(prefix+"_p99_ms", ms)
			return ms
		}
		r.add("all_runs_"+kind+"_p99_over_calm", p99("healing", all.Healing, heals...)/p99("calm", all.Calm, calm))
	}
	if text, err = json.Marshal(all); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o640)
}
