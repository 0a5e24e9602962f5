package test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func TestBackupRestoreAndSalvageEachTakeTheirOwnToken(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	empty, err := harness.Start(f.ctx, harness.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, TLS: true})
	f.must(err)
	t.Cleanup(func() { f.must(empty.Close()) })
	other := &fixture{Cluster: empty, t: t, ctx: f.ctx, peers: empty.Nodes}
	accesses := []creds.Access{creds.Admin, creds.Backup, creds.Restore, creds.Salvage}
	tokens := map[*fixture]map[creds.Access]string{f: {}, other: {}}
	for cluster, byAccess := range tokens {
		for _, access := range accesses {
			token, _, err := cluster.Authority().AddToken(access, "")
			f.must(err)
			byAccess[access] = token
		}
	}
	f.write(3)
	f.converge()
	time.Sleep(creds.ReloadEvery)
	// only runs a command with each token, and requires that just one may.
	only := func(allowed creds.Access, cluster *fixture, args ...string) {
		with := func(access creds.Access) *exec.Cmd {
			return cluster.operator(append(args, "--token", tokens[cluster][access], "--ca", filepath.Join(cluster.Authority().NodeDir(), creds.CAFile))...)
		}
		for _, access := range accesses {
			if access != allowed {
				refuse(t, with(access), "and the token has "+string(access)+" access")
			}
		}
		if allowed != creds.Admin {
			refuse(t, with(creds.Admin), "stemma credentials token")
		}
		succeed(t, with(allowed))
	}
	place := filepath.Join(t.TempDir(), "backups")
	only(creds.Admin, f, "holes")
	only(creds.Backup, f, "backup", "create", place)
	only(creds.Restore, other, "restore", place)
	f.must(f.victim.Kill(f.ctx))
	only(creds.Salvage, f, "salvage", f.victim.Dir)
}
