package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// sample has the shapes of function that a variant must keep the meaning of.
const sample = `package main

import "fmt"

const limit = 3

type box[T any] struct{ v T }

func (b box[T]) get(_ int, fmt string) (T, string) { return b.v, fmt + "got" }

type unit struct{}

func (unit) say(int) { fmt.Println("unit") }

func sum[T int | uint](xs ...T) (total T) {
	defer func() { total *= 2 }()
	total, step := T(0), T(1)
next:
	for _, x := range xs {
		if x > limit {
			continue next
		}
		total += x * step
	}
	return
}

func rescue() { fmt.Println(recover()) }

func main() {
	defer rescue()
	unit{}.say(0)
	fmt.Println(box[int]{7}.get(0, "I "))
	fmt.Println(sum(1, 2, 5))
}
`

func plantedIn(from, to string) bug { return bug{edits: []edit{{"main.go", from, to}}} }

// sampleTree returns a root that has the sample under internal/.
func sampleTree(t *testing.T) string {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "internal"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(root, "internal", "main.go"), []byte(sample), 0o600))
	return root
}

func TestTheSharedBuildHasOneBugOnAtATime(t *testing.T) {
	root := sampleTree(t)
	variants := map[int][]variant{}
	for i, b := range []bug{
		plantedIn("T(0), T(1)", "T(0), T(10)"),
		plantedIn("x > limit", "false"),
		plantedIn(`"got"`, `"lost"`),
		plantedIn(`Println("unit")`, `Println("none")`),
	} {
		var err error
		variants[i], err = b.variants(root, i)
		require.NoError(t, err)
	}
	texts, err := weave(variants)
	require.NoError(t, err)
	program := filepath.Join(root, "sample")
	args := []string{"build", "-o", program}
	for path, text := range texts {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		args = append(args, path)
	}
	out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	require.NoError(t, err, string(out))

	for on, want := range map[string]string{
		"":  "unit\n7 I got\n6\n<nil>\n",
		"0": "unit\n7 I got\n60\n<nil>\n",
		"1": "unit\n7 I got\n16\n<nil>\n",
		"2": "unit\n7 I lost\n6\n<nil>\n",
		"3": "none\n7 I got\n6\n<nil>\n",
	} {
		t.Setenv(switchVariable, on)
		out, err := exec.CommandContext(t.Context(), program).CombinedOutput()
		require.NoError(t, err)
		require.Equal(t, want, string(out), "with bug %q on", on)
	}
}

func TestOtherBugsAreLeftToTheirOwnBuilds(t *testing.T) {
	root := sampleTree(t)
	for _, b := range []bug{
		plantedIn("limit = 3", "limit = 4"),
		plantedIn("struct{ v T }", "struct{ v, w T }"),
		plantedIn("say(int)", "say(uint)"),
		plantedIn("Println(recover())", "Print(recover())"),
	} {
		_, err := b.variants(root, 0)
		require.Error(t, err, b.edits[0].to)
	}
}

func TestAPatternMustMatchSomeBug(t *testing.T) {
	_, err := choose(bugs, "no bug has this name")
	require.ErrorContains(t, err, "no planted bug's name matches")
}
