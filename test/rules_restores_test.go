package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestALoadBetweenTwoRestoresHolds(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	standby := f.another(3) // whose nodes are older than every version
	var files, places []string
	for _, expr := range []string{"wanted", "edited"} {
		file, place := ruleFile(t, "groups: [{name: g, rules: [{alert: Never, expr: "+expr+"}]}]"), filepath.Join(t.TempDir(), "backups")
		succeed(t, f.operator("rules", "load", file))
		succeed(t, f.operator("backup", "create", place))
		files, places = append(files, file), append(places, place)
	}
	succeed(t, standby.operator("restore", places[0], "--from", "9000-01-01"))
	succeed(t, standby.operator("rules", "load", files[0]))
	succeed(t, standby.operator("restore", places[1], "--from", "9000-01-01"))
	require.Contains(t, succeed(t, standby.operator("rules", "get")), "wanted")
}
