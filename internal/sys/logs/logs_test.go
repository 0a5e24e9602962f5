package logs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderCostsLinesAndNoTime(t *testing.T) {
	reader, writer := io.Pipe()
	q := NewQueue(writer)
	const lineBytes = 1024
	const kept = queueBytes / lineBytes
	var want bytes.Buffer
	for i := range 10 * kept {
		line := fmt.Sprintf("%*d\n", lineBytes-1, i)
		if _, _ = io.WriteString(q, line); i < kept {
			want.WriteString(line)
		}
	}
	require.EqualValues(t, 9*kept, q.Dropped())
	require.ErrorIs(t, q.Sync(), errStalled)

	got := make([]byte, want.Len())
	_, err := io.ReadFull(reader, got)
	require.NoError(t, err)
	require.Equal(t, want.Bytes(), got)

	require.NoError(t, reader.Close())
	_, _ = io.WriteString(q, "to a reader that has gone\n")
	require.Eventually(t, func() bool { return q.Dropped() == 9*kept+1 }, time.Minute, time.Millisecond)
}

func TestFloodsAreCutShortAndCounted(t *testing.T) {
	// flood logs a thousand lines a second for a minute, and returns those that pass.
	flood := func(level slog.Level, value func(i int) int) []string {
		var out strings.Builder
		h, began := WithoutFloods(slog.NewTextHandler(&out, nil)).WithAttrs([]slog.Attr{slog.String("node", "n1")}), time.Now()
		for i := range 60_500 {
			r := slog.NewRecord(began.Add(time.Duration(i)*time.Millisecond), level, "trouble", 0)
			r.Add("with", value(i))
			require.NoError(t, h.Handle(t.Context(), r))
		}
		return strings.Split(strings.TrimSpace(out.String()), "\n")
	}
	same, varied := func(int) int { return 0 }, func(i int) int { return i }

	lines := flood(slog.LevelWarn, same)
	require.Len(t, lines, 16)
	require.NotContains(t, lines[9], "left_out")
	require.Regexp(t, `node=n1 with=0 left_out=(9998|9999|10000)$`, lines[15])

	lines = flood(slog.LevelWarn, varied)
	require.InDelta(t, 10_600, len(lines), 10)
	require.Contains(t, lines[9_999], "with=9999")
	require.Regexp(t, `left_out=(98|99|100)$`, lines[len(lines)-1])

	require.Len(t, flood(slog.LevelDebug, same), 60_500)
}
