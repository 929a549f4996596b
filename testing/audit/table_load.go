package main

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	table        = "audit"
	rowsPerGroup = 3
	// Writers move to new partitions this often, which keeps each history short enough to search.
	groupLife   = time.Second
	ballastRows = 48
)

// The counters of "once" are only ever written with a WriteId, and those of "plain" without.
var counterPartitions = []string{"once", "plain"}

func key(partition string, sort int) Message {
	return Message{}.text(1, partition).bytes(2, []byte{byte(sort)})
}

func counterName(row Message) string { return fmt.Sprint(string(row.at(1, 1)), "/", row.at(1, 2)[0]) }

func countOf(row Message) int64 { return protowire.DecodeZigZag(row.at(2, 2, 3).uint()) }

func hashOf(blob []byte) uint64 { return uint64(len(blob))<<32 | uint64(crc32.ChecksumIEEE(blob)) }

// read gets one row, or scans the partition if sort is negative. `decode` sees absent rows as nil.
func read(kind Kind, partition string, sort int, decode func(op *Op, sort int, row Message)) Call {
	op, request := &Op{Kind: kind, Key: partition}, Message{}.text(1, table)
	if sort >= 0 {
		return Call{op, "Get", request.bytes(2, key(partition, sort)),
			func(op *Op, response Message) { decode(op, sort, response.at(1)) }, nil}
	}
	return Call{op, "Scan", request.text(2, partition), func(op *Op, response Message) {
		var rows [rowsPerGroup]Message
		for _, row := range response.all(1) {
			rows[row.at(1, 2)[0]] = row
		}
		end := rowsPerGroup
		if next := response.at(2); len(next) > 0 {
			end = int(next[0]) // the page says nothing of the rest
		}
		for sort, row := range rows[:end] {
			decode(op, sort, row)
		}
	}, nil}
}

func readCounters(partition string, sort int) Call {
	return read(Observe, partition, sort, func(op *Op, sort int, row Message) {
		op.Counts = append(op.Counts, Count{fmt.Sprint(partition, "/", sort), countOf(row)})
	})
}

func readRows(partition string, sort int) Call {
	return read(ReadRows, partition, sort, func(op *Op, sort int, row Message) {
		op.Rows = append(op.Rows, Row{sort, hashOf(row.at(2, 2, 1)), row.at(3).uint()})
	})
}

func increment(partition string) Call {
	sort := rand.IntN(rowsPerGroup)
	add := Message{}.text(1, "n").number(2, protowire.EncodeZigZag(1))
	request := Message{}.text(1, table).bytes(3, Message{}.bytes(1, key(partition, sort)).bytes(4, add))
	return Call{&Op{Kind: Increment, Key: fmt.Sprint(partition, "/", sort)}, "Write", request,
		func(op *Op, response Message) {
			row := response.at(3)
			op.Counts, op.Version = []Count{{counterName(row), countOf(row)}}, response.at(2).uint()
		}, nil}
}

func writeRows(partition string, mutations []Mutation, size int) Call {
	request := Message{}.text(1, table)
	for i, it := range mutations {
		mutation := Message{}.bytes(1, key(partition, it.Sort))
		if it.IfVersion != nil {
			mutation = mutation.number(2, *it.IfVersion)
		}
		switch it.Change {
		case "put":
			blob := make([]byte, size)
			crand.Read(blob)
			mutations[i].Value = hashOf(blob)
			mutation = mutation.bytes(3, Message{}.bytes(1, Message{}.text(1, "v").bytes(2, Message{}.bytes(1, blob))))
		case "delete":
			mutation = mutation.bytes(5, nil)
		}
		request = request.bytes(3, mutation)
	}
	return Call{&Op{Kind: WriteRows, Key: partition, Mutations: mutations}, "Write", request,
		func(op *Op, response Message) {
			op.Applied, op.Version = response.at(1).uint() == 1, response.at(2).uint()
		}, nil}
}

// attempt sends a copy of the call through one node, as a unary call or on the pipeline.
func (l *Load) attempt(frontend *Frontend, call Call) bool {
	own := *call.op
	call.op = &own
	if !frontend.isUp() {
		return false
	}
	if _, canBePiped := pipelineField[call.method]; !canBePiped || rand.IntN(2) == 0 {
		go frontend.unary(l.ctx, call)
		return true
	}
	return frontend.pipe(call)
}

// insist tries node after node until one answers, and leaves the slow attempts running.
func (l *Load) insist(call Call) *Op { return l.insistWithin(l.ctx, call) }

// insistWithin gives an empty Op if `patience` ends first.
func (l *Load) insistWithin(patience context.Context, call Call) *Op {
	ended := make(chan *Op, 1024)
	call.ended = func(op *Op) { ended <- op }
	for patience.Err() == nil {
		l.attempt(anyUp(l.frontends), call)
		if rand.IntN(10) == 0 {
			l.attempt(pick(l.frontends), call) // a retry that races its original
		}
		select {
		case op := <-ended:
			if op.Outcome == Done {
				return op
			}
			sleep(20)
		case <-time.After(200 * time.Millisecond):
		}
	}
	return &Op{}
}

// Writer numbers the writes of one table session. It settles none, so all may be sent again.
type Writer struct {
	session Message
	request uint64
}

func (l *Load) newWriter() *Writer {
	return &Writer{session: l.setUp("OpenSession", Message{}).at(1)}
}

func (w *Writer) identify(call Call) Call {
	w.request++
	call.op.WriteID = fmt.Sprintf("%08x/%d", crc32.ChecksumIEEE(w.session), w.request)
	call.request = call.request.bytes(2, Message{}.bytes(1, w.session).number(2, w.request))
	return call
}

func (l *Load) setUp(method string, request Message) (response Message) {
	var err error
	eventually(20*time.Second, func() bool {
		err = anyUp(l.frontends).conn.Invoke(l.ctx, service+method, request, &response)
		return err == nil
	})
	must(err)
	return response
}

// storeBallast gives snapshots something to carry.
func (l *Load) storeBallast(writer *Writer) {
	for i := range ballastRows {
		l.insist(writer.identify(writeRows(fmt.Sprint("ballast", i), []Mutation{{Change: "put"}}, 256<<10)))
	}
}

// hammer sends to one node at a steady rate, whatever state it is in and whether or not it answers.
func (l *Load) hammer(frontend *Frontend) {
	for ; l.isRunning(); sleep(3) {
		for i := 0; i < 4 && frontend.isUp(); i++ {
			frontend.pipe(readCounters(pick(counterPartitions), rand.IntN(rowsPerGroup+1)-1))
			frontend.pipe(increment("plain"))
			frontend.pipe(readCounters(pick(counterPartitions), rand.IntN(rowsPerGroup)))
		}
	}
}

// countOnce also sends old writes again, whose answers must have outlived seals and snapshots.
func (l *Load) countOnce(writer *Writer) {
	var past []Call
	for ; l.isRunning(); sleep(5) {
		past = append(past, writer.identify(increment("once")))
		l.insist(past[len(past)-1])
		if rand.IntN(4) == 0 {
			l.attempt(pick(l.frontends), pick(past))
		}
	}
}

// churnRows puts, deletes and compares rows in transactions. Four of these share a lane.
func (l *Load) churnRows(writer *Writer, lane int) {
	var seen [rowsPerGroup]uint64
	for ; l.isRunning(); sleep(2) {
		age := int(l.now() / groupLife)
		if rand.IntN(10) == 0 {
			age = rand.IntN(age + 1)
		}
		partition := fmt.Sprint("rows", lane, "-", age)
		if rand.IntN(2) == 0 {
			for _, row := range l.insist(readRows(partition, rand.IntN(rowsPerGroup+1)-1)).Rows {
				seen[row.Sort] = row.Version
			}
			continue
		}
		var mutations []Mutation
		for i, sort := range rand.Perm(rowsPerGroup)[:1+rand.IntN(rowsPerGroup)] {
			mutation := Mutation{Sort: sort, Change: pick([]string{"put", "put", "delete", "check"}[:3+min(i, 1)])}
			if version := seen[sort]; mutation.Change == "check" || rand.IntN(4) == 0 {
				mutation.IfVersion = &version
			}
			mutations = append(mutations, mutation)
		}
		size := 200
		if rand.IntN(300) == 0 {
			size = 700 << 10 // too large for a small cache
		}
		l.insist(writer.identify(writeRows(partition, mutations, size)))
	}
}

// readTableBack reads every counter through every node, and every row through some node.
func (l *Load) readTableBack(running []*Node) {
	for _, frontend := range frontendsOf(running, l.frontends) {
		for _, partition := range counterPartitions {
			eventually(10*time.Second, func() bool {
				call := readCounters(partition, -1)
				call.op.Final = true
				frontend.unary(l.ctx, call)
				return call.op.Outcome == Done
			})
		}
	}
	partitions := map[string]bool{}
	for _, op := range l.snapshot().done(WriteRows) {
		partitions[op.Key] = true
	}
	for partition := range partitions {
		l.insist(readRows(partition, -1))
	}
}
