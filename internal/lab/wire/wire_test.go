package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

func released(t *testing.T, v compat.Version) *schema {
	text, err := os.ReadFile(fmt.Sprintf("testdata/v%d.json", v))
	if v == compat.Newest && errors.Is(err, fs.ErrNotExist) {
		return nil // it may change until it is released
	}
	require.NoError(t, err)
	s := new(schema)
	require.NoError(t, json.Unmarshal(text, s))
	return s
}

// New methods, and new fields of a struct that is not an array, pass with no change to any file.
func TestReleasesCanReadWhatIsSentAndStored(t *testing.T) {
	now, err := describe("../../..")
	require.NoError(t, err)
	for v := compat.Oldest; v <= compat.Newest; v++ {
		old := released(t, v)
		if old == nil {
			continue
		}
		breaks, path := compare(old, now), fmt.Sprintf("testdata/v%d-safe.txt", v)
		safe, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
		for line := range strings.Lines(string(safe)) {
			if name, why, _ := strings.Cut(strings.TrimSpace(line), " "); name != "" && name != "#" {
				require.NotEmpty(t, why, "%s does not say why %s is safe", path, name)
				require.Contains(t, breaks, name, "%s lists it twice, or it has not changed", path)
				delete(breaks, name)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(breaks)) {
			t.Errorf("%s: %s. A cluster at version %d needs it as it was, so use the new form only from version %d on. "+
				"If both releases are safe without it, add a line to internal/lab/wire/%s: %s WHY", name, breaks[name], v, v+1, path, name)
		}
	}
}

func TestChangesThatNeedANewVersionAreFound(t *testing.T) {
	for broken, change := range map[string]func(*schema){
		"control.ShardReport":      func(s *schema) { s.Structs["control.ShardReport"].Fields["4"] = "bool" },
		"control.Heartbeat.Serial": func(s *schema) { delete(s.Structs["control.Heartbeat"].Fields, "Serial") },
		"quorum.Member.2":          func(s *schema) { s.Structs["quorum.Member"].Fields["2"] = "string" },
		"control.head.3":           func(s *schema) { delete(s.Structs["control.head"].Fields, "3") },
		"control.ClearMark":        func(s *schema) { s.Constants["control.ClearMark"] = "3" },
		"control.stage":            func(s *schema) { delete(s.Methods, "control.stage") },
		"control.beat.errors":      func(s *schema) { s.Methods["control.beat"].Errors[0] = "reworded" },
	} {
		changed := released(t, compat.Oldest)
		changed.Structs["control.Heartbeat"].Fields["Added"], changed.Methods["control.added"] = "bool", method{}
		change(changed)
		require.Equal(t, []string{broken}, slices.Collect(maps.Keys(compare(released(t, compat.Oldest), changed))))
	}
}
