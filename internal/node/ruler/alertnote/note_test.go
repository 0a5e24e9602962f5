package alertnote

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func someAlerts() []*rules.Alert {
	at := func(ms int64) time.Time { return time.UnixMilli(1_800_000_000_000 + ms).UTC() }
	text := labels.FromStrings("empty", "", "text", "cut in a rune: \xc3")
	return []*rules.Alert{
		{State: rules.StatePending, Labels: labels.FromStrings("a", "1"), Annotations: text, Value: math.Inf(1), ActiveAt: at(1)},
		{State: rules.StateFiring, Labels: labels.FromStrings("a", "2"), Annotations: text, Value: 0.1, ActiveAt: at(1), FiredAt: at(2), KeepFiringSince: at(3)},
		{State: rules.StateInactive, Labels: labels.FromStrings("a", "3"), Annotations: text, ActiveAt: at(1), FiredAt: at(2), ResolvedAt: at(4)},
	}
}

func someNote(t testing.TB, rule uint64) Note {
	packed, err := Pack(someAlerts())
	require.NoError(t, err)
	return Note{Tenant: "acme", Rule: rule, Version: 2, Slot: 3, Until: 4, Alerts: packed}
}

func TestAlertsComeBackAsTheyWerePacked(t *testing.T) {
	alerts, err := Unpack(someNote(t, 1).Alerts)
	require.NoError(t, err)
	require.Equal(t, someAlerts(), alerts)
}

func TestADamagedFileGivesOnlyIntactNotes(t *testing.T) {
	root, notes := t.TempDir(), []Note{someNote(t, 1), someNote(t, 2)}
	dir, err := disk.OpenDir(root)
	require.NoError(t, err)
	require.NoError(t, Save(dir, sched.Reusing, notes))
	loaded, err := Load(dir, sched.Reusing)
	require.NoError(t, err)
	require.Equal(t, notes, loaded)

	path := filepath.Join(root, FileName)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range file {
		file[i]++
		require.NoError(t, os.WriteFile(path, file, 0o600))
		file[i]--
		loaded, err := Load(dir, sched.Reusing)
		require.NoError(t, err)
		require.NotEmpty(t, loaded)
		require.Subset(t, notes, loaded)
	}
}

func FuzzNote(f *testing.F) {
	head, err := cbor.Marshal(someNote(f, 1))
	require.NoError(f, err)
	f.Add(head)
	f.Fuzz(func(t *testing.T, head []byte) { require.NotEmpty(t, describe(head)) })
}
