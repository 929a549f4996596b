package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	briefRows = 8 // in as many partitions
	// How long the cluster has to finish a change. It is longer than any round of faults.
	changePatience = 50 * time.Second
	// A call that was made in an earlier life may come late, and so set this one's feed.
	anothersFeed = "another life's feed"
)

// Brief is one life of a table, whose name other lives have before and after it. Nothing else in
// it is used again: not its rows, its indexed column, or its feed's retention.
type Brief struct {
	*Load
	name   string
	number int64
	// ask sends a change once. A scenario kills the node that it asks.
	ask func(Call)
}

func (b *Brief) request() Message  { return Message{}.text(1, b.name) }
func (b *Brief) row(i int) string  { return fmt.Sprint(b.number, "-", i) }
func (b *Brief) column() string    { return fmt.Sprint("c", b.number) }
func (b *Brief) retention() uint64 { return uint64(3_600_000 + b.number) }
func (b *Brief) op(kind Kind) *Op  { return &Op{Kind: kind, Key: b.name, Session: b.number} }
func ignoreResponse(*Op, Message)  {}

// liveBriefly has tables come and go, while every node is asked for the rows of the last two.
func (l *Load) liveBriefly() {
	var last [2]atomic.Pointer[Brief]
	for _, frontend := range l.frontends {
		l.repeat(10, func() {
			if b := last[rand.IntN(4)/3].Load(); b != nil {
				l.try(frontend, b.exhume())
			}
		})
	}
	lives := 0
	l.repeat(100, func() {
		lives++
		b := &Brief{l, fmt.Sprint("brief", lives/3), l.serial.Add(1), func(call Call) { l.try(anyUp(l.frontends), call) }}
		writes := b.begin(0)
		if before := last[0].Swap(b); before != nil {
			last[1].Store(before)
		}
		b.end()
		l.insist(b.create(0))
		for _, write := range writes { // a retry must not land in the next table of this name
			go l.invoke(anyUp(l.frontends), "Write", write)
		}
		for _, frontend := range l.frontends {
			l.attempt(frontend, b.exhume())
		}
	})
}

func (b *Brief) create(shards uint64) Call {
	return Call{b.op(Create), "CreateTable", b.request().number(2, shards), ignoreResponse, nil}
}

// begin makes the table and its rows, and gives the writes that did that.
func (b *Brief) begin(shards uint64) (writes []Message) {
	b.insist(b.create(shards))
	writer := &Writer{}
	for len(writes) < briefRows && b.ctx.Err() == nil {
		if writer.session == nil { // a session is only as new as its node's map
			frontend := anyUp(b.frontends)
			if _, err := b.invoke(frontend, "DescribeTable", b.request()); err == nil {
				opened, _ := b.invoke(frontend, "OpenSession", Message{})
				writer.session = opened.at(1)
			}
			continue
		}
		put := Message{}.bytes(1, Message{}.text(1, b.column()).bytes(2, integer(1)))
		mutation := Message{}.bytes(1, key(b.row(len(writes)), 0)).bytes(3, put)
		write := writer.identify(Call{op: &Op{}, request: b.request().bytes(3, mutation)}).request
		switch _, err := b.invoke(anyUp(b.frontends), "Write", write); status.Code(err) {
		case codes.OK:
			writes = append(writes, write)
		case codes.NotFound, codes.FailedPrecondition:
			b.note(Anomaly, fmt.Sprint("a new table refused a newer session's write: ", err))
			writer.session = nil
		}
	}
	return writes
}

// end switches an index or a feed on, and then drops the table. Each is asked for once, and must
// then come about on every shard or on none.
func (b *Brief) end() {
	life := b.op(Life)
	life.Call = b.now()
	var id uint64
	for id == 0 && b.ctx.Err() == nil {
		described, _ := b.invoke(anyUp(b.frontends), "DescribeTable", b.request())
		id = described.at(1).uint()
	}
	isFeed := rand.IntN(2) == 0
	if isFeed {
		b.ask(Call{b.op(Configure), "ConfigureFeed", b.request().number(2, b.retention()), ignoreResponse, nil})
	} else {
		b.ask(Call{b.op(Configure), "CreateIndex", b.request().text(2, b.column()), ignoreResponse, nil})
	}
	b.await("a change of settings", func(patience context.Context) bool {
		isUsed := b.use(isFeed)
		described := b.insistWithin(patience, b.describe())
		return described.Outcome == Done && (isUsed || !described.Applied)
	})
	b.finish(life, Done)

	drop := Call{b.op(Drop), "DropTable", b.request().number(2, id), ignoreResponse, nil}
	b.ask(drop)
	b.await("a drop", func(patience context.Context) bool {
		outcomes := map[bool]int{}
		for i := range briefRows {
			if op := b.insistWithin(patience, b.get(i)); op.Outcome == Done {
				outcomes[op.Applied]++
			}
		}
		return max(outcomes[true], outcomes[false]) == briefRows
	})
	b.insist(drop)
}

// await lets a slow answer count, but only if it comes within the patience for the whole change.
func (b *Brief) await(what string, isSettled func(patience context.Context) bool) {
	patience, cancel := context.WithTimeout(b.ctx, changePatience)
	defer cancel()
	if !eventually(changePatience, func() bool { return isSettled(patience) || b.ctx.Err() != nil }) {
		b.note(Anomaly, fmt.Sprint(what, " stays half done in life ", b.number, " of ", b.name))
	}
}

func (b *Brief) get(i int) Call {
	return Call{b.op(Exhume), "Get", b.request().bytes(2, key(b.row(i), 0)),
		func(op *Op, response Message) { op.Applied = response.at(1) != nil }, nil}
}

func (b *Brief) exhume() Call {
	call := b.get(rand.IntN(briefRows))
	switch rand.IntN(5) {
	case 0:
		call.method, call.request = "Scan", b.request().text(2, b.row(rand.IntN(briefRows)))
	case 1:
		call.method, call.decode = "BatchGet", func(op *Op, response Message) { op.Applied = response.at(1, 1) != nil }
	case 2: // no other life has this index
		call.method, call.request = "QueryIndex", b.request().text(2, b.column())
	case 3:
		call.method, call.request, call.decode = "ScanTable", b.request(), func(op *Op, response Message) {
			op.Applied = strings.HasPrefix(string(response.at(1, 1, 1)), fmt.Sprint(b.number, "-"))
			if len(response.all(1)) == 0 && response.at(2) != nil {
				op.Kind = "" // an empty first page says nothing
			}
		}
	}
	return call
}

func (b *Brief) describe() Call {
	return Call{b.op(Describe), "DescribeTable", b.request(), func(op *Op, response Message) {
		op.Applied = response.at(4).uint() == b.retention()
		if !op.Applied && response.at(4) != nil {
			op.Note = anothersFeed
		}
		for _, index := range response.all(3) {
			op.Applied = op.Applied || string(index.at(1)) == b.column()
		}
	}, nil}
}

// use reads all rows by the index or the feed, and says whether it could.
func (b *Brief) use(isFeed bool) bool {
	ctx, cancel := context.WithTimeout(b.ctx, 2*time.Second)
	defer cancel()
	op, frontend := b.op(Use), anyUp(b.frontends)
	op.Node, op.Call = frontend.node.ID, b.now()
	var response Message
	var err error
	if isFeed {
		stream, failure := frontend.stream(ctx, "Watch", b.request().number(4, 1))
		for err = failure; err == nil && response.at(3).uint() == 0; {
			if err = stream.RecvMsg(&response); err == nil {
				op.Size += len(response.all(1))
			}
		}
	} else {
		err = frontend.conn.Invoke(ctx, service+"QueryIndex", b.request().text(2, b.column()), &response)
		op.Size = len(response.all(1))
	}
	switch op.Note = map[bool]string{true: "feed", false: "index"}[isFeed]; status.Code(err) {
	case codes.OK:
		op.Applied = true
		b.finish(op, Done)
	case codes.InvalidArgument, codes.NotFound: // there is none, as opposed to one that is being built
		b.finish(op, Done)
	}
	return op.Applied
}
