package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const receipts = "receipts"

// deposit adds 1 to a row that no other write touches. It has no ID and is sent once, so the row
// says exactly what became of it. A few are large, since those are forwarded in their own way.
func (l *Load) deposit() Call {
	number := l.serial.Add(1)
	partition, name := fmt.Sprint("r", number%32), fmt.Sprint(number)
	add := Message{}.text(1, "n").number(2, protowire.EncodeZigZag(1))
	request := Message{}.text(1, receipts).bytes(3, Message{}.bytes(1, Message{}.text(1, partition).text(2, name)).bytes(4, add))
	if rand.IntN(200) == 0 {
		padding := Message{}.bytes(1, Message{}.text(1, "v").bytes(2, Message{}.bytes(1, make([]byte, 100<<10))))
		request = request.bytes(3, Message{}.bytes(1, key(partition, 0)).bytes(3, padding.number(2, 1)))
	}
	return Call{&Op{Kind: Deposit, Key: name}, "Write", request, ignoreResponse, nil}
}

func (l *Load) startReceipts() {
	l.setUp("CreateTable", Message{}.text(1, receipts))
	for _, frontend := range l.frontends {
		l.repeat(8, func() { l.attempt(frontend, l.deposit()) })
	}
}

func (l *Load) readReceiptsBack() {
	op := &Op{Kind: Statement, Call: l.now(), Final: true}
	for page, deadline := (Message{}), time.Now().Add(time.Minute); page != nil; {
		response, err := l.invoke(anyUp(l.frontends), "ScanTable", Message{}.text(1, receipts).bytes(2, page))
		if time.Now().After(deadline) {
			l.note(Anomaly, fmt.Sprint("the receipts cannot be read at the end: ", err))
			return
		} else if err != nil {
			continue
		}
		for _, row := range response.all(1) {
			if string(row.at(2, 1)) == "n" {
				op.Counts = append(op.Counts, Count{string(row.at(1, 2)), countOf(row)})
			}
		}
		page = response.at(2)
	}
	l.finish(op, Done)
}
