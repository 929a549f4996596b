package stratum

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "stratum.example/stratum/tablepb"
)

const (
	clusterHeader = "stratum-cluster"
	// foreignNode begins the refusal by a node of another cluster. Its ID follows, and a closing bracket.
	foreignNode = "this node is of another cluster ("
	// So many seeds are enough, even if they are not most. A client asks only a few.
	quorumMax = 3
	probeWait = 3 * time.Second
)

// A cluster is the one that a client is for: that which gave the first routes. A restore makes a new
// one at the old addresses, but so does a removed node's machine that is used again. So only the
// seeds are believed, only if most of them agree, and only if no known node still answers to the old ID.
type cluster struct {
	id atomic.Pointer[string]

	mu sync.Mutex
	// seeds has the other cluster that each has said that it is of, or nothing.
	seeds map[string]string
	// rivals are the clusters that the seeds have agreed on. One that has run beside the client's own
	// stays here, and is never taken.
	rivals map[string]bool
}

func newCluster(seeds []string) *cluster {
	c := &cluster{seeds: map[string]string{}, rivals: map[string]bool{}}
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

// noteFailure is for the message of any failure. It gives a cluster that the seeds have just agreed on,
// for followIfGone, or else nothing.
func (c *cluster) noteFailure(address, message string) (rival string) {
	rest, isForeign := strings.CutPrefix(message, foreignNode)
	id, _, _ := strings.Cut(rest, ")")
	if !isForeign || id == "" {
		return ""
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isSeed := c.seeds[address]
	if own := c.id.Load(); !isSeed || own != nil && *own == id {
		return ""
	}
	c.seeds[address] = id
	agreeing := 0
	for _, said := range c.seeds {
		if said == id {
			agreeing++
		}
	}
	if agreeing < min(quorumMax, len(c.seeds)/2+1) || c.rivals[id] {
		return ""
	}
	c.rivals[id] = true
	return id
}

// followIfGone takes the ID rival, unless one of the known nodes answers to the old one.
func (c *cluster) followIfGone(life context.Context, rival string, known []*node) {
	for _, it := range known {
		ctx, cancel := context.WithTimeout(c.named(life), probeWait)
		// It names no table, so a node turns it down at once.
		_, err := it.stub.Routes(ctx, &pb.RoutesRequest{})
		cancel()
		if code := status.Code(err); code == codes.OK || code == codes.InvalidArgument || code == codes.PermissionDenied {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rivals[rival] {
		clear(c.rivals)
		for seed := range c.seeds {
			c.seeds[seed] = ""
		}
		c.id.Store(&rival)
	}
}
