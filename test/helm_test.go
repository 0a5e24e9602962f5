//go:build integration

package test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/config"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// manifest is as much of a Kubernetes object as it takes to run its pods.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args []string
	// A variable with no value has the pod's name.
	Env   []struct{ Name, Value string }
	Ports []struct {
		Number int `yaml:"containerPort"`
	}
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

type probe struct {
	Get struct{ Path, Scheme string } `yaml:"httpGet"`
}

// renderChart returns the chart's objects and its notes.
func renderChart(t *testing.T) (objects []manifest, notes string) {
	var release struct {
		Manifest string
		Info     struct{ Notes string }
	}
	require.NoError(t, json.Unmarshal([]byte(succeed(t, exec.CommandContext(t.Context(), "helm", "install", "metrics", "../deploy/helm", "--dry-run=client",
		"--namespace=ns", "--output=json", "--set=image=stemma,credentialsSecret=secret,zones={a,b,c},node.perZone=1,keeper.perZone=1,sharedMachines=true",
		"--set-json=limits.default.query_samples=20000000"))), &release))
	for decoder := yaml.NewDecoder(strings.NewReader(release.Manifest)); ; {
		var m manifest
		err := decoder.Decode(&m)
		if errors.Is(err, io.EOF) {
			return objects, release.Info.Notes
		}
		require.NoError(t, err)
		objects = append(objects, m)
	}
}

// chartsReadinessProbe returns the path that decides whether a node is in the clients' Service.
func chartsReadinessProbe(t *testing.T) string {
	objects, _ := renderChart(t)
	nodes := slices.IndexFunc(objects, func(m manifest) bool { return m.Metadata.Name == "metrics-node-a" })
	return objects[nodes].Spec.Template.Spec.Containers[0].Readiness.Get.Path
}

// The test stands in for Kubernetes: each pod gets a loopback address in place of its name, and directories in place of its volumes.
func TestTheHelmChartsCommandsFormACluster(t *testing.T) {
	ctx, dir := parallel(t), t.TempDir()
	objects, notes := renderChart(t)
	secrets, limits := filepath.Join(dir, "secrets"), t.TempDir()
	seals, err := os.MkdirTemp("/dev/shm", "stemma-helm-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(seals)) })

	type pod struct {
		container
		name, address string
	}
	var pods []pod
	places := []string{"/credentials/", secrets + "/node/", "/limits/", limits + "/"}
	for _, m := range objects {
		for name, text := range m.Data {
			require.NoError(t, os.WriteFile(filepath.Join(limits, name), []byte(text), 0o600))
		}
		for i := range m.Spec.Replicas {
			p := pod{m.Spec.Template.Spec.Containers[0], fmt.Sprint(m.Metadata.Name, "-", i), fmt.Sprintf("127.94.%d.%d", os.Getpid()%256, len(pods)+1)}
			pods, places = append(pods, p), append(places, p.name+"."+m.Spec.ServiceName+".ns.svc.cluster.local", p.address)
		}
	}
	require.Len(t, pods, 9)
	node := pods[len(pods)-1]
	succeed(t, stemma(ctx, "credentials", "init", secrets, "--host", node.address))

	in := func(p pod, args ...string) *exec.Cmd {
		local := strings.NewReplacer(append([]string{"0.0.0.0", p.address, "/data/", dir + "/" + p.name + "/", "/seal/", seals + "/" + p.name + "/"}, places...)...)
		cmd := stemma(ctx)
		for _, arg := range args {
			cmd.Args = append(cmd.Args, local.Replace(strings.ReplaceAll(arg, "$(STEMMA_ID)", p.name)))
		}
		for _, v := range p.Env {
			cmd.Env = append(cmd.Env, v.Name+"="+local.Replace(cmp.Or(v.Value, p.name)))
		}
		return cmd
	}
	for _, p := range pods {
		cmd := in(p, p.Args...)
		cmd.Stderr, cmd.Cancel = t.Output(), func() error { return cmd.Process.Kill() }
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // ctx kills it
	}
	step := regexp.MustCompile(`exec (\S+) -- /stemma (.*)`).FindStringSubmatch(notes)
	require.Equal(t, pods[0].name, step[1])
	succeed(t, in(pods[0], strings.Fields(step[2])...))

	ca := filepath.Join(secrets, "node", "ca.pem")
	client, err := config.NewClientFromConfig(config.HTTPClientConfig{TLSConfig: config.TLSConfig{CAFile: ca, ServerName: node.address}}, "kubelet")
	require.NoError(t, err)
	for _, p := range pods {
		whole := p.Readiness
		whole.Get.Path = "/-/ready" // a node's own probe leaves out S3
		for _, probe := range []probe{p.Liveness, p.Readiness, whole} {
			url := fmt.Sprintf("%s://%s:%d%s", probe.Get.Scheme, p.address, p.Ports[0].Number, probe.Get.Path)
			require.NoError(t, harness.Await(ctx, url, 100*time.Millisecond, func(context.Context) error {
				reply, err := client.Get(url)
				if err != nil {
					return err
				}
				defer reply.Body.Close()
				if reply.StatusCode != http.StatusOK {
					return errors.New(reply.Status)
				}
				return nil
			}))
		}
	}
	require.Regexp(t, "(?s)keeper; on metrics-keeper-b-0.*member; on metrics-node-b-0", succeed(t, stemma(ctx, "status", "--wait=3m", "--addr=https://"+node.address+":9400", "--ca="+ca,
		"--token-file="+filepath.Join(secrets, "admin.token"))))
}
