package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

// setFlag gives a process a flag for its next start, in place of any that it has.
func setFlag(p *harness.Process, name, value string) {
	p.Command = launch.Amend(p.Command, name, value)
}

func TestNodesFollowControlToThreeNewMachines(t *testing.T) {
	port, release, err := harness.ReservePorts(6)
	require.NoError(t, err)
	t.Cleanup(release)
	f := start(t, harness.Config{}, oneTenant)
	f.write(1)

	var addrs []string
	for i := range f.Control {
		addrs = append(addrs, f.Control[i].Peer)
		setFlag(&f.Control[i], "--metrics-listen", fmt.Sprint("127.0.0.1:", port+3+i))
	}
	for i := range f.Control {
		addrs[i] = fmt.Sprint("127.0.0.1:", port+i)
		for j := range f.Control {
			f.must(f.Control[j].Kill(f.ctx))
			setFlag(&f.Control[j], "--control", strings.Join(addrs, ","))
		}
		f.must(os.RemoveAll(f.Control[i].Dir))
		setFlag(&f.Control[i], "--listen", addrs[i])

		f.must(f.Control[0].Start())
		f.awaitProbe(port+3, "healthy", http.StatusOK)
		f.awaitProbe(port+3, "ready", http.StatusServiceUnavailable)
		f.must(f.Control[1].Start())
		f.must(f.Control[2].Start())
		for j := range f.Control {
			f.awaitProbe(port+3+j, "ready", http.StatusOK)
		}
		f.awaitLogged(addrs[i])
	}

	// A start needs control, and this node's flags name none of its machines.
	f.write(1)
	f.must(f.victim.Stop(f.ctx))
	f.must(f.victim.Start())
	f.converge()
}

func (f *fixture) awaitProbe(port int, probe string, status int) {
	f.must(harness.Await(f.ctx, "control's probe", 10*time.Millisecond, func(context.Context) error {
		resp, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/-/%s", port, probe))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != status {
			return fmt.Errorf("%s: %s", probe, resp.Status)
		}
		return nil
	}))
}

// awaitLogged waits until every node's log has some text.
func (f *fixture) awaitLogged(text string) {
	for _, n := range f.Nodes {
		f.must(harness.Await(f.ctx, n.ID+" logs "+text, 50*time.Millisecond, func(context.Context) error {
			if log, err := os.ReadFile(n.Log); !strings.Contains(string(log), text) {
				return cmp.Or(err, errors.New("not yet"))
			}
			return nil
		}))
	}
}
