package main

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPrintedJSONMeansTheSameAndHasNoControlCharacter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.String().Draw(t, "text") + "\u009b2J\x7f\u202e\U000e0001é\n"
		text, err := json.Marshal(sent)
		require.NoError(t, err)
		printed := escapeUnprintable(string(text))
		require.False(t, strings.ContainsFunc(printed, func(r rune) bool { return !unicode.IsPrint(r) }), "%q", printed)
		var read string
		require.NoError(t, json.Unmarshal([]byte(printed), &read))
		require.Equal(t, sent, read)
	})
}
