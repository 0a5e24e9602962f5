package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitNeedsEitherNodesOrAnIdentityAndShowsOnlyTheFirstAsRequired(t *testing.T) {
	parse := func(args ...string) (usage string, err error) {
		parsed, err := newParser(new(commands)).Parse(append([]string{"init", "--cluster=c", "--control=localhost:9410"}, args...))
		if err != nil {
			return "", err
		}
		return parsed.Selected().Summary(), nil
	}
	for _, task := range []string{"--nodes=3", "--identity=1472fd082b99bfab"} {
		usage, err := parse(task)
		require.NoError(t, err)
		require.NotContains(t, usage, "--identity")
	}
	_, err := parse()
	require.ErrorContains(t, err, "--nodes")
	_, err = parse("--nodes=3", "--identity=1472fd082b99bfab")
	require.ErrorContains(t, err, "can't be used together")
}
