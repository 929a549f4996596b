package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// The scenarios in which most clients enter at nodes without a replica.

// castForwarders gives the home shard's replicas, with its leader first, and the other nodes, to
// which it sends most clients.
func (c *Cluster) castForwarders() (replicas, forwarders []*Node) {
	home := c.shard().LogServers // Status leaves a replica out if it is slow to answer.
	for _, node := range c.cast() {
		if node.isShunned.Store(slices.Contains(home, node.ID)); node.isShunned.Load() {
			replicas = append(replicas, node)
		} else {
			forwarders = append(forwarders, node)
		}
	}
	return replicas, forwarders
}

// Calls are lost on their way to a replica, or there, or on their way back.
func strikeForwarding(c *Cluster, number int) {
	r, f := c.castForwarders()
	switch number % 8 {
	case 0:
		c.kill(r[0], r[1], f[0])
		sleep(1000)
		c.endure(Bearable, 3000, f[1:]...)
	case 1:
		c.pause(r[0], f[0])
		sleep(2000)
		c.endure(Bearable, 3000, f[1:]...)
	case 2: // only the answers are lost, and then the connections too
		c.drop(r[:1], f, "")
		sleep(2000)
		c.endure(Bearable, 3000, f...)
		c.reset(f, r)
		sleep(300)
	case 3:
		for range 10 {
			c.reset(f, r)
			sleep(rand.IntN(40))
			c.heal()
			sleep(rand.IntN(400))
		}
	case 4: // a deposed leader that only the forwarders reach
		c.cut(r[:1], r[1:])
		sleep(2500)
		c.endure(Bearable, 3000, f...)
	case 5: // calls wait in a paused replica's sockets, and others in a paused forwarder's queues
		c.pause(r[0])
		sleep(200)
		c.pause(f[0])
		c.resume(r[0])
		stutter(c, r[0])
		sleep(1500)
	case 6:
		c.terminate(r[0])
		c.terminate(f[0])
		during(func() { sleep(1500) }, c.seal)
	case 7:
		c.drop(r, f, "numgen random mod 100 < 25")
		sleep(1000)
		c.kill(r[:3]...)
		sleep(3000)
	}
}

// Two forwarders miss a split and a move, and wake to routes, pages and cursors that lead elsewhere.
func forwardPastSplits(c *Cluster, number int) {
	r, f := c.castForwarders()
	c.pause(f[0])
	c.cut(f[1:2], c.Nodes)
	c.splitAny(r[1])()
	path, to := "shards/"+pick(c.shards()).ID+"/move", ids(shuffled(slices.Concat(r, f[2:]))[:5])
	defer meanwhile(func() { c.order(r[2], path, map[string]any{"nodes": to}) })()
	sleep(rand.IntN(3000))
	pick([]func(...*Node){c.kill, c.pause, func(one ...*Node) { c.reset(one, c.Nodes) }})(r[number%2])
	c.resume(f[0])
	sleep(1500)
	c.mend()
}

// The node that was asked for an index, a feed or a drop dies at some step of it, and stays dead.
func killAsker(c *Cluster, number int) {
	l := c.load
	b := &Brief{l, fmt.Sprint("struck", number/2), l.serial.Add(1), func(call Call) {
		asker, shard := pick(c.Nodes), pick(c.shards())
		for asker.process == nil {
			asker = pick(c.Nodes)
		}
		usual := 100 * time.Millisecond
		for _, op := range c.snapshot().done(Configure) {
			usual = (usual + min(op.Return-op.Call, time.Second)) / 2
		}
		switch rand.IntN(3) {
		case 0: // one shard cannot take the change yet
			slow := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.ID != shard.Sequencer || node == asker })
			c.pause(slow...)
			defer c.resume(slow...)
			usual *= 2
		case 1:
			defer c.splitAny(pick(c.Nodes))()
		}
		l.attempt(frontendsOf([]*Node{asker}, l.frontends)[0], call)
		time.Sleep(usual/4 + rand.N(usual))
		c.kill(asker)
		sleep(300) // for what it has sent to land
	}}
	b.begin(3)
	b.end()
}
