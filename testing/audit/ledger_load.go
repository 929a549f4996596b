package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	ledger           = "ledger"
	ledgerPartitions = 24 // named t0 and so on. The first four are fenced
	colourless       = 4
)

// A row's indexed columns follow from its value. It lacks them if it is colourless.
func colourOf(value int64) int64 { return value % 5 }

var everyColour = []int64{0, 1, 2, 3}

func integer(n int64) Message { return Message{}.number(3, protowire.EncodeZigZag(n)) }

func ledgerChange(row Message) Change {
	change := Change{Key: counterName(row), Version: row.at(3).uint()}
	for _, column := range row.all(2) {
		if string(column.at(1)) == "v" {
			change.Value = protowire.DecodeZigZag(column.at(2, 3).uint())
		}
	}
	return change
}

func (l *Load) startLedger() {
	l.setUp("CreateTable", Message{}.text(1, ledger))
	l.setUp("ConfigureFeed", Message{}.text(1, ledger).number(2, 3_600_000))
	l.setUp("CreateIndex", Message{}.text(1, ledger).text(2, "colour"))
	l.startWatchers()
	for range 4 {
		writer, past := l.newWriter(), []Call{}
		l.repeat(10, func() {
			past = append(past, writer.identify(l.postAny()))
			if l.insist(past[len(past)-1]); rand.IntN(4) == 0 {
				l.attempt(anyUp(l.frontends), pick(past)) // its answer must have followed it through splits
			}
		})
		l.repeat(40, func() { l.query(pick([]string{"", "colour", "colour", "shade"}), nil) })
	}
}

func (l *Load) postAny() Call {
	ttl := pick([]int{0, 0, 0, 0, 1 + rand.IntN(200), 1 + rand.IntN(4000)})
	return l.post(rand.IntN(ledgerPartitions), time.Duration(ttl)*time.Millisecond)
}

// post puts, updates or deletes rows of one partition.
func (l *Load) post(number int, ttl time.Duration) Call {
	op, request := &Op{Kind: Post, Key: fmt.Sprint("t", number), Timeout: ttl}, Message{}.text(1, ledger)
	if number < 4 {
		op.Token = uint64(l.now()/time.Second) + 1 + rand.Uint64N(3)
		request = request.bytes(15, Message{}.text(1, op.Key).number(2, op.Token))
	}
	for _, sort := range rand.Perm(rowsPerGroup)[:1+rand.IntN(rowsPerGroup)] {
		change, mutation := Change{Key: fmt.Sprint(op.Key, "/", sort)}, Message{}.bytes(1, key(op.Key, sort))
		if rand.IntN(6) == 0 {
			mutation = mutation.bytes(5, nil)
		} else {
			change.Value = l.serial.Add(1)
			columns := Message{}.bytes(1, Message{}.text(1, "v").bytes(2, integer(change.Value)))
			for _, name := range []string{"colour", "shade"} {
				if colour := colourOf(change.Value); colour != colourless {
					columns = columns.bytes(1, Message{}.text(1, name).bytes(2, integer(colour)))
				}
			}
			if ttl := uint64(op.Timeout.Milliseconds()); rand.IntN(2) == 0 {
				mutation = mutation.bytes(3, columns.number(2, ttl))
			} else {
				mutation = mutation.bytes(6, columns.text(2, "colour").text(2, "shade").number(3, ttl))
			}
		}
		op.Changes, request = append(op.Changes, change), request.bytes(3, mutation)
	}
	return Call{op, "Write", request, func(op *Op, response Message) {
		op.Applied, op.Version = response.at(1).uint() == 1, response.at(2).uint()
	}, nil}
}

// query reads the whole ledger, or an index of it, with each page from another node.
func (l *Load) query(column string, mark func(*Op)) bool {
	op := &Op{Kind: Query, Key: "t", Call: l.now(), Note: column}
	method, request, pageField := "ScanTable", Message{}.text(1, ledger), protowire.Number(2)
	if column != "" {
		method, request, pageField, op.Colours = "QueryIndex", request.text(2, column), 6, everyColour
		if rand.IntN(2) == 0 {
			op.Colours = []int64{pick(everyColour)}
			request = request.bytes(3, integer(op.Colours[0]))
		}
	}
	request = request.number(pageField+1, pick([]uint64{0, 7, 25}))
	for page, failures := (Message{}), 0; page != nil; {
		response, err := l.invoke(anyUp(l.frontends), method, request[:len(request):len(request)].bytes(pageField, page))
		if code := status.Code(err); code == codes.NotFound || code == codes.InvalidArgument && column != "shade" {
			l.note(Anomaly, fmt.Sprint("a sound query was turned away: ", err))
		}
		if err != nil {
			if failures++; failures > 5 {
				return false
			}
			continue
		}
		for _, row := range response.all(1) {
			op.Changes = append(op.Changes, ledgerChange(row))
		}
		if page = response.at(2); page != nil && rand.IntN(20) == 0 {
			sleep(rand.IntN(500)) // so that the next page may come after a split
		}
	}
	if mark != nil {
		mark(op)
	}
	l.finish(op, Done)
	return true
}

// rebuildIndex has one index built and dropped again and again, while it is queried.
func (l *Load) rebuildIndex() {
	for l.isRunning() {
		for _, method := range []string{"DropIndex", "CreateIndex"} {
			sleep(rand.IntN(1500))
			l.invoke(anyUp(l.frontends), method, Message{}.text(1, ledger).text(2, "shade"))
		}
	}
}

// readLedgerBack also has every watcher read to the end.
func (l *Load) readLedgerBack() {
	for _, column := range []string{"", "colour"} {
		if !eventually(20*time.Second, func() bool { return l.query(column, func(op *Op) { op.Final = true }) }) {
			l.note(Anomaly, "the ledger cannot be read at the end")
		}
	}
	l.isLast.Store(true)
	ended := make(chan struct{})
	go func() { l.watchers.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(40 * time.Second):
		l.note(Anomaly, "a watcher did not reach the end")
	}
}
