package main

import (
	"fmt"
	"slices"
	"strings"
)

// checkReceipts is exact for writes without an ID, where the counters leave room for every unknown outcome.
func checkReceipts(history History, report Report) {
	for _, statement := range history.done(Statement) {
		counts := map[string]int64{}
		for _, count := range statement.Counts {
			counts[count.Key] += count.N
		}
		for _, op := range history.where(func(op *Op) bool { return op.Kind == Deposit }) {
			switch count := counts[op.Key]; {
			case count > 1:
				report("a write that was sent once took effect twice, or a scan repeated its row", op)
			case count == 1 && op.Outcome == Refused:
				report("a write was refused, and took effect", op)
			case count == 0 && op.Outcome == Done && op.Return < statement.Call:
				report("a write was lost, or a scan missed its row", op)
			}
		}
	}
}

// checkForwards wants reads and writes to get through at each node that a spell names.
func checkForwards(history History, report Report) {
	ops := history.done(Increment, Observe).where(func(op *Op) bool { return op.Session == 0 && !strings.HasPrefix(op.Key, "kv/") })
	for _, spell := range history.done(Bearable) {
		for _, node := range spell.Names {
			for _, kind := range []Kind{Increment, Observe} {
				if !slices.ContainsFunc(ops, func(op *Op) bool { return op.Node == node && op.Kind == kind && op.isWithin(spell) }) {
					report(fmt.Sprint(node, " forwarded no ", kind, ", though it could reach a majority"), spell)
				}
			}
		}
	}
}

// lives gives each life of a brief table, with all of its ops.
func lives(history History) map[*Op]History {
	ops, byLife := map[int64]History{}, map[*Op]History{}
	for _, op := range history {
		if slices.Contains([]Kind{Exhume, Drop, Configure, Describe, Use}, op.Kind) {
			ops[op.Session] = append(ops[op.Session], op)
		}
	}
	for _, life := range history.done(Life) {
		byLife[life] = ops[life.Session]
	}
	return byLife
}

// checkDrops wants a table's rows there until it is dropped, and then gone at one instant with the table.
func checkDrops(history History, report Report) {
	creates := history.where(func(op *Op) bool { return op.Kind == Create })
	for life, ops := range lives(history) {
		for _, op := range ops {
			if op.Outcome != Done && op.Return < life.Return && strings.Contains(op.Note, "there is no table") {
				report("a table was missing before anyone dropped it", life, op)
			}
		}
		var gone *Op // the first answer that said so. Ops are in the order of their answers
		for _, op := range ops.done(Exhume, Drop) {
			mayFollow := func(create *Op) bool {
				return create.Key == life.Key && create.Call < op.Return && (create.Outcome == Unknown || create.Return > life.Call)
			}
			switch {
			case op.Applied && gone != nil && op.Call > gone.Return:
				report("a row was read after its table was gone", gone, op)
			case op.Applied:
			case op.Return < life.Return:
				report("a table or its row was missing before anyone dropped it", life, op)
			case op.Kind == Exhume && op.Note == "" && !slices.ContainsFunc(creates, mayFollow):
				report("a table that was being dropped answered without its row", life, op)
			case gone == nil:
				gone = op
			}
		}
	}
}

// checkSettings wants an index or a feed to be there for all once it is for one, and to have every row.
func checkSettings(history History, report Report) {
	for life, ops := range lives(history) {
		asked := append(ops.where(func(op *Op) bool { return op.Kind == Configure }), &Op{})[0]
		// A description is of the map, which is ahead of the shards. A feed may be another life's.
		isOwn := func(op *Op) bool { return op.Kind != Use || op.Note == "index" }
		ops = ops.done(Configure, Describe, Use).where(func(op *Op) bool { return op.Return < life.Return && op.Note != anothersFeed })
		for _, op := range ops {
			if op.Applied && isOwn(op) && asked.Outcome == Refused {
				report("a change of settings was refused, and took effect", asked, op)
			}
			if op.Kind == Use && op.Applied && op.Size != briefRows {
				report("a new index or feed lacks a row, or repeats one", op)
			}
			for _, earlier := range ops {
				proves := earlier.Kind == Configure || earlier.Applied && (earlier.Kind == op.Kind || earlier.Kind == Use && isOwn(earlier))
				if proves && earlier.Return < op.Call && op.Kind != Configure && !op.Applied {
					report("an index or a feed was there, and then was not", earlier, op)
				}
			}
		}
	}
}

// checkRoom wants a refusal for want of disk space only for a write that adds data, and only while disks are full.
func checkRoom(history History, report Report) {
	shortages := history.done(Shortage)
	for _, op := range history.where(isOutOfRoom) {
		isAdding := slices.Contains([]Kind{Increment, WriteRows, Post, Deposit, Enqueue, Own, Gather, Inherit, Fill, Lease}, op.Kind)
		if !isAdding || !slices.ContainsFunc(shortages, op.overlaps) {
			report("this was refused for want of disk space, which was not due", op)
		}
	}
}

func isOutOfRoom(op *Op) bool {
	return op.Outcome == Refused && (op.Note == fmt.Sprint("error ", errQuotaExceeded) ||
		strings.Contains(op.Note, "database space exceeded") || strings.Contains(op.Note, "out of disk space"))
}
