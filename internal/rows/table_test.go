package rows_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/rows"
	"github.com/corvane-telemetry/stemma/internal/rows/rowstest"
)

func numbered(i int) string { return rowstest.Labels("up", "i", strconv.Itoa(i)) }

func TestTableKeepsTenantsApart(t *testing.T) {
	table := rows.NewTable(0)
	a := table.Intern("a", numbered(1))
	require.Nil(t, table.Lookup("b", []byte(numbered(1))))
	require.NotEqual(t, a.Ref, table.Intern("b", numbered(1)).Ref)
	require.Same(t, a, table.Lookup("a", []byte(numbered(1))))
}

func TestTableCopiesLabels(t *testing.T) {
	buf := []byte(numbered(1))
	found := make([]*rows.Series, 3)
	rows.NewTable(0).InternAll("a", [][]byte{buf, nil, buf}, found)
	clear(buf)
	require.Equal(t, numbered(1), found[0].Labels)
	require.Nil(t, found[1])
	require.Same(t, found[0], found[2])
}

func TestAgeDropsOnlyIdleSeries(t *testing.T) {
	table := rows.NewTable(0)
	busy, idle := table.Intern("a", numbered(1)), table.Intern("a", numbered(2))
	for range 2 {
		table.Age()
		require.Same(t, busy, table.Lookup("a", []byte(busy.Labels)))
	}
	require.Nil(t, table.Lookup("a", []byte(idle.Labels)))
	require.Greater(t, table.Intern("a", idle.Labels).Ref, idle.Ref, "a ref is never used twice")
}

func TestTableStaysBoundedUnderChurn(t *testing.T) {
	const maxBytes, total = 100_000, 20_000
	table := rows.NewTable(maxBytes)
	busy := table.Intern("a", numbered(-1))
	for i := range total {
		table.Intern("a", numbered(i))
		require.Same(t, busy, table.Intern("a", busy.Labels))
	}
	for i := range total - maxBytes/100 {
		require.Nil(t, table.Lookup("a", []byte(numbered(i))))
	}
}

func TestConcurrentInternsAgree(t *testing.T) {
	table := rows.NewTable(0)
	results := make([][]*rows.Series, 4)
	var group sync.WaitGroup
	for worker := range results {
		group.Go(func() {
			for i := range 5000 {
				results[worker] = append(results[worker], table.Intern("a", numbered(i)))
			}
		})
	}
	group.Wait()
	for _, result := range results {
		for i, s := range result {
			require.Same(t, results[0][i], s)
			require.Equal(t, numbered(i), s.Labels)
		}
	}
}
