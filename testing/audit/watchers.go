package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Watcher follows a ledger to its end, with calls that it breaks off and resumes on any node. Its
// ops are Watch if it began with all that there was, and Applied if they said that it had caught up.
type Watcher struct {
	*Load
	template  Op
	cursor    Message       // of a table
	next      uint64        // revision of etcd
	reached   atomic.Uint64 // the same, for others to read
	hasListed bool          // it has had the rows that a table began with
	isDone    bool
}

const overtaken = "told that compaction had overtaken it"

// Each ledger has one watcher from its start, and others that begin while nodes fail.
func (l *Load) startWatchers() {
	begin := func(scope string, isWhole bool) *Watcher {
		w := &Watcher{Load: l, template: Op{Kind: Watched, Key: scope, Watch: isWhole, Session: l.serial.Add(1)}}
		l.watchers.Go(w.run)
		return w
	}
	whole := begin(etcdLedger, true)
	l.repeat(1000, func() { // slow watchers are overtaken, but never the first, nor those of the bulk keys
		reached := whole.reached.Load()
		for _, w := range l.bulkWatchers {
			reached = min(reached, w.reached.Load())
		}
		if reached > 1500 {
			l.invoke(anyUp(l.etcd), etcdKV+"Compact", Message{}.number(1, reached-1500))
		}
	})
	started := 0
	l.repeat(2500, func() {
		if started++; started <= 16 {
			scope := pick([]string{"t", "t", fmt.Sprint("t", rand.IntN(ledgerPartitions), "/"), etcdLedger})
			begin(scope, scope != etcdLedger && rand.IntN(3) > 0)
		}
	})
	first := &Watcher{Load: l, template: Op{Kind: Watched, Key: "t", Watch: true, Session: l.serial.Add(1)}}
	for !first.hasListed && l.ctx.Err() == nil { // or rows might come and expire before its listing, seen by no watcher
		first.call(100 * time.Millisecond)
	}
	l.watchers.Go(first.run)
}

func (w *Watcher) run() {
	for !w.isDone && w.ctx.Err() == nil {
		w.call(pick([]time.Duration{30, 300, 3000, 8000}) * time.Millisecond)
		sleep(pick([]int{10, 10, 10, 10, 10, 2000})) // so that its cursor is from before a split or a snapshot
	}
}

func (w *Watcher) call(patience time.Duration) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	defer time.AfterFunc(patience, cancel).Stop()
	base := w.template
	base.Call, base.Final = w.now(), w.isLast.Load()
	if strings.HasPrefix(base.Key, "kv/") {
		w.followEtcd(ctx, base)
	} else {
		w.followTable(ctx, base)
	}
}

func (w *Watcher) followTable(ctx context.Context, base Op) {
	request := Message{}.text(1, ledger).text(2, base.Key[:len(base.Key)-1]).bytes(3, w.cursor).number(5, pick([]uint64{0, 2, 10}))
	if base.Watch && w.cursor == nil {
		request = request.number(4, 1)
	}
	frontend := anyUp(w.frontends)
	stream, err := frontend.stream(ctx, "Watch", request)
	for responses := pick([]int{2, 50, 1 << 30}); err == nil && responses > 0 && !w.isDone; responses-- {
		var response Message
		if err = stream.RecvMsg(&response); err != nil {
			break
		}
		op := base
		op.Node, op.Applied, w.cursor = frontend.node.ID, response.at(3).uint() == 1, response.at(2)
		for _, it := range response.all(1) {
			change := ledgerChange(it.at(2))
			change.How = map[uint64]string{2: "expired", 3: "existing"}[it.at(1).uint()]
			op.Changes = append(op.Changes, change)
		}
		w.finish(&op, Done)
		w.isDone, w.hasListed = op.Final && op.Applied, w.hasListed || op.Applied
		if !op.Final && w.isLast.Load() {
			return
		}
	}
	if code := status.Code(err); slices.Contains([]codes.Code{codes.OutOfRange, codes.InvalidArgument, codes.FailedPrecondition, codes.NotFound}, code) {
		w.note(Anomaly, fmt.Sprint(frontend.node.ID, " turned away watch ", base.Session, ", whose cursor is young: ", err))
		w.isDone = true
	}
}

func (w *Watcher) followEtcd(ctx context.Context, base Op) {
	if base.Watch {
		w.next = max(w.next, 1)
	}
	// To have caught up is to have reached the revision of a read that was made after the call began.
	latest, err := w.invoke(anyUp(w.etcd), etcdKV+"Range", Message{}.text(1, "kv/none"))
	if err != nil {
		return
	}
	frontend := anyUp(w.etcd)
	stream, err := frontend.stream(ctx, "/etcdserverpb.Watch/Watch", Message{}.bytes(1, under(base.Key).number(3, w.next).number(4, 1)))
	for response := (Message{}); err == nil && !w.isDone && stream.RecvMsg(&response) == nil; {
		op := base
		for _, event := range response.all(11) {
			op.Changes = append(op.Changes, etcdChange(event.at(2)))
		}
		isCreated := response.at(3).uint() == 1
		switch {
		case w.next != 0 && response.at(5).uint() > w.next && !base.Watch:
			op.Note, w.isDone = overtaken, true
			w.finish(&op, Done)
			return
		case response.at(4).uint() == 1:
			w.note(Anomaly, fmt.Sprint(frontend.node.ID, " cancelled a watch: ", string(response.at(6))))
			w.isDone = true
			return
		case len(op.Changes) > 0:
			w.next = op.Changes[len(op.Changes)-1].Version + 1
		case !isCreated || w.next == 0:
			w.next = max(w.next, revisionOf(response)+1)
		}
		w.reached.Store(w.next)
		op.Node, op.Applied = frontend.node.ID, w.next > revisionOf(latest)
		w.finish(&op, Done)
		w.isDone = op.Final && op.Applied
		if !op.Final && w.isLast.Load() {
			return
		}
		if isCreated || op.Final || rand.IntN(10) == 0 {
			stream.SendMsg(Message{}.bytes(3, nil)) // asks for progress
		}
	}
}
