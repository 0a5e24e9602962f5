package adminapi

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// Upgrade is how far the cluster has come from one release to the next.
type Upgrade struct {
	// ClusterVersion is what the processes send and store, and Newest the latest that the node which answers supports.
	ClusterVersion compat.Version `json:"cluster_version"`
	Newest         compat.Version `json:"newest"`
	// WaitingFor says why the upgrade cannot be finished yet. It is empty if it can be, or has been.
	WaitingFor []string `json:"waiting_for"`
}

// Finished reports whether the cluster is at the newest version.
func (u Upgrade) Finished() bool { return u.ClusterVersion >= u.Newest }

// FinishUpgrade raises the cluster to the newest version.
func (c *Client) FinishUpgrade(ctx context.Context) (Done, error) {
	done, err := call[Done](ctx, c, http.MethodPost, "upgrade/finish", nil)
	return done, unanswered(err, "the upgrade may have been finished")
}

// Versions is the part of Status that says what each process runs.
type Versions struct {
	Upgrade
	// Nodes and Control list the processes by the release that they run. One that is down may be missing.
	Nodes   map[string][]string `json:"nodes"`
	Control map[string][]string `json:"control"`
}

// Versions says what each process runs, and what the upgrade waits for.
func (c *Client) Versions(ctx context.Context) (Versions, error) {
	status, err := c.Status(ctx)
	return status.versions(), err
}

func (s Status) versions() Versions {
	v := Versions{Upgrade: s.Upgrade, Nodes: map[string][]string{}, Control: map[string][]string{}}
	for _, n := range s.Nodes {
		if n.Version != "" {
			v.Nodes[n.Version] = append(v.Nodes[n.Version], string(n.ID))
		}
	}
	for _, p := range s.Control.Processes {
		if p.Version != "" {
			v.Control[p.Version] = append(v.Control[p.Version], p.Addr)
		}
	}
	return v
}

func (v Versions) releases() []string {
	return phrase.SortedSet(slices.Concat(slices.Collect(maps.Keys(v.Nodes)), slices.Collect(maps.Keys(v.Control))))
}

// line names the release, or says which processes run which.
func (v Versions) line(limit int) string {
	releases := v.releases()
	if len(releases) == 1 {
		return releases[0]
	}
	for i, release := range releases {
		var on []string
		if nodes := v.Nodes[release]; len(nodes) > 0 {
			on = append(on, phrase.Inline(nodes, limit))
		}
		if addrs := v.Control[release]; len(addrs) > 0 {
			on = append(on, "control at "+phrase.Inline(addrs, len(addrs)))
		}
		releases[i] += " on " + strings.Join(on, ", and ")
	}
	return strings.Join(releases, "; ")
}

// Print writes what each process runs, and how the upgrade stands.
func (v Versions) Print(w io.Writer) {
	fmt.Fprintf(w, "version: %s\n", Printable(v.line(phrase.MaxListed)))
	v.print(w)
}

func (u Upgrade) print(w io.Writer) {
	switch {
	case u.Finished():
		fmt.Fprintf(w, "upgrade: finished, at cluster version %d\n", u.ClusterVersion)
	case len(u.WaitingFor) == 0:
		fmt.Fprintf(w, "upgrade: every process supports cluster version %d; `stemma upgrade finish` raises it from %d\n", u.Newest, u.ClusterVersion)
	default:
		fmt.Fprintf(w, "upgrade: the cluster stays at version %d, since\n", u.ClusterVersion)
		printIndented(w, u.WaitingFor)
	}
}
