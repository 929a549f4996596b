package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is an entry of cluster.json.
type Node struct {
	ID, Host, Data, Table, ZooKeeper, Etcd, HTTP string
	Pid                                          int
	Argv                                         []string

	process *os.Process // nil while the auditor has it killed
	tls     *tls.Config // root's, or nil

	isShunned atomic.Bool // few clients choose it
}

type Cluster struct {
	*Recorder
	Nodes   []*Node // those that should be running between rounds
	Certs   string
	spares  []*Node // those that have not joined yet
	all     []*Node // with the spares, and those that are gone for good
	mounted []*Node // those with a file system of their own
	binary  string
	dir     string
	port    int
	up      *exec.Cmd
	load    *Load
	etcd    *exec.Cmd // for a log to be switched to

	resumesUnaided bool // its nodes have resume_after set
}

type Shard struct {
	ID, Sequencer        string
	Leaseholders, Tables []string
	Databases            []string
	LogServers           []string `json:"log_servers"`
	Segment, Trimmed     int
	Loglet, Splitting    string
	Replicas             []struct{ Node string }
	Moving               any
}

// trouble means that the audit could not be done, which is not a verdict on the system.
type trouble struct{ error }

func must(err error) {
	if err != nil {
		panic(trouble{err})
	}
}

func eventually(patience time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (c *Cluster) launch(logName string, argv ...string) *exec.Cmd {
	log, err := os.OpenFile(filepath.Join(c.dir, logName), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(os.Environ(), "STRATUM_STRICT_THREADS=1") // client work on the control thread is then a panic
	must(command.Start())
	return command
}

// start runs `stratum up` or `stratum restore`, and fails if that ends.
func (c *Cluster) start(args ...string) error {
	must(os.MkdirAll(c.dir, 0o755))
	c.up = c.launch("up.log", slices.Concat([]string{c.binary}, args,
		[]string{"--dir", c.dir, "--base-port", strconv.Itoa(c.port), "--own-addresses"})...)
	up := &Node{Pid: c.up.Process.Pid}
	if !eventually(time.Minute, func() bool {
		text, _ := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
		return json.Unmarshal(text, c) == nil || up.isGone()
	}) || up.isGone() {
		said, _ := os.ReadFile(filepath.Join(c.dir, "up.log"))
		return fmt.Errorf("the cluster in %s did not come up: %s", c.dir, said)
	}
	for _, node := range c.Nodes {
		node.process, _ = os.FindProcess(node.Pid)
		node.ZooKeeper, node.Etcd = c.frontendsOn(node.Host)
		if c.Certs != "" {
			node.tls = c.identity(c.Certs, "root")
		}
	}
	c.all = slices.Clone(c.Nodes)
	return nil
}

// command runs one of the program's commands against this cluster.
func (c *Cluster) command(args ...string) (string, error) {
	command := exec.Command(c.binary, args...)
	command.Env = append(os.Environ(), "STRATUM_CLUSTER="+filepath.Join(c.dir, "cluster.json"))
	if c.Certs != "" {
		command.Env = append(command.Env, "STRATUM_CERTS="+c.Certs)
	}
	var complaint bytes.Buffer
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("stratum %v: %w: %s", args, err, &complaint)
	}
	return string(bytes.TrimSpace(output)), err
}

func (c *Cluster) mustCommand(args ...string) string {
	output, err := c.command(args...)
	must(err)
	return output
}

func (c *Cluster) stop() {
	for _, node := range c.all {
		node.signal(syscall.SIGKILL)
	}
	c.killEtcd()
	if c.up != nil {
		c.up.Process.Signal(syscall.SIGTERM)
		c.up.Wait()
	}
	c.removeFirewall()
	for _, node := range c.mounted {
		run("", "umount", "--lazy", node.disk())
	}
}

// notePanics finds also those that a node outlived.
func (c *Cluster) notePanics() {
	for _, node := range c.all {
		text, _ := os.ReadFile(filepath.Join(c.dir, node.ID+".log"))
		if at := bytes.Index(text, []byte("panicked")); at >= 0 {
			c.note(Anomaly, fmt.Sprintf("%s %s", node.ID, text[at:min(at+300, len(text))]))
		}
	}
}

func (node *Node) signal(signal syscall.Signal) {
	if node.process != nil {
		node.process.Signal(signal)
	}
}

// isGone holds once every thread has ended, and so the files and ports are free.
func (node *Node) isGone() bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", node.Pid))
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Pid))
	return err != nil || len(threads) <= 1 && bytes.Contains(stat, []byte(") Z "))
}

// ask sends an HTTP request, and decodes the answer into `into` unless that is nil.
func (node *Node) ask(method, path string, body, into any, patience time.Duration) error {
	text, _ := json.Marshal(body)
	scheme := map[bool]string{false: "http://", true: "https://"}[node.tls != nil]
	request, _ := http.NewRequest(method, scheme+node.HTTP+path, nil)
	if body != nil {
		request, _ = http.NewRequest(method, request.URL.String(), bytes.NewReader(text))
		request.Header.Set("Content-Type", "application/json")
	}
	request.Close = true
	response, err := (&http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: node.tls.Clone()}}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s: %s", node.ID, path, bytes.TrimSpace(text))
	}
	if into == nil {
		return nil
	}
	return json.Unmarshal(text, into)
}

// shard is the home shard, which has all three databases.
func (c *Cluster) shard() Shard { return c.shards()[0] }

// shards describes them as the first node that answers sees them.
func (c *Cluster) shards() []Shard {
	for _, node := range slices.Concat(shuffled(c.Nodes), c.Nodes) {
		var status struct{ Shards []Shard }
		if node.ask("GET", "/v1/status", nil, &status, 1200*time.Millisecond) == nil && len(status.Shards) > 0 {
			return status.Shards
		}
	}
	panic(trouble{fmt.Errorf("no node answers /v1/status")})
}

func (c *Cluster) homeReplicas() []*Node {
	replicas := c.shard().Replicas
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool {
		return !slices.Contains(replicas, struct{ Node string }{node.ID})
	})
}

// cast returns the nodes with the leaseholder (or else the sequencer) first, and the rest shuffled.
func (c *Cluster) cast() []*Node {
	shard, nodes := c.shard(), shuffled(c.Nodes)
	leader := append(shard.Leaseholders, shard.Sequencer)[0]
	at := max(0, slices.IndexFunc(nodes, func(node *Node) bool { return node.ID == leader }))
	nodes[0], nodes[at] = nodes[at], nodes[0]
	return nodes
}

// settle waits until the nodes are healthy. If they never are, that is a finding.
func (c *Cluster) settle(nodes ...*Node) {
	for _, node := range nodes {
		var err error
		if !eventually(40*time.Second, func() bool {
			if node.process != nil && node.isGone() {
				c.note(Anomaly, node.ID+" ended by itself; see its log")
				c.restart(node)
				time.Sleep(time.Second)
			}
			err = node.ask("GET", "/healthz", nil, nil, 2*time.Second)
			return err == nil
		}) {
			c.note(Anomaly, fmt.Sprint("no recovery 40 s after the faults ended: ", err))
			panic(trouble{err})
		}
	}
}

// verify asks again only if the balancer was moving a shard, whose new replica has no digest yet.
// The copies of that shard must agree all the same.
func (c *Cluster) verify() {
	c.expect("shards are still moving", func() bool {
		var verdict struct {
			OK     bool
			Shards []struct {
				ID      string
				OK      bool
				Digests map[string]string
				Moving  []string
			}
		}
		before := c.shards()
		op := &Op{Kind: Verify, Call: c.now()}
		err := pick(c.Nodes).ask("POST", "/v1/verify", nil, &verdict, 30*time.Second)
		for i, shard := range verdict.Shards { // Stratum's own excuse for a missing digest is not taken on trust
			if len(shard.Moving) > 0 {
				verdict.OK, verdict.Shards[i].OK = false, false
			}
		}
		op.Applied, op.Note = verdict.OK, fmt.Sprint(verdict, err)
		views, isExcused := slices.Concat(before, c.shards()), false
		for _, shard := range verdict.Shards {
			own := *op
			own.Names = slices.Collect(maps.Values(shard.Digests))
			if !verdict.OK {
				own.Applied = shard.OK || wasMoving(shard.ID, views)
				isExcused = isExcused || own.Applied && !shard.OK
			}
			c.finish(&own, Done)
		}
		if len(verdict.Shards) == 0 || !verdict.OK && !isExcused {
			c.finish(op, Done)
		}
		return !isExcused
	})
}

func wasMoving(id string, views []Shard) bool {
	views = slices.DeleteFunc(slices.Clone(views), func(view Shard) bool { return view.ID != id })
	return slices.ContainsFunc(views, func(view Shard) bool {
		return view.Moving != nil || !slices.Equal(view.LogServers, views[0].LogServers)
	})
}
