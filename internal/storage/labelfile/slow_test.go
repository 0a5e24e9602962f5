package labelfile_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// There are fewer values than the caller has patience for, so only a look from within a match can end the search.
func TestASearchEndsWithinASlowMatchWhenItsCallerDoes(t *testing.T) {
	const values = 300
	var all []parttest.Series
	for i := range values {
		all = append(all, series("t", "url", strings.Repeat("a", 1+i)))
	}
	file, asked := write(t, 12, partOf(t, append(all, series("t", "url", strings.Repeat("b", 20_000))), 0)), 0
	sel := labelfile.Selector{Tenant: "t", Within: everywhere, Err: func() error {
		if asked++; asked > 2*values {
			return io.ErrClosedPipe
		}
		return nil
	}}
	sel.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "url", strings.Repeat("b*c*", 2000))}
	f, err := labelfile.Open(bytes.NewReader(file), int64(len(file)), nil)
	require.NoError(t, err)
	_, err = f.Search(bytes.NewReader(file), sel, anyNumber)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
