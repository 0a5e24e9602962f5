package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("stemma %s (cluster versions %d and %d, %s, %s/%s)\n",
		version(), compat.Oldest, compat.Newest, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

// version returns the release's number. If the go command has stamped the commit, that follows a plus.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", compat.Release, s.Value)
			}
		}
	}
	return compat.Release
}

// build is what a node or a control process reports of itself.
func build() compat.Build { return compat.Build{Release: version(), Supports: compat.Newest} }
