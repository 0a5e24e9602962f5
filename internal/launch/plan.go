// Package launch runs a whole cluster on one machine, each member a process of its own.
package launch

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// These apply to a new cluster whose Config leaves them out.
const (
	DefaultNodes = 6
	DefaultPort  = 9400
)

const (
	clusterFile = "cluster.json"
	controls    = 3
	// crowdedAbove is the number of nodes beyond which each may use only a share of the
	// cores. A thread and its caches for every core, in every node, would exhaust the machine.
	crowdedAbove = 12
	// sealRoot is memory that outlives a process, but not a boot.
	sealRoot = "/dev/shm"
)

var zones = []string{"a", "b", "c"}

// Config describes a cluster. When Dir already holds one, a zero field keeps its earlier value.
type Config struct {
	// Binary is the stemma program: by default, the one that is running.
	Binary string `json:"-"`
	Dir    string `json:"-"`
	Nodes  int    `json:"nodes"`
	// Port is the first of Ports(Nodes) ports.
	Port         int      `json:"port"`
	NodeFlags    []string `json:"node_flags,omitempty"`
	ControlFlags []string `json:"control_flags,omitempty"`
	// Credentials is a creds.Authority's directory, which is created if needed.
	Credentials string `json:"credentials,omitempty"`
	// Bucket is an s3:// URL for all nodes' parts. By default each keeps them in its own directory.
	Bucket string `json:"bucket,omitempty"`
	// DieWithParent has the processes killed if the one that starts them dies.
	DieWithParent bool `json:"-"`
}

// Ports returns how many ports a cluster of that many nodes uses: first each node's
// for HTTP, then each node's for peers, then two for each control process.
func Ports(nodes int) int { return 2*nodes + 2*controls }

// Cluster is the content of cluster.json. Its paths are absolute.
type Cluster struct {
	ID      string    `json:"id"`
	Config  Config    `json:"config"`
	Nodes   []Process `json:"nodes"`
	Control []Process `json:"control"`
	// NextPort is above every port in use.
	NextPort int `json:"next_port"`
	// Generation is that of the one control that may form this cluster. It is saved before
	// that is asked to, so a crash at any point leaves a cluster that forms exactly once.
	Generation uint64 `json:"generation,omitempty"`
}

// Load reads the cluster in dir. Its error matches fs.ErrNotExist if there is none.
func Load(dir string) (*Cluster, error) {
	path := filepath.Join(dir, clusterFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var c Cluster
	if err := json.Unmarshal(text, &c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.ID == "" || len(c.Control) == 0 || slices.ContainsFunc(c.all(), func(p Process) bool { return len(p.Command) == 0 }) {
		return nil, fmt.Errorf("%s does not describe a cluster", path)
	}
	c.Config.Dir, c.Config.Binary = filepath.Dir(c.Control[0].Dir), c.Control[0].Command[0]
	c.adopt(c.Nodes)
	c.adopt(c.Control)
	return &c, nil
}

// Plan lays out a new cluster, or the one in cfg.Dir again, and writes cluster.json. It starts nothing.
func Plan(cfg Config) (*Cluster, error) {
	old, err := Load(cfg.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		old, err = &Cluster{ID: strings.ToLower(rand.Text()[:12])}, nil
	}
	if err != nil {
		return nil, err
	}
	for _, p := range old.all() {
		if pid := p.Pid(); pid != 0 {
			return nil, fmt.Errorf("directory %s is already in use by process %d", p.Dir, pid)
		}
	}
	if cfg, err = cfg.complete(old.Config); err != nil {
		return nil, err
	}
	if cfg.Credentials != "" {
		if err := creds.Authority(cfg.Credentials).Init(nil); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	c := &Cluster{ID: old.ID, Config: cfg, NextPort: cfg.Port + Ports(cfg.Nodes), Generation: old.Generation}
	for i := range controls {
		c.Control = append(c.Control, c.process("c"+strconv.Itoa(i), cfg.Port+2*cfg.Nodes+i))
	}
	for i := range c.Control {
		p := &c.Control[i]
		p.Command = c.command("control", p, cfg.ControlFlags,
			"--listen", p.Peer, "--etcd-listen", loopback(cfg.Port+2*cfg.Nodes+controls+i))
	}
	for i := range cfg.Nodes {
		c.addNode(cfg.Port+i, cfg.Port+cfg.Nodes+i)
	}
	c.adopt(c.Nodes)
	c.adopt(c.Control)
	return c, c.Save()
}

// Grow plans n more nodes, on ports from NextPort upward, and returns them. It does not start them.
func (c *Cluster) Grow(n int) ([]Process, error) {
	for range n {
		c.addNode(c.NextPort, c.NextPort+1)
		c.NextPort += 2
	}
	added := c.Nodes[c.Config.Nodes:]
	c.Config.Nodes = len(c.Nodes)
	c.adopt(added)
	return added, c.Save()
}

// Save writes cluster.json, durably.
func (c *Cluster) Save() error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return disk.ReplaceFile(filepath.Join(c.Config.Dir, clusterFile), append(text, '\n'), 0o640)
}

// complete fills cfg's zero fields from an earlier Config and the defaults, and checks it.
func (cfg Config) complete(old Config) (_ Config, err error) {
	cfg.Nodes, cfg.Port = cmp.Or(cfg.Nodes, old.Nodes, DefaultNodes), cmp.Or(cfg.Port, old.Port, DefaultPort)
	cfg.Credentials, cfg.Bucket = cmp.Or(cfg.Credentials, old.Credentials), cmp.Or(cfg.Bucket, old.Bucket)
	if len(cfg.NodeFlags) == 0 {
		cfg.NodeFlags = old.NodeFlags
	}
	if len(cfg.ControlFlags) == 0 {
		cfg.ControlFlags = old.ControlFlags
	}
	switch {
	case cfg.Nodes < quorum.Replicas:
		return cfg, fmt.Errorf("--nodes is %d, but a cluster needs at least %d", cfg.Nodes, quorum.Replicas)
	case cfg.Nodes < old.Nodes:
		return cfg, fmt.Errorf("--nodes is %d, but the cluster in %s has %d", cfg.Nodes, cfg.Dir, old.Nodes)
	case cfg.Port < 1 || cfg.Port > math.MaxUint16 || cfg.Nodes > math.MaxUint16 || cfg.Port+Ports(cfg.Nodes)-1 > math.MaxUint16:
		return cfg, fmt.Errorf("--port is %d, but the ports of %d nodes must lie between 1 and %d", cfg.Port, cfg.Nodes, math.MaxUint16)
	case cfg.Bucket != "" && !bucket.IsS3(cfg.Bucket):
		return cfg, errors.New("--bucket must be an s3:// URL; without it each node keeps its parts in its own directory")
	}
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return cfg, err
		}
	}
	for _, path := range []*string{&cfg.Binary, &cfg.Dir, &cfg.Credentials} {
		if *path != "" || path == &cfg.Dir {
			if *path, err = filepath.Abs(*path); err != nil {
				return cfg, err
			}
		}
	}
	return cfg, nil
}

func (c *Cluster) addNode(httpPort, peerPort int) {
	i := len(c.Nodes)
	p := c.process("n"+strconv.Itoa(i), peerPort)
	p.URL, p.Zone = "http://"+loopback(httpPort), zones[i%len(zones)]
	if c.Config.Credentials != "" {
		p.URL = "https://" + loopback(httpPort)
	}
	p.Bucket, p.Seal = cmp.Or(c.Config.Bucket, filepath.Join(p.Dir, "bucket")), filepath.Join(c.sealDir(), p.ID)
	own := []string{"--zone", p.Zone, "--bucket", p.Bucket, "--seal", p.Seal, "--listen", loopback(httpPort), "--peer-listen", p.Peer}
	if c.Config.Nodes > crowdedAbove {
		own = append(own, "--cores", strconv.Itoa(max(runtime.NumCPU()*crowdedAbove/c.Config.Nodes, 2)))
	}
	p.Command = c.command("node", &p, c.Config.NodeFlags, own...)
	c.Nodes = append(c.Nodes, p)
}

func (c *Cluster) process(id string, peerPort int) Process {
	return Process{ID: id, Dir: filepath.Join(c.Config.Dir, id), Peer: loopback(peerPort), Log: filepath.Join(c.Config.Dir, "logs", id+".log")}
}

// command lets the user's flags win.
func (c *Cluster) command(kind string, p *Process, users []string, own ...string) []string {
	command := []string{c.Config.Binary, kind, "--id", p.ID, "--cluster", c.ID, "--dir", p.Dir, "--control", strings.Join(c.controlAddrs(), ",")}
	if c.Config.Credentials != "" {
		command = append(command, "--credentials", creds.Authority(c.Config.Credentials).NodeDir())
	}
	return Amend(slices.Concat(command, own), users...)
}

// Amend returns a command with some flags in the place of those of the same names, since one that takes a place cannot be repeated.
func Amend(command []string, flags ...string) (amended []string) {
	nameOf := func(word string) string {
		if name, _, _ := strings.Cut(word, "="); strings.HasPrefix(name, "--") {
			return name
		}
		return ""
	}
	for i := 0; i < len(command); i++ {
		switch name := nameOf(command[i]); {
		case name == "" || !slices.ContainsFunc(flags, func(word string) bool { return nameOf(word) == name }):
			amended = append(amended, command[i])
		case name == command[i] && i+1 < len(command) && nameOf(command[i+1]) == "":
			i++ // its value
		}
	}
	return append(amended, flags...)
}

func (c *Cluster) controlAddrs() []string {
	addrs := make([]string, len(c.Control))
	for i, p := range c.Control {
		addrs[i] = p.Peer
	}
	return addrs
}

func (c *Cluster) all() []Process  { return slices.Concat(c.Control, c.Nodes) }
func (c *Cluster) sealDir() string { return filepath.Join(sealRoot, "stemma-"+c.ID) }
func loopback(port int) string     { return "127.0.0.1:" + strconv.Itoa(port) }

// adopt readies processes to be started by this one.
func (c *Cluster) adopt(processes []Process) {
	for i := range processes {
		processes[i].child = &child{dieWithParent: c.Config.DieWithParent}
	}
}
