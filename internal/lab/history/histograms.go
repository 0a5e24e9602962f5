package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
)

// An answer's histogram is recorded as one number, once it has been found to have the shape of those that are sent.

// exportedHistogram is one of the histograms in a line of an export.
type exportedHistogram struct {
	Schema         int
	Sum            float64
	Spans          []struct{ Offset, Length int } `json:"positive_spans"`
	Integer, Float struct {
		Count    float64
		Positive []float64
	}
}

func (h exportedHistogram) value() (float64, error) {
	counts := h.Integer
	if counts.Positive == nil {
		counts = h.Float
	}
	oneBucket := h.Schema == 0 && len(h.Spans) == 1 && h.Spans[0].Offset == 1 && len(counts.Positive) == 1
	if !oneBucket || counts.Count != h.Sum || counts.Positive[0] != h.Sum {
		return 0, fmt.Errorf("no histogram like %+v was sent", h)
	}
	return h.Sum, nil
}

// takeHistograms puts the histograms of a line of an export, by index, in place of its values.
func (s *Series) takeHistograms(histograms map[string]exportedHistogram) (err error) {
	if s.Histograms = len(histograms) > 0; !s.Histograms {
		return nil
	}
	for i := range s.Values {
		if s.Values[i], err = histograms[strconv.Itoa(i)].value(); err != nil {
			return err
		}
	}
	return nil
}

// resultPoint is a time with a float or a histogram, in a vector or a matrix.
type resultPoint [2]json.RawMessage

func (p resultPoint) value(isHistogram bool) (float64, error) {
	if !isHistogram {
		var text json.Number
		if err := json.Unmarshal(p[1], &text); err != nil {
			return 0, err
		}
		return text.Float64()
	}
	var h struct {
		Count, Sum json.Number
		Buckets    [][4]json.Number // which ends are open, the two ends, and the count
	}
	if err := json.Unmarshal(p[1], &h); err != nil {
		return 0, err
	}
	if len(h.Buckets) != 1 || h.Buckets[0] != [4]json.Number{"0", "1", "2", h.Sum} || h.Count != h.Sum {
		return 0, errors.New("no histogram like this was sent: " + string(p[1]))
	}
	return h.Sum.Float64()
}
