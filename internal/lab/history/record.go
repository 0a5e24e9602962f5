// Package history records what concurrent clients send to a cluster and get back
// while it fails, and checks that record against the promises in docs/guarantees.md.
//
// It judges from outside. Its rows, its HTTP client and its arithmetic are its
// own, so that a mistake in the store cannot be repeated here and cancel out.
package history

import (
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// Event is one line of a record. Exactly one of its pointers is set.
type Event struct {
	// Start is read before a request is sent and End after its reply, both from
	// one monotonic clock that starts with the run.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Node is the URL that was called, Code its HTTP status or 0 if no whole reply
	// came, and Error the text of a failure.
	Node  string `json:"node,omitempty"`
	Code  int    `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
	// RetryAfter says that the reply had that header, with a number of seconds.
	RetryAfter bool `json:"retry_after,omitempty"`
	// Load marks the first attempt at a request of the steady load. Shares served count only these.
	Load bool `json:"load,omitempty"`

	Run     *Run     `json:"run,omitempty"`
	Write   *Write   `json:"write,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Status  *Status  `json:"status,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Step    *Step    `json:"step,omitempty"`
	Doomed  *Doomed  `json:"doomed,omitempty"`
	Ruled   *Ruled   `json:"ruled,omitempty"`
	Edit    *Edit    `json:"edit,omitempty"`
	Limited *Limited `json:"limited,omitempty"`
	Heals   *Heals   `json:"heals,omitempty"`
	Flood   *Flood   `json:"flood,omitempty"`
}

// Run is a record's first event.
type Run struct {
	// ID is the value of the label "run" on every series, which keeps runs on one cluster apart.
	ID    string    `json:"id"`
	Seed  uint64    `json:"seed"`
	Began time.Time `json:"began"`
	// Faults says that the record lists every fault.
	Faults bool `json:"faults"`
	// Rests says that the run leaves time after faults in which rules may miss no slot.
	Rests bool `json:"rests,omitempty"`
	// Overloaded says that it asks for more than the cluster can do.
	Overloaded bool `json:"overloaded,omitempty"`
}

// Write is one request that writes.
type Write struct {
	Tenant   string   `json:"tenant"`
	Scrapes  []Scrape `json:"scrapes"`
	Protocol Protocol `json:"protocol,omitempty"`
	// Shortfall says how a reply of 2xx reported rows that it had not saved.
	Shortfall string `json:"shortfall,omitempty"`
}

// Read is a query and its answer.
type Read struct {
	Query
	Series    []Series `json:"series,omitempty"`
	Names     []string `json:"names,omitempty"` // the answer to a label call
	IsPartial bool     `json:"is_partial,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
	// Malformed says why a whole reply could not be understood.
	Malformed string `json:"malformed,omitempty"`
}

// Series is one series of an answer, or one line of an export.
type Series struct {
	Labels map[string]string `json:"metric"`
	Times  []int64           `json:"timestamps,omitempty"`
	Values []float64         `json:"values,omitempty"`
	// Histograms says that each value is the sum of a histogram.
	Histograms bool `json:"of_histograms,omitempty"`
}

// Status is what a node said of the cluster.
type Status struct {
	Converged bool     `json:"converged"`
	Reasons   []string `json:"reasons,omitempty"`
	Holes     int      `json:"holes"`
	Doubts    int      `json:"doubts"`
	Shards    int      `json:"shards"`
	Moves     int      `json:"moves"`
	StandIns  int      `json:"stand_ins"`
	Nodes     []Seats  `json:"nodes,omitempty"`

	ThreeCopies bool  `json:"three_copies"`
	Shelves     int   `json:"shelves"`
	BytesToMove int64 `json:"bytes_to_move"`
}

// Seats is the number of shards of which a node is a member.
type Seats struct {
	URL    string `json:"url"`
	Shards int    `json:"shards"`
}

// Fault is a span of time that the run spent hurting the cluster.
type Fault struct {
	Name string `json:"name"`
	// Down lists the nodes that were dead or frozen from Start to End.
	Down []string `json:"down,omitempty"`
	// Episode marks the span from a group's first fault until the cluster has converged
	// again. All other faults lie within one. If the cluster promises to serve through
	// the episode it is Tolerated, and Victims are the nodes that clients must avoid.
	Episode   bool     `json:"episode,omitempty"`
	Tolerated bool     `json:"tolerated,omitempty"`
	Victims   []string `json:"victims,omitempty"`
}

// Step is something that must succeed, such as converging. It failed if its event has an Error.
type Step struct {
	Name    string  `json:"name"`
	Promise Promise `json:"promise"`
}

// recorder appends events to a file of JSON lines, compressed with zstd. It is safe for concurrent use.
type recorder struct {
	Run

	mu     sync.Mutex
	file   *os.File
	packer *zstd.Encoder
	err    error
}

func newRecorder(path string, run Run) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &recorder{Run: run, file: file, packer: packer}
	r.add(Event{Run: &run})
	return r, nil
}

func (r *recorder) now() time.Duration { return time.Since(r.Began) }

// add records an event that ends now.
func (r *recorder) add(e Event) {
	e.End = r.now()
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.packer.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// step runs and records something that must succeed.
func (r *recorder) step(name string, promise Promise, do func() error) error {
	e := Event{Start: r.now(), Step: &Step{Name: name, Promise: promise}}
	err := do()
	if err != nil {
		e.Error = err.Error()
	}
	r.add(e)
	return err
}

func (r *recorder) close() error { return errors.Join(r.err, r.packer.Close(), r.file.Close()) }

// Events reads the record at path, anew each time that it is ranged over.
func Events(path string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Event{}, err)
			return
		}
		defer file.Close()
		unpacker, err := zstd.NewReader(file)
		if err != nil {
			yield(Event{}, err)
			return
		}
		defer unpacker.Close()
		for lines := json.NewDecoder(unpacker); ; {
			var e Event
			err := lines.Decode(&e)
			if errors.Is(err, io.EOF) || !yield(e, err) || err != nil {
				return
			}
		}
	}
}
