package stratum

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

const (
	// Routes that are in use are fetched again at this age, or at a lesser one if calls are failing.
	// That doubles for as long as they go on failing.
	routesAgeMax          = time.Second
	routesAgeMaxInTrouble = 50 * time.Millisecond
	// nodesAgeMax is the age for calls that need the routes only to know of other nodes.
	nodesAgeMax   = 10 * time.Second
	routesWaitMax = time.Second
	// callsATurn in a row go to the same one of several readers, to share a batch.
	callsATurn = 32
	// slicesMax is the number of bits in RoutesResponse.Unchanged.
	slicesMax = 64
)

// routes say which nodes serve which part of a table. They are only a hint, so no call waits for them.
type routes struct {
	client     *Client
	table      string
	current    atomic.Pointer[routeSet]
	isFetching atomic.Bool
	reads      atomic.Uint64
}

// A routeSet never changes.
type routeSet struct {
	// routes are in the order of their hashes.
	routes  []route
	fetched time.Time
	// fetchesInTrouble counts the fetches in a row that were made for a call that had failed.
	fetchesInTrouble int
}

type route struct {
	*pb.Route
	readers, writers []*node
}

// pick gives the best node for a call that was not tried.
func (r *routes) pick(partition []byte, effect effect, tried []*node) *node {
	known := r.refresh(routesAgeMax, len(tried) > 0)
	at, _ := slices.BinarySearchFunc(known, xxh3.Hash(partition), func(it route, hash uint64) int {
		return cmp.Compare(it.LastHash, hash)
	})
	if at == len(known) {
		return r.client.nodes.pick(nil, tried)
	}
	readers, writers := known[at].readers, known[at].writers
	best, turn := writers[:min(1, len(writers))], uint64(0)
	if effect == reads && len(readers) > 0 {
		best, turn = readers, r.reads.Add(1)/callsATurn
	}
	for step := range best {
		if candidate := best[(turn+uint64(step))%uint64(len(best))]; candidate.isUsable(tried) {
			if !candidate.wasCalled.Load() {
				candidate.wasCalled.Store(true)
			}
			return candidate
		}
	}
	// The second replica of a shard whose first is silent is outside the budget of detours, since a lost
	// zone takes a third of all shards' leaders at once, and it at most doubles the connections.
	if len(writers) > 1 && !isTrusted(writers[0]) {
		writers[1].wasCalled.Store(true)
	}
	return r.client.nodes.pick(writers, tried)
}

// refresh returns the routes that there are, and starts to fetch newer ones if it is time.
func (r *routes) refresh(ageMax time.Duration, isInTrouble bool) []route {
	var known routeSet
	if current := r.current.Load(); current != nil {
		known = *current
	}
	if len(known.routes) == 0 {
		ageMax = routesAgeMax
	}
	fetchesInTrouble := 0
	if isInTrouble {
		ageMax = min(ageMax, routesAgeMaxInTrouble<<min(known.fetchesInTrouble, 8))
		fetchesInTrouble = known.fetchesInTrouble + 1
	}
	if time.Since(known.fetched) > ageMax && r.isFetching.CompareAndSwap(false, true) {
		go r.replace(known.routes, fetchesInTrouble)
	}
	return known.routes
}

func (r *routes) replace(known []route, fetchesInTrouble int) {
	defer r.isFetching.Store(false)
	ctx, cancel := context.WithTimeout(r.client.life, routesWaitMax)
	defer cancel()
	if fetched, err := r.fetch(ctx, known); err == nil {
		known = fetched
	}
	r.current.Store(&routeSet{known, time.Now(), fetchesInTrouble})
}

// fetch is sent only the routes that differ from those known.
func (r *routes) fetch(ctx context.Context, known []route) ([]route, error) {
	digests := make([]uint64, min(slicesMax, 2*int(math.Sqrt(float64(len(known))))))
	sliceOf := func(it route) uint64 {
		slice, _ := bits.Mul64(it.FirstHash, uint64(len(digests)))
		return slice
	}
	for _, it := range known {
		encoded, err := proto.Marshal(it.Route)
		if err != nil {
			return nil, err
		}
		digests[sliceOf(it)] = xxh3.HashSeed(encoded, digests[sliceOf(it)])
	}
	request := &pb.RoutesRequest{Table: r.table, Known: digests}
	answer, err := ask(r.client.retry(ctx, reads, routesWaitMax/4), pb.TableStoreClient.Routes, request)
	if err != nil {
		return nil, err
	}
	r.client.nodes.cluster.learn(answer.Cluster)
	all := slices.DeleteFunc(slices.Clone(known), func(it route) bool { return answer.Unchanged>>sliceOf(it)&1 == 0 })
	for _, it := range answer.Routes {
		all = append(all, route{it, r.resolve(it.Readers), r.resolve(it.Writers)})
	}
	slices.SortFunc(all, func(a, b route) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
	return all, nil
}

// resolve leaves out an address that cannot be dialled.
func (r *routes) resolve(addresses []string) (resolved []*node) {
	for _, address := range addresses {
		if known, err := r.client.nodes.at(address); err == nil {
			resolved = append(resolved, known)
		}
	}
	return resolved
}
