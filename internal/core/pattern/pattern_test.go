package pattern

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var errSpent = errors.New("spent")

func free(int) error { return nil }

func allowing(steps int) Pay {
	return func(more int) error {
		if steps -= more; steps < 0 {
			return errSpent
		}
		return nil
	}
}

func joined(parts ...string) *rapid.Generator[string] {
	return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 6), func(some []string) string { return strings.Join(some, "") })
}

func TestMatchesAndReplacementsAreThoseOfGo(t *testing.T) {
	exprs := joined("a", "b*", "(a|é)", "(?P<n>b)?", "|", "^", "$", `\b`, `\B`, "(?m)", "(?i)", ".", ".*?", " ", `\Q)`)
	texts := joined("a", "b", "A", "é", " ", "\n", ")", "\xff", "\xc3")
	rapid.Check(t, func(t *rapid.T) {
		expr := exprs.Draw(t, "expr")
		re, err := Compile(expr)
		require.NoError(t, err)
		for _, text := range rapid.SliceOfN(texts, 30, 30).Draw(t, "texts") {
			want := regexp.MustCompile(expr)
			found, _ := re.Match(text, free)
			require.Equal(t, want.MatchString(text), found)
			got, err := re.ReplaceAll(text, "<$0,$1,${n}>", 1<<20, free)
			require.NoError(t, err)
			require.Equal(t, want.ReplaceAllString(text, "<$0,$1,${n}>"), got)
		}
	})
}

func TestAGuardedMatcherAgreesWithThePlainOne(t *testing.T) {
	exprs, texts := joined("a", "b*", "(a|é)", "|", ".+", ".*", "(?i)", `\Q)`), joined("a", "b", "A", "é", "\n", ")")
	rapid.Check(t, func(t *rapid.T) {
		kind := rapid.SampledFrom([]labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp}).Draw(t, "kind")
		plain := labels.MustNewMatcher(kind, "l", exprs.Draw(t, "expr"))
		m := Guard(plain)
		if m.shape != nil {
			m.shape = func() shape { return shape{1, -1} }
		}
		for _, text := range rapid.SliceOfN(texts, 30, 30).Draw(t, "texts") {
			got, err := m.Matches(text, free)
			require.NoError(t, err)
			require.Equal(t, plain.Matches(text), got, "%q", text)
		}
	})
}

func TestLimits(t *testing.T) {
	_, err := Compile(strings.Repeat("(a?)", 8000))
	require.ErrorIs(t, err, ErrGroups)
	_, err = Compile(strings.Repeat("a{1000}", 100))
	require.ErrorIs(t, err, ErrRepeats)

	hosts := make([]string, 5000)
	for i := range hosts {
		hosts[i] = fmt.Sprintf(`%d-web\.eu-west\.example\.com`, i)
	}
	re, err := Compile(Whole("(" + strings.Join(hosts, "|") + "):(.*)"))
	require.NoError(t, err)
	const text = "4321-web.eu-west.example.com:9100"
	places, err := re.Find(text, free)
	require.NoError(t, err)
	require.Equal(t, "9100", string(re.Expand(nil, "$2", text, places)))
}

func TestAReplacementPaysForWhatItReads(t *testing.T) {
	text := strings.Repeat("a", 64<<10)
	for expr, want := range map[string]error{"b|a": nil, "a*b|a": errSpent} {
		re, err := Compile(expr)
		require.NoError(t, err)
		_, err = re.ReplaceAll(text, "x", 1<<20, allowing(1<<21))
		require.Equal(t, want, err, expr)
	}
	re, err := Compile(".*")
	require.NoError(t, err)
	_, err = re.ReplaceAll(text, strings.Repeat("$0", 100), 1<<20, free)
	require.ErrorIs(t, err, ErrTooLong)
}

// Unguarded, each of these takes from many seconds to years.
func TestASlowMatcherEnds(t *testing.T) {
	long := labels.MustNewMatcher(labels.MatchNotRegexp, "l", strings.Repeat("a*", 30_000)+"[bc]")
	_, err := Guard(long).Matches(strings.Repeat("a", 60_000), allowing(1<<20))
	require.ErrorIs(t, err, errSpent)

	nested := labels.MustNewMatcher(labels.MatchRegexp, "l", strings.Repeat(".+a(?:", 20)+"b"+strings.Repeat("|xy)", 20))
	found, err := Guard(nested).Matches(strings.Repeat("a", 100), allowing(1<<20))
	require.NoError(t, err)
	require.False(t, found)
}

func TestUnicodeClassesCountAsTerms(t *testing.T) {
	_, err := Compile(strings.Repeat(`\pL`, 1000))
	require.ErrorIs(t, err, ErrRepeats)
}

func TestGroupsAndTemplatesArePaidFor(t *testing.T) {
	text := strings.Repeat("a", 1000)
	for group, want := range map[string]error{"(?:a*)": nil, "(a*)": errSpent} {
		re, err := Compile(strings.Repeat(group, 200))
		require.NoError(t, err)
		_, err = re.Find(text, allowing(1<<20))
		require.Equal(t, want, err, group)
	}
	re, err := Compile("a")
	require.NoError(t, err)
	_, err = re.ReplaceAll(text, strings.Repeat("$9", 1000), 1<<20, allowing(1<<20)) // which writes nothing
	require.ErrorIs(t, err, errSpent)
}

func TestManyQuickMatchersArePaidFor(t *testing.T) {
	quick := labels.MustNewMatcher(labels.MatchRegexp, "l", "[ab]*")
	_, err := GuardAll(slices.Repeat([]*labels.Matcher{quick}, 1000)).Matches(func(string) string { return strings.Repeat("a", 1000) }, allowing(1<<20))
	require.ErrorIs(t, err, errSpent)
}

func TestWideRangesThatIgnoreCaseCountAsTerms(t *testing.T) {
	for _, class := range []string{`[B-\x{1e942}]`, "[B-\U0001e942]", `[]-\x{1e942}]`, `[[:digit:]\]B-\x{1e942}]`, `[\\x{1e941}-\x{1e942}]`} {
		_, err := Compile("(?si)" + strings.Repeat(class, 40))
		require.ErrorIs(t, err, ErrRepeats, class)
		require.Zero(t, RepeatedTerms(strings.Repeat(class, 40)), class)
	}
	for _, ordinary := range []string{`[a-z0-9]`, `[а-я]`, `[\x{1e900}-\x{1e942}]`, `[ab]-東京|`} {
		_, err := Compile("(?i)" + strings.Repeat(ordinary, 1000))
		require.NoError(t, err, ordinary)
	}
}
