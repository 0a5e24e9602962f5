package test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No container can be built here, so this makes the image's directories as its first stage does.
func TestTheImageHasATemporaryDirectory(t *testing.T) {
	recipe, err := os.ReadFile("../deploy/Dockerfile")
	require.NoError(t, err)
	require.Contains(t, string(recipe), "\nCOPY --from=build /out/root/ /\n")
	out := t.TempDir()
	succeed(t, exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(regexp.MustCompile(`mkdir .*`).FindString(string(recipe)), "/out/", out+"/")))
	info, err := os.Stat(filepath.Join(out, "root", "tmp"))
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|fs.ModeSticky|fs.ModePerm, info.Mode(), "backup, restore and salvage need it, as any user")
}
