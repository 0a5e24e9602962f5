package known

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../../..")

func TestTheTableAndTheMarksNameTheSameBugs(t *testing.T) {
	require.ElementsMatch(t, listedBugs(t), markedBugs(t), "the first list is the table's, and the second the marks'")
}

// listedBugs returns the names in the table of known issues.
func listedBugs(t *testing.T) (names []string) {
	page, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, row := range regexp.MustCompile("(?m)^\\| (`.+?`) \\|.*").FindAllStringSubmatch(section, -1) {
		names = append(names, strings.Split(strings.ReplaceAll(row[1], "`", ""), ", ")...)
	}
	return names
}

// markedBugs returns the names in the marks of other packages' tests, whatever their build tags.
func markedBugs(t *testing.T) (names []string) {
	call := regexp.MustCompile(`\.(?:Fails|MayFail)\(t, "([^"]+)"`)
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, mark := range call.FindAllStringSubmatch(string(source), -1) {
			names = append(names, strings.Split(mark[1], ", ")...)
		}
		return err
	}))
	slices.Sort(names)
	return slices.Compact(names)
}
