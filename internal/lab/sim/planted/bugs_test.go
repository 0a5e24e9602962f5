package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range bugs {
		_, err := b.plant("../../../..")
		require.NoError(t, err, b.name)
	}
}

func TestEveryBugHasItsStory(t *testing.T) {
	stories := map[string][]byte{}
	for _, b := range bugs {
		dir, name := b.test()
		if stories[dir] == nil {
			files, err := filepath.Glob(filepath.Join("../../..", dir, "*_test.go"))
			require.NoError(t, err)
			for _, file := range files {
				text, err := os.ReadFile(file)
				require.NoError(t, err)
				stories[dir] = append(stories[dir], text...)
			}
		}
		require.True(t, bytes.Contains(stories[dir], []byte("func "+name+"(")), "%s: there is no %s", b.name, b.caughtBy)
	}
}
