package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("stemma %s (cluster versions %d and %d, build %s, %s, %s/%s)\n",
		compat.Release, compat.Oldest, compat.Newest, version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

// version returns the module's version, which the go command derives from the tag or commit.
func version() string {
	var stamped string
	if info, ok := debug.ReadBuildInfo(); ok {
		stamped = info.Main.Version
	}
	return cmp.Or(stamped, "(devel)")
}
