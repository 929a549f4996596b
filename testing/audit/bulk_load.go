package main

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"time"
)

// The clients whose commands are much work: postponed, rejected, or finished in steps.

const (
	bulk, bulkKeys = "kv/bulk/", 3000 // in each of two halves
	crowds         = "/crowds"
	crowdSize      = 4000
	tooManySteps   = 8000 // for one multi
	heirlooms      = 4    // of each crowd's nodes, which another session takes over as the crowd ends
)

func isTooMuch(complaint string) bool { return strings.Contains(complaint, "too much") }

func (l *Load) startBulk() {
	for _, scope := range []string{bulk, bulk, bulk + "0/1", bulk + "1/"} {
		w := &Watcher{Load: l, template: Op{Kind: Told, Key: scope, Watch: true, Session: l.serial.Add(1)}}
		l.bulkWatchers = append(l.bulkWatchers, w)
		l.watchers.Go(w.run)
	}
	for half := range 2 {
		l.repeat(500, func() { l.fillAndEmpty(fmt.Sprint(bulk, half, "/")) })
		l.repeat(5, func() { l.try(anyUp(l.etcd), l.fill(fmt.Sprint(bulk, half, "/"), rand.IntN(bulkKeys), 1, 0)) })
		l.repeat(60, l.census)
		writer := l.newWriter()
		l.repeat(150, func() { l.insist(writer.identify(costlyIncrement(30))) })
		l.repeat(900, func() { l.attempt(anyUp(l.frontends), writer.identify(costlyIncrement(400))) })
	}
	l.repeat(200, func() { l.try(anyUp(l.etcd), costlyEtcdIncrement(pick([]int{5, 5, 5, 127}))) })
	l.clients.Go(l.countHeads)
	l.clients.Go(l.gatherCrowds)
}

// costlyIncrement also makes a large row, rewrites it many times, and deletes it.
func costlyIncrement(rewrites int) Call {
	call, scratch := increment("once"), Message{}.bytes(1, key("once", rowsPerGroup))
	scratch = scratch[:len(scratch):len(scratch)]
	column := func(name string, size int) Message {
		return Message{}.bytes(1, Message{}.text(1, name).bytes(2, Message{}.bytes(1, make([]byte, size))))
	}
	call.request = call.request.bytes(3, scratch.bytes(3, column("large", 100<<10)))
	for range rewrites {
		call.request = call.request.bytes(3, scratch.bytes(6, column("small", 1)))
	}
	call.request, call.op.Costly = call.request.bytes(3, scratch.bytes(5, nil)), true
	return call
}

// costlyEtcdIncrement also counts the bulk keys, many times over.
func costlyEtcdIncrement(counts int) Call {
	put := etcdIncrement()
	request := Message{}.bytes(2, Message{}.bytes(2, put.request))
	for range counts {
		request = request.bytes(2, Message{}.bytes(1, under(bulk).number(9, 1)))
	}
	put.op.Costly = true
	return Call{put.op, etcdKV + "Txn", request, func(op *Op, response Message) { put.decode(op, response.at(3, 2)) }, nil}
}

// costlyEnqueue is a multi that also makes and deletes another node, many times over.
// Any number of plain steps is served, so one that is to be too much sets a node with a long ACL.
func costlyEnqueue(plain Request, times int) Request {
	body, scratch := andThen(nil, plain), plain.op.Key+"-scratch"
	if times == tooManySteps {
		body = andThen(body, createWithLongACL(scratch))
		for range times {
			body = andThen(body, setData(scratch))
		}
		body = andThen(body, remove(scratch))
	} else {
		for range times {
			body = andThen(andThen(body, create("", "", scratch, 0)), remove(scratch))
		}
	}
	plain.op.Costly, plain.op.Size = true, times
	return multi(plain.op, body)
}

func createWithLongACL(path string) Request {
	const grants = 900
	body := Packet{}.text(path).text("").int(grants).int(31).text("world").text("anyone")
	for permissions := 1; permissions < grants; permissions++ {
		body = body.int(permissions).text("sasl").text("x")
	}
	return Request{opcode: opCreate, body: body.int(0)}
}

// fill gives one new value to a run of keys, in one transaction.
func (l *Load) fill(half string, from, count int, lease uint64) Call {
	op := &Op{Kind: Fill, Key: half, Size: count, Session: int64(lease), Changes: []Change{{Value: l.serial.Add(1)}}}
	var request, nested Message
	for i := range count {
		put := Message{}.text(1, fmt.Sprintf("%s%04d", half, from+i)).text(2, fmt.Sprint(op.Changes[0].Value)).number(3, lease)
		if nested = nested.bytes(2, Message{}.bytes(2, put)); i%64 == 63 || i == count-1 {
			request, nested = request.bytes(2, Message{}.bytes(4, nested)), nil
		}
	}
	return Call{op, etcdKV + "Txn", request, func(op *Op, response Message) { op.Version = revisionOf(response) }, nil}
}

// await sends a call once, and waits for as long as a costly one may take.
func (l *Load) await(call Call) {
	ctx, cancel := context.WithTimeout(l.ctx, 3*time.Second)
	defer cancel()
	anyUp(l.etcd).unary(ctx, call)
}

// fillAndEmpty ends thousands of keys by a deletion, by their lease, or by both at once.
func (l *Load) fillAndEmpty(half string) {
	asked, ttl := l.now(), 3*time.Second
	var lease uint64
	if rand.IntN(3) > 0 {
		lease = l.grant(ttl)
	}
	call := l.fill(half, 0, bulkKeys, lease)
	call.op.Timeout = asked + ttl
	l.await(call)
	sleep(rand.IntN(300))
	scope := pick([]string{half, half, bulk})
	sweep := Call{&Op{Kind: Sweep, Key: scope}, etcdKV + "DeleteRange", under(scope), func(op *Op, response Message) {
		op.Version, op.Size = revisionOf(response), int(response.at(2).uint())
	}, nil}
	revoke := Call{&Op{Kind: Evict, Session: int64(lease)}, etcdLease + "LeaseRevoke", Message{}.number(1, lease),
		func(op *Op, response Message) { op.Version = revisionOf(response) }, nil}
	switch way := rand.IntN(6); {
	case lease == 0 || way == 0:
		l.await(sweep)
	case way == 1:
		sleep(4000)
	case way <= 3:
		l.await(revoke)
	default:
		defer meanwhile(func() { sleep(rand.IntN(20)); l.await(revoke) })()
		sleep(rand.IntN(20))
		l.await(sweep)
	}
}

// fingerprint stands for one key's state. Those of a range are added up.
func fingerprint(it Change, puts uint64) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, it.Key, " ", it.Version, it.Value, it.Lease, puts)
	return hash.Sum64()
}

// bulkRange reads a range as it is, or as it was at a revision. Applied says which.
func bulkRange(scope string, revision uint64) Call {
	return Call{&Op{Kind: Census, Key: scope, Applied: revision != 0}, etcdKV + "Range", under(scope).number(4, revision),
		func(op *Op, response Message) {
			if op.Version, op.Size = revision, int(response.at(4).uint()); revision == 0 {
				op.Version = revisionOf(response)
			}
			for _, pair := range response.all(2) {
				op.Digest += fingerprint(etcdChange(pair), pair.at(4).uint())
			}
		}, nil}
}

func (l *Load) census() {
	scope := pick([]string{bulk, bulk + "0/", bulk + "1/", bulk + "0/29", bulk + "1/29"})
	if op := l.try(anyUp(l.etcd), bulkRange(scope, 0)); op != nil && op.Version > 200 && rand.IntN(2) == 0 {
		l.try(anyUp(l.etcd), bulkRange(scope, op.Version-rand.Uint64N(200)))
	}
}

// gatherCrowds has sessions end with thousands of nodes, while a successor makes a few of them its own.
func (l *Load) gatherCrowds() {
	successor := l.roaming(40 * time.Second)
	successor.stayAlive(func() {
		s := l.roaming(mortalTimeout)
		defer s.hangUp()
		s.own()
		name := func(i int) string {
			if i < crowdSize {
				return fmt.Sprint(s.id, "-", i)
			}
			return fmt.Sprint(s.id, "-heirloom", i)
		}
		var body Packet
		for i := range crowdSize + heirlooms {
			body = andThen(body, create("", "", crowds+"/"+name(i), ephemeral))
		}
		isGathered := s.burst(multi(&Op{Kind: Gather, Key: fmt.Sprint(s.id), Timeout: s.timeout}, body))
		sleep(rand.IntN(500))
		inherit := meanwhile(func() {
			for i := crowdSize; isGathered && i < crowdSize+heirlooms; i++ {
				path := crowds + "/" + name(i)
				take := func(body Packet) Request {
					return multi(&Op{Kind: Inherit, Key: name(i)}, andThen(body, create("", "", path, ephemeral)))
				}
				sleep(rand.IntN(10))
				successor.burst(take(andThen(nil, remove(path))), take(nil))
			}
		})
		if rand.IntN(3) > 0 {
			s.burst(Request{op: &Op{Kind: Close}, opcode: opClose})
		}
		l.finish(&Op{Kind: Abandon, Call: l.now(), Session: s.id}, Done)
		inherit()
		successor.burst(getData(counterPaths[0], false))
		sleep(1000)
	})
}

// headcount has the size of each crowd, and the names of the heirlooms.
func headcount() Request {
	request := children(Headcount, crowds)
	list := request.decode
	request.decode = func(op *Op, reply Packet) {
		list(op, reply)
		names, sizes := op.Names, map[string]int64{}
		op.Names = nil
		for _, name := range names {
			if session, rest, _ := strings.Cut(name, "-"); rest[0] == 'h' {
				op.Names = append(op.Names, name)
			} else {
				sizes[session]++
			}
		}
		for session, size := range sizes {
			op.Counts = append(op.Counts, Count{session, size})
		}
	}
	return request
}

func (l *Load) countHeads() {
	s := l.roaming(steadyTimeout)
	s.stayAlive(func() {
		s.burst(headcount())
		sleep(40)
	})
}
