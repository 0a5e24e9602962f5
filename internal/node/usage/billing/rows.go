package billing

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Books are rows of the cluster's own annex, which docs/formats/usage.md describes.

const (
	pieceBytes = 32 << 10
	// booksAtOnce is how many books one reading fetches.
	booksAtOnce = 32
)

// Rows is how books are written and read.
type Rows struct {
	Write  func(context.Context, *rows.Batch) error
	Stream func(context.Context, query.Request, func(query.Series) error) (query.Gaps, error)
}

func headMetric(day extent.Day) string { return "usage1:" + day.String() }

func textMetric(book string, version uint64) string {
	return fmt.Sprintf("usagetext1:%s:%x", book, version)
}

func encode(r *record) (string, error) {
	plain, err := rpc.Encode(r)
	return base64.RawStdEncoding.EncodeToString(part.AppendText(nil, plain)), err
}

// decode returns nil unless the text is a whole record on top of base.
func decode(text string, base *record) *record {
	packed, err := base64.RawStdEncoding.DecodeString(text)
	plain, ok := part.ExpandText(packed)
	if err != nil || !ok {
		return nil
	}
	r, err := rpc.Decode[record](plain)
	if err != nil || !r.valid(base) {
		return nil
	}
	r.Tenants = slices.Concat(base.Tenants, r.Tenants)
	r.shift(base, 1)
	return r
}

// save stores a book. The text goes first, so that a head never names one that is missing.
func (rs Rows) save(ctx context.Context, b *book) error {
	return b.save(func(version uint64, r *record) error {
		text, err := encode(r)
		if err != nil {
			return err
		}
		id, dated := fmt.Sprintf("%016x", b.id), extent.LastingRecords+int64(version%extent.LastingRecordsMillis)
		pieces, head := rows.NewBatch(0), rows.NewBatch(0)
		for i := 0; i < len(text); i += pieceBytes {
			pieces.Add(rows.ClusterSeries(labels.FromStrings(
				rows.MetricName, textMetric(id, version), "piece", fmt.Sprintf("%04d", i/pieceBytes), "text", text[i:min(i+pieceBytes, len(text))],
			)), dated, 0, "")
		}
		if err := rs.Write(ctx, pieces); err != nil {
			return err
		}
		head.Add(rows.ClusterSeries(labels.FromStrings(rows.MetricName, headMetric(b.day), "book", id)), dated, version, "")
		return rs.Write(ctx, head)
	})
}

// read hands over the latest version of each of a day's books. It says what it had to leave out.
func (rs Rows) read(ctx context.Context, day extent.Day, each func(*record)) (lacks []string, _ error) {
	latest := map[string]uint64{}
	gaps, err := rs.Stream(ctx, query.ClusterRequest(headMetric(day)), func(s query.Series) error {
		id := strings.Clone(rows.LabelValue(s.Labels, "book"))
		latest[id] = max(latest[id], slices.Max(s.Values))
		return nil
	})
	if err != nil {
		return nil, err
	}
	unread := 0
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(latest)), booksAtOnce) {
		var metrics []string
		for _, id := range ids {
			metrics = append(metrics, textMetric(id, latest[id]), textMetric(id, latest[id]/fullEvery*fullEvery))
		}
		texts, err := rs.texts(ctx, metrics)
		if err != nil {
			return nil, err
		}
		for i, id := range ids {
			base := decode(texts[metrics[2*i+1]], &record{})
			last := base
			if base != nil && latest[id]%fullEvery != 0 {
				last = decode(texts[metrics[2*i]], base)
			}
			if last == nil {
				unread++
			}
			if last = cmp.Or(last, base); last != nil {
				each(last)
			}
		}
	}
	if unread > 0 {
		lacks = append(lacks, fmt.Sprintf("%d of the day's %d records have lost rows", unread, len(latest)))
	}
	if !gaps.IsEmpty() {
		lacks = append(lacks, "an accepted loss or a partial restore may have taken some of the records; see `stemma holes`")
	}
	return lacks, nil
}

// texts returns those of some versions, by their metrics.
func (rs Rows) texts(ctx context.Context, metrics []string) (map[string]string, error) {
	pieces := map[string]map[string]string{}
	_, err := rs.Stream(ctx, query.ClusterRequest(metrics...), func(s query.Series) error {
		label := func(name string) string { return strings.Clone(rows.LabelValue(s.Labels, name)) }
		metric := label(rows.MetricName)
		if pieces[metric] == nil {
			pieces[metric] = map[string]string{}
		}
		pieces[metric][label("piece")] = label("text")
		return nil
	})
	texts := map[string]string{}
	for metric, byNumber := range pieces {
		var text strings.Builder
		for _, number := range slices.Sorted(maps.Keys(byNumber)) {
			text.WriteString(byNumber[number])
		}
		texts[metric] = text.String()
	}
	return texts, err
}
