package prom

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/jsonutil"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// flushBytes is how much of an answer is encoded before it is sent.
	flushBytes = 64 << 10
	// runPoints is how many points one task encodes, and runWidth how many tasks do.
	runPoints, runWidth = 2048, 8
	// pointTextBytes is about the size of a float point as text. So many bytes of labels count as one.
	pointTextBytes = 32
)

var codec = jsoniter.ConfigCompatibleWithStandardLibrary

type countingWriter struct {
	io.Writer
	bytes int
}

func (w *countingWriter) Write(p []byte) (int, error) {
	w.bytes += len(p)
	return w.Writer.Write(p)
}

// respond sends a successful answer. A partial one is marked, and says why in its warnings.
func (c *call) respond(data any) error {
	text, _ := data.(string) // no other data is large
	return c.respondWith(int64(len(text)), func(out *jsoniter.Stream) { out.WriteVal(data) })
}

// respondWith is respond for an answer that takes so many bytes of memory until it has been sent.
func (c *call) respondWith(bytes int64, writeData func(*jsoniter.Stream)) error {
	return c.respondJSON(bytes, func(out *jsoniter.Stream) { c.writeEnvelope(out, writeData) })
}

func (c *call) respondJSON(bytes int64, write func(*jsoniter.Stream)) error {
	if bytes >= largeAnswerBytes/2 { // it grows as it is printed
		if err := c.Hold(bytes + min(2*bytes, sendBytes)); err != nil {
			return err
		}
		if err := c.beginSending(); err != nil {
			return err
		}
		_ = c.Turn().Begin(c.r.Context()) // fails only if the client has gone
		defer c.Turn().End()
	}
	c.w.Header().Set("Content-Type", "application/json")
	body := &countingWriter{Writer: c.w}
	out := codec.BorrowStream(body)
	defer codec.ReturnStream(out)
	write(out)
	if body.bytes == 0 { // without chunks, a short answer takes one system call less
		c.w.Header().Set("Content-Length", strconv.Itoa(out.Buffered()))
	}
	_ = out.Flush() // fails only if the client has gone
	return nil
}

func (c *call) writeEnvelope(out *jsoniter.Stream, writeData func(*jsoniter.Stream)) {
	out.WriteRaw(`{"status":"success",`)
	if !c.Gaps().IsEmpty() {
		out.WriteRaw(`"isPartial":true,`)
	}
	out.WriteRaw(`"data":`)
	writeData(out)
	warnings, infos := c.Notes()
	if len(warnings) > 0 {
		out.WriteRaw(`,"warnings":`)
		out.WriteVal(warnings)
	}
	if len(infos) > 0 {
		out.WriteRaw(`,"infos":`)
		out.WriteVal(infos)
	}
	out.WriteRaw("}")
}

// truncate applies a request's limit, of which zero is none.
func truncate[S ~[]E, E any](c *call, list S, limit int) S {
	if limit > 0 && len(list) > limit {
		c.Warn("results truncated due to limit")
		return list[:limit]
	}
	return list
}

func writeList[T any](out *jsoniter.Stream, list []T, writeItem func(*jsoniter.Stream, T)) {
	out.WriteRaw("[")
	for i, item := range list {
		if i > 0 {
			out.WriteRaw(",")
		}
		if writeItem(out, item); out.Buffered() >= flushBytes && out.Flush() != nil {
			return
		}
	}
	out.WriteRaw("]")
}

func (c *call) writeResult(out *jsoniter.Stream, value parser.Value) {
	out.WriteRaw(`{"resultType":"` + string(value.Type()) + `","result":`)
	switch value := value.(type) {
	case promql.Matrix:
		c.writeMatrix(out, value)
	case promql.Vector:
		writeList(out, value, writeSample)
	default:
		out.WriteVal(value)
	}
	if c.r.Form.Get("stats") != "" {
		out.WriteRaw(`,"stats":`)
		out.WriteVal(c.Stats())
	}
	out.WriteRaw("}")
}

// writeMatrix encodes several runs of series at once, since printing floats is
// most of the work of a large answer that the replicas computed.
func (c *call) writeMatrix(out *jsoniter.Stream, matrix promql.Matrix) {
	var runs []promql.Matrix
	for from, points, i := 0, 0, 0; i < len(matrix); i++ {
		// A run is held whole as text, so it must be small. A histogram's text is many times its memory.
		if len(matrix[i].Histograms) > 0 || len(matrix[i].Floats) > MaxSteps+1 {
			runs = nil
			break
		}
		if points += len(matrix[i].Floats) + int(matrix[i].Metric.ByteSize()/pointTextBytes); points >= runPoints || i == len(matrix)-1 {
			runs, from, points = append(runs, matrix[from:i+1]), i+1, 0
		}
	}
	if len(runs) <= 1 {
		writeList(out, matrix, writeSeries)
		return
	}
	separator := "["
	for batch := range slices.Chunk(runs, 2*runWidth) {
		encoded := make([]*jsoniter.Stream, len(batch))
		resume := c.Turn().Pause(c.r.Context())
		_ = sched.Each(sched.Catching(sched.Real), len(batch), runWidth, func(i int) error {
			turn := c.NewTurn()
			_ = turn.Begin(c.r.Context()) // fails only if the client has gone
			defer turn.End()
			encoded[i] = codec.BorrowStream(nil)
			writeList(encoded[i], batch[i], writeSeries)
			return nil
		})
		resume()
		for _, run := range encoded {
			out.WriteRaw(separator)
			out.SetBuffer(append(out.Buffer(), run.Buffer()[1:run.Buffered()-1]...)) // without its brackets
			codec.ReturnStream(run)
			separator = ","
		}
		if out.Flush() != nil {
			return
		}
	}
	out.WriteRaw("]")
}

func writeSeries(out *jsoniter.Stream, s promql.Series) {
	out.WriteRaw(`{"metric":`)
	writeLabels(out, s.Metric)
	if len(s.Floats) > 0 {
		out.WriteRaw(`,"values":`)
		writeList(out, s.Floats, writeFloat)
	}
	if len(s.Histograms) > 0 {
		out.WriteRaw(`,"histograms":`)
		writeList(out, s.Histograms, writeHistogram)
	}
	out.WriteRaw("}")
}

func writeSample(out *jsoniter.Stream, s promql.Sample) {
	out.WriteRaw(`{"metric":`)
	writeLabels(out, s.Metric)
	if s.H == nil {
		out.WriteRaw(`,"value":`)
		writeFloat(out, promql.FPoint{T: s.T, F: s.F})
	} else {
		out.WriteRaw(`,"histogram":`)
		writeHistogram(out, promql.HPoint{T: s.T, H: s.H})
	}
	out.WriteRaw("}")
}

func writeFloat(out *jsoniter.Stream, p promql.FPoint) {
	out.WriteRaw("[")
	jsonutil.MarshalTimestamp(p.T, out)
	out.WriteRaw(",")
	// Most values are counts, which print several times faster as integers.
	if n := int64(p.F); p.F > 0 && p.F < 1<<53 && float64(n) == p.F {
		out.SetBuffer(append(strconv.AppendInt(append(out.Buffer(), '"'), n, 10), '"'))
	} else {
		jsonutil.MarshalFloat(p.F, out)
	}
	out.WriteRaw("]")
}

func writeHistogram(out *jsoniter.Stream, p promql.HPoint) {
	out.WriteRaw("[")
	jsonutil.MarshalTimestamp(p.T, out)
	out.WriteRaw(",")
	jsonutil.MarshalHistogram(p.H, out)
	out.WriteRaw("]")
}

func writeLabels(out *jsoniter.Stream, set labels.Labels) {
	out.WriteRaw("{")
	separator := ""
	set.Range(func(l labels.Label) {
		out.WriteRaw(separator)
		out.WriteStringWithHTMLEscaped(l.Name)
		out.WriteRaw(":")
		out.WriteStringWithHTMLEscaped(l.Value)
		separator = ","
	})
	out.WriteRaw("}")
}

func badRequest(err error) error {
	if known, ok := errors.AsType[*engine.Error](err); ok && known.Status == http.StatusTooManyRequests {
		return known
	}
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &engine.Error{Status: http.StatusRequestEntityTooLarge, Kind: "bad_data", Err: fmt.Errorf("the request exceeds the limit of %d bytes", tooLong.Limit)}
	}
	return &engine.Error{Status: http.StatusBadRequest, Kind: "bad_data", Err: err}
}

func unavailable(err error) error {
	return &engine.Error{Status: http.StatusServiceUnavailable, Kind: "unavailable", Err: err}
}

func badParam(name string, err error) error {
	return badRequest(fmt.Errorf("invalid parameter %q: %w", name, err))
}

// experimental has the parser's complaints name Stemma's flag.
var experimental = strings.NewReplacer(
	"--enable-feature=promql-experimental-functions", "the nodes' --experimental-promql",
	`" is not enabled`, `" is experimental, and needs the nodes' --experimental-promql`,
)

func respondError(w http.ResponseWriter, err error) {
	failure := engine.Classify(err)
	w.Header().Set("Content-Type", "application/json")
	if failure.Kind == "unavailable" {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(failure.Status)
	_ = json.NewEncoder(w).Encode(struct { // fails only if the client has gone
		Status    string `json:"status"`
		ErrorType string `json:"errorType"`
		Error     string `json:"error"`
	}{"error", failure.Kind, experimental.Replace(failure.Error())})
}
