package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func shuffled[T any](items []T) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func sleep(milliseconds int) { time.Sleep(time.Duration(milliseconds) * time.Millisecond) }

func ids(nodes []*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.ID)
	}
	return names
}

func (c *Cluster) signalAll(what string, signal syscall.Signal, nodes []*Node) {
	c.note(Fault, fmt.Sprint(what, " ", ids(nodes)))
	for _, node := range nodes {
		node.signal(signal)
	}
}

func (c *Cluster) pause(nodes ...*Node)  { c.signalAll("pause", syscall.SIGSTOP, nodes) }
func (c *Cluster) resume(nodes ...*Node) { c.signalAll("resume", syscall.SIGCONT, nodes) }

func (c *Cluster) kill(nodes ...*Node) {
	for _, node := range nodes {
		if node.process != nil && node.isGone() {
			c.note(Anomaly, node.ID+" ended by itself; see its log")
		}
	}
	c.signalAll("kill", syscall.SIGKILL, nodes)
	for _, node := range nodes {
		if node.process != nil && !eventually(time.Minute, node.isGone) {
			must(fmt.Errorf("%s does not die", node.ID))
		}
		node.process = nil
	}
}

// terminate asks a node to hand over and end.
func (c *Cluster) terminate(node *Node) {
	c.signalAll("terminate", syscall.SIGTERM, []*Node{node})
	c.expect(node.ID+" did not end on SIGTERM", node.isGone)
	node.process = nil
}

// expect waits for something that the cluster has promised to do unaided.
func (c *Cluster) expect(otherwise string, holds func() bool) {
	if !eventually(time.Minute, holds) {
		c.note(Anomaly, "after a minute, "+otherwise)
		must(errors.New(otherwise))
	}
}

func (c *Cluster) restart(nodes ...*Node) {
	c.note(Fault, fmt.Sprint("start ", ids(nodes)))
	for _, node := range nodes {
		command := c.launch(node.ID+".log", node.Argv...)
		node.process, node.Pid = command.Process, command.Process.Pid
		go command.Wait()
	}
}

// mend ends every fault.
func (c *Cluster) mend() {
	c.heal()
	c.resume(c.Nodes...)
	c.restart(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.process != nil })...)
}

// endure leaves the faults as they are for a while, which is an Outage or is Bearable.
func (c *Cluster) endure(kind Kind, milliseconds int, serving ...*Node) {
	sleep(50) // signals take a moment to land
	op := &Op{Kind: kind, Call: c.now(), Names: ids(serving)}
	sleep(milliseconds - 1000)
	for _, node := range c.Nodes {
		go func() {
			probe := &Op{Kind: Healthy, Call: c.now(), Node: node.ID}
			if node.ask("GET", "/healthz", nil, nil, time.Second) == nil {
				c.finish(probe, Done)
			}
		}()
	}
	sleep(1000)
	c.finish(op, Done)
}

// order gives an operator's command to one node. Under faults it may well fail.
func (c *Cluster) order(node *Node, path string, body any) bool {
	op := &Op{Kind: Fault, Call: c.now(), Node: node.ID}
	err := node.ask("POST", "/v1/"+path, body, nil, 15*time.Second)
	op.Key, op.Applied, op.Note = path, err == nil, fmt.Sprint(path, " ", body, " ", err)
	c.finish(op, Done)
	return err == nil
}

func run(input string, argv ...string) error {
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
}

// copyDisk takes an image of a running node's data, such as a crash would leave.
func (c *Cluster) copyDisk(node *Node) {
	c.pause(node)
	defer c.resume(node)
	sleep(30)
	must(os.RemoveAll(node.Data + ".old"))
	must(run("", "cp", "-a", "--sparse=always", node.Data, node.Data+".old"))
}

func (c *Cluster) wipe(node *Node) {
	c.note(Fault, "wipe "+node.ID)
	must(os.RemoveAll(node.Data))
}

func (c *Cluster) rollBack(node *Node) {
	c.note(Fault, "roll back "+node.ID)
	must(os.RemoveAll(node.Data))
	must(os.Rename(node.Data+".old", node.Data))
}

// flipBits damages about half of a dead node's files, near their starts, where there is data.
func (c *Cluster) flipBits(node *Node) {
	must(filepath.WalkDir(node.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || rand.IntN(2) == 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		head := make([]byte, 1<<20)
		if length, _ := file.Read(head); length > 0 {
			at := rand.IntN(length)
			c.note(Fault, fmt.Sprint("flip a bit at ", at, " of ", path))
			_, err = file.WriteAt([]byte{head[at] ^ 0x10}, int64(at))
		}
		return err
	}))
}

func (c *Cluster) firewall() string { return fmt.Sprint("stratum_audit_", c.port) }

// drop loses matching packets from each of `from` to each of `to`. Clients still reach everyone.
func (c *Cluster) drop(from, to []*Node, match string) { c.filter(from, to, match+" drop") }

// reset breaks the connections that carry anything, so that their senders know at once.
func (c *Cluster) reset(from, to []*Node) {
	c.filter(from, to, "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset")
}

func (c *Cluster) filter(from, to []*Node, rule string) {
	c.note(Fault, fmt.Sprint("from ", ids(from), " to ", ids(to), " ", rule))
	rules := ""
	for _, one := range from {
		for _, other := range to {
			rules += fmt.Sprintf("ip saddr %s ip daddr %s %s\n", one.Host, other.Host, rule)
		}
	}
	const table = "table ip %s {\nchain cuts {\ntype filter hook input priority 0\n%s}\n}\n"
	must(run(fmt.Sprintf(table, c.firewall(), rules), "nft", "-f", "-"))
}

func (c *Cluster) cut(some, others []*Node) {
	c.drop(some, others, "")
	c.drop(others, some, "")
}

// cutCalls breaks only the connections that `from` makes to `to`, and not those made the other way.
func (c *Cluster) cutCalls(from, to []*Node) {
	c.drop(from, to, fmt.Sprintf("tcp dport %d-%d", c.port, c.port+9))
}

func (c *Cluster) heal() {
	c.note(Fault, "heal")
	c.removeFirewall()
}

// There may be no firewall to remove, so an error means nothing.
func (c *Cluster) removeFirewall() { run("", "nft", "delete", "table", "ip", c.firewall()) }
