package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	owners, counters      = "/owners", "/counters"
	ephemeral, sequential = 1, 2
	steadyTimeout         = 6 * time.Second
	mortalTimeout         = 4 * time.Second
)

var (
	// The last ones change seldom, so that watches on them last through faults.
	counterPaths = []string{"/counters/hot0", "/counters/hot1", "/counters/hot2", "/counters/cold0", "/counters/cold1"}
	hotPaths     = counterPaths[:3]
	queues       = []string{"/queue0", "/queue1", "/queue2"}
)

// roaming returns a session that leaves a silent node well within its timeout.
func (l *Load) roaming(timeout time.Duration) *Session {
	return &Session{Load: l, nodes: l.nodes, patience: time.Second, timeout: timeout,
		password: string(make([]byte, 16)), watches: map[string]int64{}}
}

// insist is for requests that may be repeated.
func (s *Session) insist(request func() Request) {
	for s.ctx.Err() == nil && !s.expired && !s.burst(request()) {
	}
}

// own makes an ephemeral node, named after the session.
func (s *Session) own() {
	s.insist(func() Request { return getData(counterPaths[0], false) })
	s.insist(func() Request {
		request := create(Own, fmt.Sprint(s.id), fmt.Sprint(owners, "/", s.id), ephemeral)
		request.op.Timeout = s.timeout
		return request
	})
}

// stayAlive does `work` until the load stops, and then keeps the session until the audit ends.
func (s *Session) stayAlive(work func()) {
	s.own()
	for s.isRunning() && !s.expired {
		if work(); rand.IntN(200) == 0 {
			s.hangUp()
		}
	}
	go func() {
		defer s.hangUp()
		for ; s.ctx.Err() == nil; sleep(100) {
			s.burst(getData(pick(counterPaths), false))
		}
	}()
}

// countAndWatch pipelines reads, writes and watches over several nodes of the tree.
func (l *Load) countAndWatch() {
	s := l.roaming(steadyTimeout)
	s.stayAlive(func() {
		var requests []Request
		for _, path := range counterPaths {
			_, isWatched := s.watches[path]
			requests = append(requests, getData(path, !isWatched), getData(path, false))
		}
		requests = append(requests, setData(pick(hotPaths)), setData(pick(hotPaths)))
		if rand.IntN(200) == 0 {
			requests = append(requests, setData(pick(counterPaths)))
		}
		s.burst(shuffled(requests)...)
		sleep(10)
	})
}

// listen reads the nodes that its persistent or recursive watches cover.
func (l *Load) listen(mode int, paths []string) {
	s := l.roaming(steadyTimeout)
	s.own()
	for _, path := range paths {
		s.lasting[mode] = append(s.lasting[mode], path)
		s.insist(func() Request {
			return Request{op: &Op{Kind: Listen, Key: path, Size: mode}, opcode: opAddWatch, body: Packet{}.text(path).int(mode)}
		})
	}
	s.stayAlive(func() {
		requests := []Request{children(ListOwners, owners)}
		for _, path := range counterPaths {
			requests = append(requests, getData(path, false))
		}
		s.burst(shuffled(requests)[:1+rand.IntN(len(requests))]...)
		if sleep(20); rand.IntN(50) == 0 {
			s.hangUp()
			sleep(rand.IntN(300))
		}
	})
}

// enqueue pipelines sequential creates, whose numbers show the order in which they were applied.
func (l *Load) enqueue(queue string, isCostly bool) {
	s := l.roaming(steadyTimeout)
	s.stayAlive(func() {
		var requests []Request
		for i := range 12 {
			requests = append(requests, create(Enqueue, queue, fmt.Sprint(queue, "/", s.sent+1+i, "-"), sequential))
		}
		if at := rand.IntN(4 * len(requests)); isCostly && at < len(requests) {
			requests[at] = costlyEnqueue(requests[at], pick([]int{600, 600, 600, 600, tooManySteps}))
		}
		if s.conn != nil && rand.IntN(20) == 0 {
			// It moves with writes in flight, which must not overtake those that it sends next.
			s.send(requests)
			left := s.conn
			time.AfterFunc(5*time.Second, func() { left.Close() })
			s.conn = nil
			s.collect(requests)
			return
		}
		s.burst(requests...)
		sleep(40)
	})
}

// haunt stays with one node and keeps sending it reads, which wait on its socket while it is paused.
func (l *Load) haunt(node *Node) {
	s := l.roaming(40 * time.Second)
	s.nodes, s.patience = []*Node{node}, 15*time.Second
	defer s.hangUp()
	for s.isRunning() {
		if s.conn == nil && !s.connect() {
			if sleep(10); s.expired {
				s.finish(&Op{Kind: Abandon, Session: s.id}, Done) // it never tried another node
				l.haunt(node)
				return
			}
			continue
		}
		var requests []Request
		for isSilent := true; isSilent && len(requests) < 1000; {
			requests = append(requests, getData(pick(hotPaths), false))
			s.send(requests[len(requests)-1:])
			s.conn.SetDeadline(time.Now().Add(20 * time.Millisecond))
			_, err := s.reader.Peek(1)
			isSilent = isTimeout(err)
		}
		s.collect(requests)
		sleep(2)
	}
}

// idle only pings, as a client library does. So if its node is cut off, the node must send it away.
func (l *Load) idle() {
	s := l.roaming(steadyTimeout)
	s.own()
	defer s.hangUp()
	for l.ctx.Err() == nil && !s.expired {
		if s.conn == nil && !s.connect() {
			sleep(10)
			continue
		}
		s.conn.SetDeadline(time.Now().Add(s.timeout / 3))
		if _, err := s.reader.Peek(1); isTimeout(err) {
			s.conn.SetDeadline(time.Now().Add(s.patience))
			s.conn.Write(Packet{}.int(8).int(xidPing).int(opPing))
		}
		if _, err := s.receive(); err != nil {
			s.hangUp()
		}
	}
}

func isTimeout(err error) bool {
	timeout, ok := err.(interface{ Timeout() bool })
	return ok && timeout.Timeout()
}

// liveAndDie opens sessions that own a node, and then close or fall silent.
func (l *Load) liveAndDie() {
	for ; l.isRunning(); sleep(200) {
		s := l.roaming(mortalTimeout)
		s.own()
		if rand.IntN(2) == 0 {
			s.burst(Request{op: &Op{Kind: Close}, opcode: opClose})
		}
		s.hangUp()
		l.finish(&Op{Kind: Abandon, Call: l.now(), Session: s.id}, Done)
	}
}

func (l *Load) listOwners() {
	s := l.roaming(steadyTimeout)
	s.stayAlive(func() {
		s.burst(children(ListOwners, owners))
		sleep(20)
	})
}

func (l *Load) makeTree() {
	s := l.roaming(steadyTimeout)
	defer s.hangUp()
	for _, paths := range [][]string{{owners, crowds, counters}, counterPaths, queues} {
		for _, path := range paths {
			s.insist(func() Request { return create("", path, path, 0) })
		}
	}
}

func (l *Load) readTreeBack() {
	s := l.roaming(steadyTimeout)
	defer s.hangUp()
	final := func(request Request) Request {
		request.op.Final = true
		return request
	}
	for _, path := range counterPaths {
		s.insist(func() Request { return final(getData(path, false)) })
	}
	for _, queue := range queues {
		s.insist(func() Request { return final(children(ListQueue, queue)) })
	}
	s.insist(func() Request { return final(headcount()) })
	s.insist(func() Request { return final(children(ListOwners, owners)) })
}
