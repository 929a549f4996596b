package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// The scenarios in which an operator, or the controller, changes the cluster while it is struck.

// meanwhile starts `work`, and gives a function that waits for its end.
func meanwhile(work func()) func() {
	var working sync.WaitGroup
	working.Go(work)
	return working.Wait
}

// splitAny splits the home shard at first, and then any. Twelve shards are enough for one machine.
func (c *Cluster) splitAny(through *Node) func() {
	shards := slices.DeleteFunc(c.shards(), Shard.isInstance)
	shard := pick(shards[:min(len(shards), 4)])
	return meanwhile(func() {
		if len(shards) < 12 {
			c.order(through, "shards/"+shard.ID+"/split", nil)
		}
	})
}

// awaitFullStrength wants every shard on five running nodes, with no split or move unfinished.
func (c *Cluster) awaitFullStrength() {
	running := ids(c.Nodes)
	isWeak := func(shard Shard) bool {
		isGone := func(id string) bool { return !slices.Contains(running, id) }
		return shard.Splitting != "" || shard.Moving != nil || len(shard.Replicas) < 5 ||
			len(shard.LogServers) < 5 || slices.ContainsFunc(shard.LogServers, isGone)
	}
	c.expect("a shard is short of copies, or a split or a move is unfinished", func() bool {
		sleep(100)
		return !slices.ContainsFunc(c.shards(), isWeak)
	})
}

func splitUnderFaults(c *Cluster, number int) {
	n := c.cast()
	if number%6 == 2 {
		c.copyDisk(n[1])
	}
	if number%6 == 4 {
		c.cut(n[3:], n[:3])
	}
	defer c.splitAny(n[0])()
	sleep(rand.IntN(250))
	switch number % 6 {
	case 0:
		c.kill(n[:2]...)
		sleep(1500)
	case 1:
		c.kill(n...)
	case 2: // a disk from before the split, and an empty one
		sleep(rand.IntN(1500))
		c.kill(n[1:3]...)
		c.rollBack(n[1])
		c.wipe(n[2])
	case 3: // the parent's leaseholder wakes, cut off, to ranges that it no longer has
		c.pause(n[0])
		sleep(2500)
		c.cut(n[:1], n[1:])
		c.resume(n[0])
		sleep(1000)
	case 4: // two nodes miss the fork, and the log is trimmed past it
		sleep(3500)
	case 5: // a rival split, among seals
		defer c.splitAny(n[1])()
		during(func() { stutter(c, n[0]) }, c.seal, c.flickLayer)
	}
	c.mend()
}

func (c *Cluster) moveAny(through *Node) func() {
	path, to := "shards/"+pick(c.shards()).ID+"/move", ids(shuffled(c.Nodes)[:5])
	return meanwhile(func() { c.order(through, path, map[string]any{"nodes": to}) })
}

// Halves move away from each other, so that stale routes and cursors lead to other nodes.
func splitAndMove(c *Cluster, number int) {
	n := c.cast()
	split := c.splitAny(n[1])
	defer split()
	if number%2 == 0 {
		split()
	}
	defer c.moveAny(n[2])()
	sleep(rand.IntN(700))
	pick([]func(...*Node){c.kill, c.pause, func(one ...*Node) { c.cut(one, n) }})(n[number%3])
	sleep(2000)
	c.mend()
}

// A shard gets as few replicas as it will take, or more than log servers, and two lose their disks.
func resizeAndWipe(c *Cluster, number int) {
	resize := func(count any) bool {
		return c.order(pick(c.Nodes), "shards/s1/replicas", map[string]any{"count": count})
	}
	resize([]int{3, 8, 2}[number%3])
	split := c.splitAny(pick(c.Nodes))
	sleep(3000)
	split()
	c.settle(c.Nodes...)
	victims := shuffled(c.homeReplicas())[:2]
	c.kill(victims...)
	c.wipe(victims[0])
	c.wipe(victims[1])
	c.mend()
	c.settle(c.Nodes...)
	for _, shard := range c.shards() {
		c.expect("a shard cannot be given its replicas back", func() bool {
			return c.order(pick(c.Nodes), "shards/"+shard.ID+"/replicas", map[string]any{})
		})
	}
}

// The controller splits, repairs and balances by itself, and a backup follows it.
func mixEverything(c *Cluster, number int) {
	n := c.cast()
	c.join(n[0])
	c.settle(c.Nodes...)
	switch number % 3 {
	case 0:
		c.pause(n[0]) // for long enough to be replaced
		defer c.splitAny(n[1])()
		sleep(5000)
		c.mend()
	case 1:
		defer c.moveAny(n[1])()
		mixFaults(c, number)
	case 2:
		c.copyDisk(n[0])
		c.cut(n[:1], c.Nodes)
		sleep(4000 + rand.IntN(1500))
		c.kill(c.Nodes...)
		c.rollBack(n[0])
	}
}

// planSpares says where more nodes will be, so that clients know of them from the start.
func (c *Cluster) planSpares(count int) {
	for range count {
		number, first := len(c.all)+1, c.all[0].Host
		id, host := fmt.Sprint("n", number), fmt.Sprint(first[:strings.LastIndex(first, ".")+1], number)
		at := func(offset int) string { return fmt.Sprint(host, ":", c.port+offset) }
		node := &Node{ID: id, Host: host, Data: filepath.Join(c.dir, id), HTTP: at(0), Table: at(1)}
		node.ZooKeeper, node.Etcd = c.frontendsOn(host)
		c.spares, c.all = append(c.spares, node), append(c.all, node)
	}
}

func (c *Cluster) join(seed *Node) {
	if len(c.spares) == 0 {
		return
	}
	node := c.spares[0]
	node.Argv = []string{c.binary, "node", "join", seed.HTTP, "--id", node.ID, "--host", node.Host, "--port", fmt.Sprint(c.port), "--data", node.Data}
	c.spares, c.Nodes = c.spares[1:], append(slices.Clone(c.Nodes), node)
	c.restart(node)
}

// retire kills nodes, and leaves them dead at the end of the round.
func (c *Cluster) retire(nodes ...*Node) {
	c.kill(nodes...)
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return slices.Contains(nodes, node) })
}

// Two nodes die, and a shard splits while they are replaced. One comes back after that, with its
// old part in the shards and the MetaStore.
func loseForGood(c *Cluster, number int) {
	n := c.cast()
	c.join(n[2])
	c.settle(c.Nodes...)
	c.retire(n[:2]...)
	sleep(2500 + rand.IntN(1500))
	defer c.splitAny(n[2])()
	if number%2 == 1 {
		stutter(c, n[3])
	}
	c.awaitFullStrength()
	c.Nodes = append(c.Nodes, n[0])
	if len(c.Nodes) < 9 {
		c.Nodes = append(c.Nodes, n[1])
	}
}

// Once a drain is answered, the node's disk is destroyed and two more nodes are killed.
func drainAndJoin(c *Cluster, number int) {
	n := c.cast()
	if len(c.spares) == 0 {
		mixFaults(c, number)
		return
	}
	c.join(n[1])
	c.settle(c.Nodes...)
	drain := func() bool { return c.order(pick(n[1:]), "nodes/"+n[0].ID+"/drain", "wait") }
	defer meanwhile(func() { drain() })()
	if sleep(rand.IntN(1000)); number%2 == 0 {
		defer c.splitAny(n[2])()
	}
	c.kill(n[number%3])
	sleep(500)
	c.mend()
	c.expect("the drain of "+n[0].ID+" is unfinished", drain)
	c.retire(n[0])
	c.wipe(n[0])
	c.settle(c.Nodes...)
	c.kill(n[1:3]...)
	c.endure(Bearable, 3000)
}

// One node grows to five, and is killed on the way.
func grow(c *Cluster, number int) {
	if number > 0 {
		splitUnderFaults(c, number+1)
		return
	}
	first := c.Nodes[0]
	for len(c.spares) > 0 {
		c.join(first)
		c.settle(c.Nodes...)
		sleep(rand.IntN(1000))
		c.kill(pick([]*Node{first, pick(c.Nodes)}))
		c.mend()
		c.settle(c.Nodes...)
	}
	c.awaitFullStrength()
	c.settle(c.Nodes...)
	c.kill(first)
	c.wipe(first)
}

func restartInTurn(c *Cluster, number int) {
	n := c.cast()
	if number%3 == 1 {
		defer c.splitAny(n[0])()
	}
	if number%3 == 2 {
		c.pause(n[4]) // so that a handover may be to a node that does not answer
		n = n[:1]
	}
	for _, node := range n {
		c.terminate(node)
		c.restart(node)
		c.resume(c.Nodes...)
		c.settle(node)
	}
}

func renewUnderFaults(c *Cluster, number int) {
	if first := c.Nodes[:1]; number == 0 { // it returns alone, with a disk on which a lost right still stands
		c.kill(first...)
		c.rollBack(first[0])
		c.cut(first, c.Nodes)
		c.restart(first...)
		sleep(500)
		c.intruder("former", c.identity(c.Certs, "former"), first[0]).tryEveryFrontend()
		return
	}
	node := pick(c.Nodes)
	c.mustCommand("certs", "node", node.ID, node.Host)
	pick([]func(*Cluster, int){mixFaults, loseDisks, splitUnderFaults})(c, number)
}

func (c *Cluster) etcdAddress(offset int) string { return fmt.Sprint("127.0.0.1:", c.port+offset) }

func (c *Cluster) startEtcd() {
	c.note(Fault, "start etcd")
	clients, peers := "http://"+c.etcdAddress(7), "http://"+c.etcdAddress(8)
	c.etcd = c.launch("etcd.log", "etcd", "--data-dir", filepath.Join(c.dir, "etcd"), "--max-request-bytes=10485760",
		"--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers)
}

func (c *Cluster) killEtcd() {
	if c.etcd != nil {
		c.note(Fault, "kill etcd")
		c.etcd.Process.Kill()
		c.etcd.Wait()
	}
}

// The log goes to etcd or to one disk and back, while that, or the node that switches it, dies.
func switchLoglets(c *Cluster, number int) {
	if number == 0 {
		c.startEtcd()
	}
	n := c.cast()
	to := map[string]string{"to": "etcd://" + c.etcdAddress(7)}
	if number%3 == 2 {
		to = map[string]string{"to": "local", "only_on": n[1].ID}
	}
	for _, to := range []map[string]string{to, {"to": "native"}} {
		switching := meanwhile(func() { c.order(n[0], "shards/s1/switch", to) })
		sleep(rand.IntN(150))
		pick([]func(...*Node){c.kill, c.pause})(n[rand.IntN(2)])
		sleep(700)
		c.mend()
		switching()
		c.expect("the log is not switched", func() bool { return c.order(pick(n), "shards/s1/switch", to) })
		if sleep(700); to["to"] != "native" && number%3 == 1 {
			defer c.splitAny(n[2])()
			c.killEtcd()
			c.startEtcd()
		} else if to["to"] != "native" {
			c.pause(n[:2]...)
			sleep(1000)
			c.resume(n[:2]...)
		}
		c.settle(c.Nodes...)
	}
	c.awaitFullStrength()
}

// A backup goes on while shards move and split, and their leaders are killed or deposed.
func disturbBackup(c *Cluster, number int) {
	n := c.cast()
	switch number % 4 {
	case 0:
		defer c.moveAny(n[1])()
		sleep(rand.IntN(1000))
		c.kill(n[0])
	case 1:
		defer c.splitAny(n[1])()
		c.pause(n[0])
	case 2:
		c.cut(n[:1], n[1:])
	case 3:
		c.kill(n...)
	}
	sleep(2000)
	c.mend()
	sleep(1000)
}

// The log's time stands still while all are down, and must not be put on the first writes after that.
func blackOut(c *Cluster, number int) {
	l, writer := c.load, c.load.newWriter()
	c.kill(c.Nodes...)
	sleep(4000)
	for i := range 20 {
		post := writer.identify(l.post(ledgerPartitions+20*number+i, 3*time.Second))
		defer meanwhile(func() { l.insist(post) })()
	}
	c.mend()
	sleep(3000)
}
