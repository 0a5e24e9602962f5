package peer

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// Vmalert is VictoriaMetrics' evaluator of rules.
type Vmalert struct{ group }

// StartVmalert runs a vmalert on a rule file, against a store and an Alertmanager.
func StartVmalert(ctx context.Context, program, dir, cpus string, rules []byte, store, alertmanager string) (*Vmalert, error) {
	if err := os.WriteFile(filepath.Join(dir, "rules.yml"), rules, 0o600); err != nil {
		return nil, err
	}
	port, release, err := harness.ReservePorts(1)
	if err != nil {
		return nil, err
	}
	v := &Vmalert{group{cpus: cpus, releasePorts: release}}
	_, err = v.start(ctx, dir, "http://"+loopback(port)+"/health", program, "-rule=rules.yml", "-httpListenAddr="+loopback(port),
		"-datasource.url="+store, "-remoteWrite.url="+store, "-notifier.url="+alertmanager, "-rule.evalDelay=0s", "-loggerLevel=ERROR",
		"-datasource.maxIdleConnections=1000", "-remoteWrite.maxQueueSize=1000000")
	if err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}
