package etcd

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestFounder(t *testing.T) {
	disk := func(serial uint64) standing { return standing{Phase: waiting, Serial: serial} }
	for name, c := range map[string]struct {
		all          []standing
		enough, want int
	}{
		"the most advanced disk":           {[]standing{disk(4), disk(9), disk(0)}, 3, 1},
		"the first among equals":           {[]standing{disk(0), disk(0), disk(0)}, 3, 0},
		"two of three cannot outvote one":  {[]standing{disk(4), disk(4), {}}, 3, -1},
		"a running member has yet to stop": {[]standing{disk(4), disk(4), {Phase: stalled}}, 3, -1},
		"four of five":                     {[]standing{{}, disk(1), disk(7), disk(7), disk(3)}, 4, 2},
		"another is founding":              {[]standing{{Phase: founding}, disk(1), disk(7), disk(7), disk(3)}, 4, -1},
	} {
		require.Equal(t, c.want, founder(c.all, c.enough), name)
	}
}

func TestAnotherClustersDiskNeitherFoundsNorJoins(t *testing.T) {
	disk := func(id quorum.ClusterID) standing { return standing{Phase: waiting, Identity: id} }
	for name, c := range map[string]struct {
		all     []standing // the first is this process
		refused bool
		founder int
	}{
		"empty disks are anybody's": {all: []standing{disk(1), disk(0), disk(0)}},
		"the odd one out":           {all: []standing{disk(2), disk(1), disk(1)}, refused: true},
		"beside the odd one":        {all: []standing{disk(1), disk(1), disk(2)}, founder: -1},
		"one against one":           {all: []standing{disk(1), disk(2), disk(0)}, founder: -1},
		"against a quorum":          {all: []standing{disk(2), {Phase: leading, Identity: 1}, {Phase: following}}, refused: true},
	} {
		err := excludeStrangers(c.all, c.all[0].Identity)
		if require.Equal(t, c.refused, err != nil, name); err == nil {
			require.Equal(t, c.founder, founder(c.all, 3), name)
		}
	}
}

func TestShouldYield(t *testing.T) {
	for name, c := range map[string]struct {
		phases     []phase
		long, want bool
	}{
		"the others wait for it":         {[]phase{stalled, waiting, waiting}, false, true},
		"an election is under way":       {[]phase{stalled, stalled, stalled}, false, false},
		"the election never ends":        {[]phase{stalled, stalled, stalled}, true, true},
		"too few disks to compare":       {[]phase{stalled, waiting, unreachable}, true, false},
		"it is about to rejoin a quorum": {[]phase{stalled, leading, following}, false, false},
		"the quorum goes on without it":  {[]phase{stalled, leading, following}, true, true},
	} {
		all := make([]standing, len(c.phases))
		for i, p := range c.phases {
			all[i].Phase = p
		}
		require.Equal(t, c.want, shouldYield(all, 0, 3, c.long), name)
	}
	for _, own := range []phase{stalled, leading} {
		require.True(t, shouldYield([]standing{{Phase: own}, {Phase: leading, Cluster: 1}}, 0, 3, false), "another cluster has taken over")
	}
}

func TestCopyThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	dir := t.TempDir()
	loop := filepath.Join(dir, currentDir)
	require.NoError(t, os.Symlink(loop, loop))
	_, err := keepBest(dir, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "cannot read control's data")
}

func TestHalfMadeCopyDoesNotHideThatTheOtherCannotBeRead(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.MkdirAll(filepath.Join(dir, currentDir, "member", "wal"), 0o700))
	_, err := keepBest(dir, log)
	require.NoError(t, err)

	loop := filepath.Join(dir, keptDir)
	require.NoError(t, os.Symlink(loop, loop))
	_, err = keepBest(dir, log)
	require.ErrorContains(t, err, "cannot read control's data")
}

func TestAProcessWhoseNameIsGoneIsLapsed(t *testing.T) {
	s := &Store{cfg: Config{Peers: []string{"a:1", "b:1", "down:1", "gone:1", "e:1"}}, spare: 1}
	s.lookupHost = func(_ context.Context, host string) ([]string, error) {
		if host == "gone" {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return []string{"127.0.0.1"}, nil
	}
	all := []standing{{Phase: leading}, {Phase: following}, {}, {}, {Phase: waiting}}
	s.markNameless(t.Context(), all)
	require.Equal(t, []string{"gone:1"}, s.lapsed(all))
}
