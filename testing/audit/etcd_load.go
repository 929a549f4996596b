package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	etcdKV, etcdLease = "/etcdserverpb.KV/", "/etcdserverpb.Lease/"

	etcdCounters, etcdLedger, etcdLeased = "kv/count/", "kv/ledger/", "kv/leased/"
	etcdLedgerKeys                       = 12
)

func under(prefix string) Message {
	return Message{}.text(1, prefix).text(2, prefix[:len(prefix)-1]+string(prefix[len(prefix)-1]+1))
}

func revisionOf(response Message) uint64 { return response.at(1, 3).uint() }

func etcdChange(pair Message) Change {
	value, _ := strconv.ParseInt(string(pair.at(5)), 10, 64)
	return Change{Key: string(pair.at(1)), Version: pair.at(3).uint(), Value: value, Lease: int64(pair.at(6).uint())}
}

// An etcd counter is the version of a key, which counts its puts.
func etcdIncrement() Call {
	key := fmt.Sprint(etcdCounters, rand.IntN(3))
	return Call{&Op{Kind: Increment, Key: key}, etcdKV + "Put", Message{}.text(1, key).number(4, 1),
		func(op *Op, response Message) { op.Counts = []Count{{key, int64(response.at(2, 4).uint()) + 1}} }, nil}
}

func etcdObserve() Call {
	method, request, path := "Range", under(etcdCounters), func(it Message) Message { return it }
	if rand.IntN(4) == 0 {
		method, request = "Txn", Message{}.bytes(2, Message{}.bytes(1, request))
		path = func(it Message) Message { return it.at(3, 1) }
	}
	return Call{&Op{Kind: Observe, Key: etcdCounters}, etcdKV + method, request, func(op *Op, response Message) {
		counts := map[string]int64{}
		for _, pair := range path(response).all(2) {
			counts[string(pair.at(1))] = int64(pair.at(4).uint())
		}
		for i := range 3 {
			key := fmt.Sprint(etcdCounters, i)
			op.Counts = append(op.Counts, Count{key, counts[key]})
		}
	}, nil}
}

// etcdQuery reads the ledger as it is, or as it was at a revision. Applied says which.
func etcdQuery(revision uint64) Call {
	return Call{&Op{Kind: Query, Key: etcdLedger, Applied: revision != 0}, etcdKV + "Range", under(etcdLedger).number(4, revision),
		func(op *Op, response Message) {
			if op.Version = revision; revision == 0 {
				op.Version = revisionOf(response)
			}
			for _, pair := range response.all(2) {
				op.Changes = append(op.Changes, etcdChange(pair))
			}
		}, nil}
}

// etcdPost is a transaction. Its deletions are known only from its answer.
func etcdPost(changes []Change) Call {
	var request Message
	for _, it := range changes {
		if it.IfVersion != nil {
			request = request.bytes(1, Message{}.number(2, 2).text(3, it.Key).number(6, *it.IfVersion))
		}
		if it.Value == 0 {
			request = request.bytes(2, Message{}.bytes(3, Message{}.text(1, it.Key)))
		} else {
			request = request.bytes(2, Message{}.bytes(2, Message{}.text(1, it.Key).text(2, fmt.Sprint(it.Value))))
		}
	}
	return Call{&Op{Kind: Post, Key: etcdLedger, Changes: changes}, etcdKV + "Txn", request, func(op *Op, response Message) {
		if op.Applied, op.Version = response.at(2).uint() == 1, revisionOf(response); op.Applied {
			op.Changes = nil
			for i, answer := range response.all(3) {
				if changes[i].Value != 0 || answer.at(3, 2).uint() == 1 {
					op.Changes = append(op.Changes, changes[i])
				}
			}
		}
	}, nil}
}

// try sends a call once. It gives nil if that fails or is slow, and a late answer is still recorded.
func (l *Load) try(frontend *Frontend, call Call) *Op {
	ended := make(chan *Op, 1)
	call.ended = func(op *Op) { ended <- op }
	if l.attempt(frontend, call) {
		select {
		case op := <-ended:
			if op.Outcome == Done {
				return op
			}
		case <-time.After(300 * time.Millisecond):
		}
	}
	sleep(10)
	return nil
}

// invoke makes a call that is not recorded.
func (l *Load) invoke(frontend *Frontend, method string, request Message) (response Message, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	if err = frontend.conn.Invoke(ctx, pathOf(method), request, &response); err != nil {
		sleep(10)
	}
	return response, err
}

// repeat is a client that does `work` until the load stops.
func (l *Load) repeat(milliseconds int, work func()) {
	l.clients.Go(func() {
		for ; l.isRunning(); sleep(milliseconds) {
			work()
		}
	})
}

func (l *Load) startEtcd() {
	for _, frontend := range l.etcd {
		l.repeat(10, func() { l.try(frontend, etcdIncrement()) })
		l.repeat(5, func() { l.try(frontend, etcdObserve()) })
	}
	for range 3 {
		l.repeat(10, l.etcdBookkeeper())
		for range 3 {
			l.repeat(20, func() { l.holdLock(fmt.Sprint("kv/lock", rand.IntN(4))) })
		}
		go l.keepLease()
	}
	l.repeat(200, l.leaseAndLeave)
	l.repeat(30, func() { l.try(anyUp(l.etcd), listLeased()) })
}

func (l *Load) etcdBookkeeper() func() {
	seen := &Op{}
	return func() {
		var changes []Change
		for _, i := range rand.Perm(etcdLedgerKeys)[:1+rand.IntN(3)] {
			change := Change{Key: fmt.Sprint(etcdLedger, i)}
			if rand.IntN(5) > 0 {
				change.Value = l.serial.Add(1)
			}
			for _, known := range seen.Changes {
				if known.Key == change.Key && rand.IntN(4) == 0 {
					change.IfVersion = &known.Version
				}
			}
			changes = append(changes, change)
		}
		l.try(anyUp(l.etcd), etcdPost(changes))
		if rand.IntN(5) == 0 && seen.Version > 0 {
			l.try(anyUp(l.etcd), etcdQuery(seen.Version-rand.Uint64N(min(seen.Version, 3000))))
		} else if op := l.try(anyUp(l.etcd), etcdQuery(0)); op != nil {
			seen = op
		}
	}
}

// lastly makes a read that comes after every write, until it is answered.
func (l *Load) lastly(frontend *Frontend, read func() Call) {
	if !eventually(20*time.Second, func() bool {
		call := read()
		call.op.Final = true
		frontend.unary(l.ctx, call)
		return call.op.Outcome == Done
	}) {
		l.note(Anomaly, frontend.node.ID+" does not answer the last read")
	}
}

func (l *Load) readEtcdBack(running []*Node) {
	for _, frontend := range frontendsOf(running, l.etcd) {
		l.lastly(frontend, etcdObserve)
		l.lastly(frontend, listLeased)
		l.lastly(frontend, func() Call { return bulkRange(bulk, 0) })
		l.lastly(frontend, func() Call { return etcdQuery(0) })
	}
}
