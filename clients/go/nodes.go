package stratum

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	pb "stratum.example/stratum/tablepb"
)

const (
	messageBytesMax  = 32 << 20
	streamWindow     = 4 << 20
	connectionWindow = 16 << 20
	// A firewall may forget a connection and tell nobody. One with a call under way is pinged after
	// so much silence, and is given up after as much again.
	keepAlive = 10 * time.Second

	// So many nodes may be called for the first time because better ones fail, and then one in each
	// gap. That is enough for a few dead nodes. If all fail, more connections would only add load.
	detoursAtOnce = 8
	detourGap     = time.Second

	// Calls stay with their shards' replicas for failoverTime, since no other node can shorten a failover.
	failoverTime = time.Second
	// Trouble that no call has met for troubleMemory is over.
	troubleMemory = 5 * time.Second
)

type node struct {
	address string
	// large is for what is large or may bring much back, which all else would wait behind.
	small, large *link
	// stub is for the calls that a pipeline does not carry.
	stub pb.TableStoreClient
	// watches may go unread, and so use up what a node allows one connection.
	watches   pb.TableStoreClient
	wasCalled atomic.Bool
}

func (n *node) isUsable(tried []*node) bool {
	return !slices.Contains(tried, n) && !n.small.isSuspect() && !n.large.isSuspect()
}

// nodes are those that the client was given, and those that routes have named.
type nodes struct {
	life        context.Context
	credentials credentials.TransportCredentials
	cluster     *cluster

	mu        sync.Mutex
	byAddress map[string]*node
	// known begins with the given nodes, since only those are sure to be within reach. The order
	// differs from one client to the next.
	known []*node
	// detoursPaid is when the detours so far will have been paid for, at one in each gap.
	detoursPaid time.Time
	// troubleBegan is when calls began to run out of replicas, and troubleSeen when one last did.
	troubleBegan, troubleSeen time.Time
}

func newNodes(life context.Context, seeds []string, config *tls.Config) (*nodes, error) {
	all := &nodes{life: life, credentials: insecure.NewCredentials(), cluster: newCluster(seeds), byAddress: map[string]*node{}}
	if config != nil {
		all.credentials = newCredentials(config)
	}
	for _, index := range rand.Perm(len(seeds)) {
		if _, err := all.at(seeds[index]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// at dials nothing until the node is used.
func (all *nodes) at(address string) (*node, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if known := all.byAddress[address]; known != nil {
		return known, nil
	}
	dial := func(ctx context.Context, options ...grpc.DialOption) (*grpc.ClientConn, error) {
		return all.dial(ctx, address, options...)
	}
	calls, err := dial(all.life)
	if err != nil {
		return nil, err
	}
	watches, err := dial(all.life)
	if err != nil {
		return nil, err
	}
	noteFailure := func(message string) { all.noteFailure(address, message) }
	added := &node{
		address: address,
		small:   newLink(all.life, dial, noteFailure),
		large:   newLink(all.life, dial, noteFailure),
		stub:    pb.NewTableStoreClient(calls),
		watches: pb.NewTableStoreClient(watches),
	}
	all.byAddress[address], all.known = added, append(all.known, added)
	return added, nil
}

// noteFailure is for the message of any failure, which may tell of a restore.
func (all *nodes) noteFailure(address, message string) {
	if rival := all.cluster.noteFailure(address, message); rival != "" {
		all.mu.Lock()
		defer all.mu.Unlock()
		go all.cluster.followIfGone(all.life, rival, slices.Clone(all.known))
	}
}

// dial makes a connection that is closed when ctx ends.
func (all *nodes) dial(ctx context.Context, address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	redial := backoff.Config{BaseDelay: redialPause, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second}
	nameStream := func(ctx context.Context, kind *grpc.StreamDesc, on *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(all.cluster.named(ctx), kind, on, method, options...)
	}
	connection, err := grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithTransportCredentials(all.credentials),
		grpc.WithNoProxy(),
		grpc.WithStreamInterceptor(nameStream),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 2 * keepAlive}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepAlive, Timeout: keepAlive}),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connectionWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(messageBytesMax)),
	)...)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
	}
	return connection, err
}

// pick takes the first usable one of a shard's replicas, or in the end of all nodes, since any node
// serves any call.
func (all *nodes) pick(replicas, tried []*node) *node {
	all.mu.Lock()
	defer all.mu.Unlock()
	var called, healthy []*node
	for _, candidates := range [][]*node{replicas, all.known} {
		for _, candidate := range candidates {
			if candidate.isUsable(tried) && (candidate.wasCalled.Load() || all.mayDetour()) {
				candidate.wasCalled.Store(true)
				return candidate
			}
			if candidate.wasCalled.Load() {
				called = append(called, candidate)
				if isTrusted(candidate) {
					healthy = append(healthy, candidate)
				}
			}
		}
		if len(called) > 0 && slices.ContainsFunc(replicas, isTrusted) && !all.mayLeaveShard() {
			break
		}
	}
	// A node is passed by only once it has been called, or once others have used up the detours.
	if len(healthy) == 0 {
		return called[rand.N(len(called))]
	}
	return healthy[rand.N(len(healthy))]
}

func isTrusted(n *node) bool { return n.isUsable(nil) }

// mayLeaveShard is for a call that has run out of replicas. Another node would have to dial them on
// its behalf, so that is left for trouble that outlasts a failover, and may be this client's own.
func (all *nodes) mayLeaveShard() bool {
	now := time.Now()
	if now.Sub(all.troubleSeen) >= troubleMemory {
		all.troubleBegan = now
	}
	all.troubleSeen = now
	return now.Sub(all.troubleBegan) >= failoverTime
}

func (all *nodes) mayDetour() bool {
	owed := max(time.Until(all.detoursPaid), 0) + detourGap
	if owed > detourGap*detoursAtOnce {
		return false
	}
	all.detoursPaid = time.Now().Add(owed)
	return true
}
