package main

import (
	"fmt"
	"slices"
	"strings"
)

// With -instances, the ZooKeeper and etcd clients use named instances in place of the default ones.

// Counted from a node's first port. No node uses these by itself.
const namedZooKeeperPort, namedEtcdPort = 5, 6

func (c *Cluster) frontendsOn(host string) (zooKeeper, etcd string) {
	at := func(offset int) string { return fmt.Sprint(host, ":", c.port+offset) }
	if *named {
		return at(namedZooKeeperPort), at(namedEtcdPort)
	}
	return at(2), at(3)
}

func (c *Cluster) createInstances() {
	c.mustCommand("instance", "create", "namespace", "tree", "--port", fmt.Sprint(c.port+namedZooKeeperPort))
	c.mustCommand("instance", "create", "kv", "keys", "--port", fmt.Sprint(c.port+namedEtcdPort))
}

func (shard Shard) isInstance() bool {
	return slices.ContainsFunc(shard.Databases, func(name string) bool { return strings.Contains(name, "/") })
}

// alignInstances gives the instances the home shard's servers and leader, so that each fault which is
// aimed at that shard strikes them in the same way. Where the home shard moves, they move under load too.
func (c *Cluster) alignInstances() {
	shards := c.shards()
	home := shards[0]
	for _, shard := range shards {
		if !shard.isInstance() || len(home.LogServers) < 5 {
			continue
		}
		if !slices.Equal(shard.LogServers, home.LogServers) {
			c.order(pick(c.Nodes), "shards/"+shard.ID+"/move", map[string]any{"nodes": home.LogServers})
		}
		c.order(pick(c.Nodes), "shards/"+shard.ID+"/seal", map[string]string{"sequencer": home.Sequencer})
	}
}
