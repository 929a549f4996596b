package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// Node is an entry of cluster.json.
type Node struct {
	ID, Host, Data, Table, ZooKeeper, HTTP string
	Pid                                    int
	Argv                                   []string

	process *os.Process // nil while the auditor has it killed
}

type Cluster struct {
	*Recorder
	Nodes []*Node
	dir   string
	port  int
	up    *exec.Cmd
}

type Shard struct {
	ID, Sequencer        string
	Leaseholders, Tables []string
	LogServers           []string `json:"log_servers"`
	Segment, Trimmed     int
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
	must(command.Start())
	return command
}

func (c *Cluster) start(binary string, scenario Scenario) {
	must(os.MkdirAll(c.dir, 0o755))
	c.up = c.launch("up.log", binary, "up", "--nodes", strconv.Itoa(scenario.nodes), "--dir", c.dir,
		"--shards", strconv.Itoa(scenario.shards), "--base-port", strconv.Itoa(c.port), "--own-addresses", "--tune", scenario.tune)
	if !eventually(time.Minute, func() bool {
		text, _ := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
		return json.Unmarshal(text, c) == nil
	}) {
		must(fmt.Errorf("the cluster did not come up; see %s/up.log", c.dir))
	}
	for _, node := range c.Nodes {
		node.process, _ = os.FindProcess(node.Pid)
	}
}

func (c *Cluster) stop() {
	for _, node := range c.Nodes {
		node.signal(syscall.SIGKILL)
	}
	if c.up != nil {
		c.up.Process.Signal(syscall.SIGTERM)
		c.up.Wait()
	}
	c.removeFirewall()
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
	request, _ := http.NewRequest(method, "http://"+node.HTTP+path, nil)
	if body != nil {
		request, _ = http.NewRequest(method, request.URL.String(), bytes.NewReader(text))
		request.Header.Set("Content-Type", "application/json")
	}
	request.Close = true
	response, err := (&http.Client{Timeout: patience, Transport: &http.Transport{}}).Do(request)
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

// shard describes the first shard, as the first node that answers sees it.
func (c *Cluster) shard() Shard {
	for _, node := range slices.Concat(shuffled(c.Nodes), c.Nodes) {
		var status struct{ Shards []Shard }
		if node.ask("GET", "/v1/status", nil, &status, 1200*time.Millisecond) == nil && len(status.Shards) > 0 {
			return status.Shards[0]
		}
	}
	panic(trouble{fmt.Errorf("no node answers /v1/status")})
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

func (c *Cluster) verify() {
	var verdict struct {
		OK     bool
		Shards []struct{ Digests map[string]string }
	}
	op := &Op{Kind: Verify, Call: c.now()}
	err := pick(c.Nodes).ask("POST", "/v1/verify", nil, &verdict, 30*time.Second)
	op.Applied, op.Note = verdict.OK, fmt.Sprint(verdict, err)
	for _, shard := range verdict.Shards[:min(1, len(verdict.Shards))] {
		for _, digest := range shard.Digests {
			op.Names = append(op.Names, digest)
		}
	}
	c.finish(op, Done)
}
