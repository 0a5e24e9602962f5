// Command stemma runs and operates a replicated metrics store.
package main

import (
	"cmp"
	"context"
	"log"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/corvane-telemetry/stemma/internal/sys/earlyheap"
	"github.com/corvane-telemetry/stemma/internal/sys/logs"
	_ "github.com/corvane-telemetry/stemma/internal/sys/noregistry"
)

// commands is the command line. Each command has a file of its own.
type commands struct {
	Up      upCmd      `cmd:"" group:"Run" help:"Run a whole cluster on this machine."`
	Node    nodeCmd    `cmd:"" group:"Run" help:"Run one storage node."`
	Control controlCmd `cmd:"" group:"Run" help:"Run one control process."`

	Status   statusCmd   `cmd:"" group:"Look" help:"Show whether the cluster has converged, and each node."`
	Parts    partsCmd    `cmd:"" group:"Look" help:"List a node's parts."`
	Lineage  lineageCmd  `cmd:"" group:"Look" help:"Show a part's ancestors and descendants on every replica."`
	Holes    holesCmd    `cmd:"" group:"Look" help:"List rows that may be lost, or accept their loss."`
	Tenants  tenantsCmd  `cmd:"" group:"Look" help:"List tenants and their usage, delete one, or set its retention."`
	Queries  queriesCmd  `cmd:"" group:"Look" help:"List running or costly queries, or kill one."`
	Audit    auditCmd    `cmd:"" group:"Look" help:"List who changed what, when, and with what result."`
	Verify   verifyCmd   `cmd:"" group:"Look" help:"Compare the actual rows of all replicas."`
	OkToStop okToStopCmd `cmd:"" group:"Look" help:"Say whether nodes, or a zone, can stop safely."`
	Dump     dumpCmd     `cmd:"" group:"Look" help:"Print a stored file, or control's records."`

	Drain    drainCmd    `cmd:"" group:"Change" help:"Move every shard off a node."`
	Forget   forgetCmd   `cmd:"" group:"Change" help:"Declare a node that is down gone for good."`
	Rules    rulesCmd    `cmd:"" group:"Change" help:"Load, list and delete a tenant's recording and alerting rules."`
	Series   seriesCmd   `cmd:"" group:"Change" help:"List deletions of series, check that their rows are erased, or undo one."`
	Salvage  salvageCmd  `cmd:"" group:"Change" help:"Give the cluster the rows on a disk that is no longer in use."`
	Backup   backupCmd   `cmd:"" group:"Change" help:"Create, list, verify and expire backups."`
	Restore  restoreCmd  `cmd:"" group:"Change" help:"Give a cluster the rows of a backup."`
	Throttle throttleCmd `cmd:"" group:"Change" help:"Limit the cluster's rate of bulk copying."`
	Upgrade  upgradeCmd  `cmd:"" group:"Change" help:"Show how a rolling upgrade stands, or finish it."`
	Flush    flushCmd    `cmd:"" group:"Change" help:"Have a node write its unflushed rows into parts."`
	Compact  compactCmd  `cmd:"" group:"Change" help:"Have a node merge all it can, and split what is too large."`
	Scrub    scrubCmd    `cmd:"" group:"Change" help:"Have a node check every part, and adopt files put in its bucket."`

	ImportBlocks importBlocksCmd `cmd:"" group:"Change" help:"Import the blocks of Prometheus, Thanos or Mimir."`

	Credentials credentialsCmd `cmd:"" group:"Set up" help:"Create and rotate a cluster's certificates and tokens."`
	Init        initCmd        `cmd:"" group:"Set up" help:"Form a new cluster from the nodes that have started."`
	Version     versionCmd     `cmd:"" group:"Set up" help:"Print the version."`

	Demo  demoCmd  `cmd:"" group:"Try" help:"Watch a local cluster lose parts and heal."`
	Bench benchCmd `cmd:"" group:"Try" help:"Measure a cluster under load and faults, checking every answer."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	args := withAliases(os.Args[1:])
	if args[0] != "node" { // whose memory.Guard takes over
		earlyheap.End()
	}
	trimVariables()
	parser := newParser(grammarFor(args[0]))
	if args[0] == "node" || args[0] == "control" {
		outliveReaders(parser)
	}
	command, err := parser.Parse(args)
	if err == nil {
		err = cmp.Or(checkVariables(ourVariables(), command.Selected(), parser.Stderr), checkPlaces(command))
	}
	if err == nil {
		command.BindTo(ctx, (*context.Context)(nil))
		err = command.Run()
	}
	stop()
	parser.FatalIfErrorf(err)
	parser.Exit(0)
}

// outliveReaders keeps a server running when its terminal closes, or whatever reads its log stalls or goes.
func outliveReaders(parser *kong.Kong) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	log.SetOutput(logs.Stderr)
	parser.Stderr = logs.Stderr
	parser.Exit = func(code int) {
		_ = logs.Stderr.Sync() // there is nowhere to say that it failed
		os.Exit(code)
	}
}

func newParser(grammar any) *kong.Kong {
	return kong.Must(grammar,
		kong.Name("stemma"),
		kong.Description("A replicated metrics store that heals itself."),
		kong.DefaultEnvars("STEMMA"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		anyDuration,
		shownDefaults(),
	)
}

// grammarFor leaves the line of a one-word command without the others. Building them all takes
// a quarter of the time until a node can register, and half of a short command's.
func grammarFor(command string) any {
	named := func(field string) bool { return strings.ToLower(field) == command }
	if field, ok := reflect.TypeFor[commands]().FieldByNameFunc(named); ok {
		return reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
	}
	return &commands{}
}

// withAliases accepts the other usual ways of asking for help and the version.
func withAliases(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return append(args[1:], "--help")
	case args[0] == "--version":
		return []string{"version"}
	}
	return args
}
