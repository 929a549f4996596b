package stratum

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"
)

const (
	clusterHeader = "stratum-cluster"
	// foreignNode begins the refusal by a node of another cluster. Its ID follows, and a closing bracket.
	foreignNode = "this node is of another cluster ("
	// So many seeds are enough, even if they are not most. A client asks only a few.
	quorumMax = 3
)

// A cluster is the one that a client is for: that which gave the first routes. A restore makes a new
// one at the old addresses, but so does a removed node's machine that is used again. So only the
// seeds are believed, and only if most of them agree.
type cluster struct {
	id atomic.Pointer[string]

	mu sync.Mutex
	// seeds has the other cluster that each has said that it is of, or nothing.
	seeds map[string]string
}

func newCluster(seeds []string) *cluster {
	c := &cluster{seeds: map[string]string{}}
	for _, address := range seeds {
		c.seeds[address] = ""
	}
	return c
}

// named gives a context whose calls name the cluster, if that is known.
func (c *cluster) named(ctx context.Context) context.Context {
	id := c.id.Load()
	if id == nil {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, clusterHeader, *id)
}

// learn is for the ID that came with routes.
func (c *cluster) learn(id string) {
	if id != "" {
		c.id.CompareAndSwap(nil, &id)
	}
}

// noteFailure is for the message of any failure.
func (c *cluster) noteFailure(address, message string) {
	rest, isForeign := strings.CutPrefix(message, foreignNode)
	id, _, _ := strings.Cut(rest, ")")
	if !isForeign || id == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isSeed := c.seeds[address]
	if own := c.id.Load(); !isSeed || own != nil && *own == id {
		return
	}
	c.seeds[address] = id
	agreeing := 0
	for _, said := range c.seeds {
		if said == id {
			agreeing++
		}
	}
	if agreeing >= min(quorumMax, len(c.seeds)/2+1) {
		for seed := range c.seeds {
			c.seeds[seed] = ""
		}
		c.id.Store(&id)
	}
}
