package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func (l *Load) grant(ttl time.Duration) (id uint64) {
	response, _ := l.invoke(anyUp(l.etcd), etcdLease+"LeaseGrant", Message{}.number(1, uint64(ttl/time.Second)))
	return response.at(2).uint()
}

// lease puts a key under a new lease, and gives 0 if that is not known to have worked.
func (l *Load) lease(ttl time.Duration) (id uint64) {
	op := &Op{Kind: Lease, Call: l.now(), Timeout: ttl}
	if id = l.grant(ttl); id == 0 {
		return 0
	}
	op.Key = fmt.Sprint(etcdLeased, id)
	if _, err := l.invoke(anyUp(l.etcd), etcdKV+"Put", Message{}.text(1, op.Key).number(3, id)); err != nil {
		return 0
	}
	l.finish(op, Done)
	return id
}

// keepLease renews one lease until the audit ends, through whichever node answers.
func (l *Load) keepLease() {
	var id uint64
	for id == 0 && l.ctx.Err() == nil {
		id = l.lease(steadyTimeout)
	}
	for l.ctx.Err() == nil {
		for _, frontend := range shuffled(l.etcd) {
			if op := l.renew(frontend, id); op != nil && !op.Applied {
				return
			} else if op != nil {
				sleep(500)
			}
		}
		sleep(10)
	}
}

func (l *Load) renew(frontend *Frontend, id uint64) *Op {
	ctx, cancel := context.WithTimeout(l.ctx, 700*time.Millisecond)
	defer cancel()
	op := &Op{Kind: Renew, Call: l.now(), Node: frontend.node.ID, Key: fmt.Sprint(etcdLeased, id)}
	stream, err := frontend.stream(ctx, etcdLease+"LeaseKeepAlive", Message{}.number(1, id))
	var response Message
	if err != nil || stream.RecvMsg(&response) != nil {
		return nil
	}
	op.Applied = int64(response.at(3).uint()) > 0
	l.finish(op, Done)
	return op
}

// leaseAndLeave takes a lease, and revokes or abandons it.
func (l *Load) leaseAndLeave() {
	if id := l.lease(3 * time.Second); id != 0 && rand.IntN(2) == 0 {
		l.try(anyUp(l.etcd), Call{&Op{Kind: Revoke, Key: fmt.Sprint(etcdLeased, id)},
			etcdLease + "LeaseRevoke", Message{}.number(1, id), func(*Op, Message) {}, nil})
	}
}

func listLeased() Call {
	return Call{&Op{Kind: ListLeased}, etcdKV + "Range", under(etcdLeased), func(op *Op, response Message) {
		for _, pair := range response.all(2) {
			op.Names = append(op.Names, string(pair.at(1)))
		}
	}, nil}
}

// holdLock asks for the lock, through one node after another, and keeps it for a while.
func (l *Load) holdLock(name string) {
	safeUntil := l.now() + steadyTimeout
	id := l.grant(steadyTimeout)
	if id == 0 {
		return
	}
	for l.now() < safeUntil-time.Second {
		frontend := anyUp(l.etcd)
		if _, err := l.invoke(frontend, "/v3lockpb.Lock/Lock", Message{}.text(1, name).number(2, id)); err == nil {
			op := &Op{Kind: Hold, Call: l.now(), Node: frontend.node.ID, Key: name, Note: fmt.Sprintf("lease %x", id), Timeout: safeUntil}
			sleep(rand.IntN(pick([]int{50, 2000})))
			l.finish(op, Done)
			break
		}
	}
	// Each outage gives a lease its TTL anew, so one that was left would block the lock throughout.
	for l.ctx.Err() == nil {
		if _, err := l.invoke(anyUp(l.etcd), etcdLease+"LeaseRevoke", Message{}.number(1, id)); err == nil || status.Code(err) == codes.NotFound {
			return
		}
	}
}

// A client gives up on a node that is cut off, and gets the lock from another. Its first call
// reaches the log after that, and must not take the lock from it.
func deliverLockLate(c *Cluster, number int) {
	l, n, name := c.load, c.cast(), fmt.Sprint("kv/late", number)
	lock := func(node *Node, lease uint64) *Op {
		if _, err := l.invoke(frontendsOf([]*Node{node}, l.etcd)[0], "/v3lockpb.Lock/Lock", Message{}.text(1, name).number(2, lease)); err != nil {
			return nil
		}
		return &Op{Kind: Hold, Call: l.now(), Node: node.ID, Key: name, Note: fmt.Sprintf("lease %x", lease)}
	}
	safeUntil := l.now() + time.Minute
	first, second := l.grant(time.Minute), l.grant(time.Minute)
	if first == 0 || second == 0 {
		return
	}
	c.cut(n[1:2], n)
	lock(n[1], first)
	held := lock(n[0], first)
	c.heal()
	sleep(2000)
	for _, op := range []*Op{lock(n[2], second), held} {
		if op != nil {
			op.Timeout = safeUntil
			l.finish(op, Done)
		}
	}
}
