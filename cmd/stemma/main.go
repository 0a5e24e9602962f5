// Command stemma runs and operates a replicated metrics store.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the command line. Each command has a file of its own.
type commands struct {
	Node nodeCmd `cmd:"" group:"Run" help:"Run one storage node."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command := kong.Parse(&commands{},
		kong.Name("stemma"),
		kong.Description("A replicated metrics store that heals itself."),
		kong.DefaultEnvars("STEMMA"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
	)
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}
