package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestCommandsTakeInputAsPeopleTypeIt(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	port := f.victim.URL[strings.LastIndexByte(f.victim.URL, ':')+1:]
	for line, reply := range map[string]string{
		"":                                "Usage: stemma <command>",
		"help node":                       "--max-part-bytes=256MiB",
		"--version":                       "cluster versions",
		"status --wait 1d --addr " + port: "converged: 3 nodes",
	} {
		require.Contains(t, succeed(t, stemma(f.ctx, strings.Fields(line)...)), reply)
	}
	refuse(t, f.operator("ok-to-stop", "n1,n0"), "n0 and n1 hold two of the same three copies (24 shards)")
	refuse(t, f.operator("status", "--wait=10"), "such as 250ms")
	refuse(t, stemma(f.ctx, "dump", f.Control[0].Dir), "stop a control process first")
}
