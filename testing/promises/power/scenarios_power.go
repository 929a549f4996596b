package main

// The customer's two scenarios of losses of power among costly commands, with their faults, rounds and settings unchanged.

import (
	"math/rand/v2"
	"slices"
)

// A write buffer holds 2 MB, so it is drained several times a second, and the caches hold a fraction of the rows.
const cramped = `store_memory_mib=16,flush_every="300ms",absence_max="2s"`

func init() {
	scenarios = append(scenarios,
		Scenario{name: "power-bulk", nodes: 5, shards: 1, tune: cramped, round: losePowerInBulk, rounds: 12, isBulky: true},
		Scenario{name: "mayhem-bulk", nodes: 5, shards: 1, tune: cramped + ",threads=2", round: overlapEverything, rounds: 6, isBulky: true},
	)
}

func losePowerInBulk(c *Cluster, number int) {
	if number == 0 {
		c.useVolatileDisks()
	}
	strikeWithPower(c, number)
}

func strikeWithPower(c *Cluster, number int) {
	sleep(1000 + rand.IntN(1500))
	n := c.cast()
	switch number % 6 {
	case 0:
		c.cutPower(n...)
	case 1: // in a split
		defer c.splitAny(n[0])()
		sleep(rand.IntN(pick([]int{60, 250, 1200})))
		c.cutPower(n...)
	case 2: // and again while they recover
		c.cutPower(n...)
		c.restart(n...)
		sleep(rand.IntN(1200))
		c.cutPower(n...)
	case 3: // two in a split, and the rest when those are behind the trim point
		defer c.splitAny(n[2])()
		sleep(rand.IntN(250))
		c.cutPower(n[:2]...)
		sleep(3500)
		c.cutPower(n[2:]...)
	case 4: // while two empty disks are being filled, or as soon as they are healthy and with a third disk lost
		c.kill(n[:2]...)
		c.wipe(n[0])
		c.wipe(n[1])
		c.restart(n[:2]...)
		if number/6%2 == 0 {
			sleep(500 + rand.IntN(2500))
			c.cutPower(n[:2]...)
		} else {
			c.settle(n[:2]...)
			c.cutPower(n...)
			c.wipe(n[2])
		}
	case 5: // among seals
		during(func() { sleep(500); c.cutPower(n...) }, c.seal, c.flickLayer)
	}
	c.mend()
}

// Faults follow each other with no time to recover, while operators give orders. Only one disk a round is lost or put back.
func overlapEverything(c *Cluster, number int) {
	if number == 0 {
		c.useVolatileDisks()
	}
	shards, forgetful, forgetsAt := c.shards(), pick(c.Nodes), rand.IntN(10)
	c.copyDisk(forgetful)
	splits := 0
	order := func() {
		sleep(rand.IntN(700))
		switch shard, through := "shards/"+pick(shards).ID, pick(c.Nodes); rand.IntN(6) {
		case 0:
			if splits++; splits+len(shards) <= 6 {
				c.order(through, shard+"/split", nil)
			}
		case 1:
			c.order(through, shard+"/move", map[string]any{"nodes": ids(shuffled(c.Nodes)[:5])})
		case 2:
			c.order(through, shard+"/seal", map[string]string{"sequencer": pick(c.Nodes).ID})
		case 3:
			c.order(through, shard+"/replicas", pick([]map[string]any{{}, {"count": len(c.Nodes)}}))
		case 4:
			c.order(through, shard+"/layers/"+pick([]string{"lease", "lease", "batching", "checksum"}), map[string]bool{"on": rand.IntN(3) > 0})
		case 5:
			c.order(through, "verify", nil)
		}
	}
	isDead := func(node *Node) bool { return node.process == nil }
	during(func() {
		for step := range 10 {
			n := shuffled(c.Nodes)
			some := n[:1+rand.IntN(3)]
			if step == forgetsAt {
				c.kill(forgetful)
				pick([]func(*Node){c.wipe, c.rollBack})(forgetful)
				c.restart(forgetful)
			}
			switch rand.IntN(9) {
			case 0:
				c.cutPower(some...)
			case 1:
				c.kill(some...)
			case 2:
				c.cutPower(n...)
				c.restart(n...)
			case 3:
				c.pause(some...)
			case 4:
				c.cut(some, n[len(some)+rand.IntN(2):])
			case 5:
				c.drop(n, some, "")
			case 6:
				c.heal()
				c.resume(n...)
			case 7:
				c.restart(slices.DeleteFunc(n, func(node *Node) bool { return !isDead(node) })...)
			case 8:
				c.mend()
			}
			sleep(rand.IntN(pick([]int{100, 600, 2000})))
		}
		c.mend()
	}, order, func() { sleep(1500); c.seal() })
	c.settle(c.Nodes...)
	for _, shard := range c.shards() {
		c.order(pick(c.Nodes), "shards/"+shard.ID+"/layers/checksum", map[string]bool{"on": true})
	}
	c.awaitFullStrength()
}
