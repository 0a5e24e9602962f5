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
	files, err := filepath.Glob("../*_test.go")
	require.NoError(t, err)
	var stories []byte
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		stories = append(stories, text...)
	}
	for _, b := range bugs {
		require.True(t, bytes.Contains(stories, []byte("func "+b.caughtBy+"(")), "%s: there is no %s", b.name, b.caughtBy)
	}
}
