package main

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// checkSaved wants every counter to end no lower than anything that a client was shown.
func checkSaved(history History, report Report) {
	highest, shownBy := map[string]int64{}, map[string]*Op{}
	ops := history.done(Increment, Observe)
	for _, op := range ops {
		for _, count := range op.Counts {
			if count.N > highest[count.Key] && !op.Final {
				highest[count.Key], shownBy[count.Key] = count.N, op
			}
		}
	}
	unread := map[string]bool{}
	for key := range highest {
		unread[key] = true
	}
	for _, op := range ops.where(func(op *Op) bool { return op.Final }) {
		for _, count := range op.Counts {
			if delete(unread, count.Key); count.N < highest[count.Key] {
				report("a write was lost", shownBy[count.Key], op)
			}
		}
	}
	if len(unread) > 0 {
		report(fmt.Sprint("these could not be read at the end: ", sortedKeys(unread)))
	}
	madeBy := map[Count]*Op{}
	for _, op := range history.writes(Increment).done(Increment) {
		if other := madeBy[op.Counts[0]]; other != nil {
			report("two writes made the same count, so one was rolled back", other, op)
		}
		madeBy[op.Counts[0]] = op
	}
}

// checkAtMostOnce is exact for the counters whose writes have IDs, since those are all answered.
func checkAtMostOnce(history History, report Report) {
	possible := map[string]int64{}
	for _, op := range history.writes(Increment) {
		if op.Outcome != Refused {
			possible[op.Key]++
		}
	}
	for _, op := range history.done(Increment, Observe) {
		for _, count := range op.Counts {
			if count.N > possible[count.Key] {
				report(fmt.Sprint("only ", possible[count.Key], " writes to ", count.Key,
					" were sent and not refused, so one was applied twice or after its refusal"), op)
			}
		}
	}
}

func checkSameAnswer(history History, report Report) {
	first := map[string]*Op{}
	for _, op := range history.done(Increment, WriteRows, Post).where(func(op *Op) bool { return op.WriteID != "" }) {
		if other := first[op.WriteID]; other == nil {
			first[op.WriteID] = op
		} else if other.Applied != op.Applied || other.Version != op.Version || !reflect.DeepEqual(other.Counts, op.Counts) {
			report("a retry got another answer", other, op)
		}
	}
}

func (op *Op) isWithin(span *Op) bool { return op.Call > span.Call && op.Return < span.Return }

func (op *Op) overlaps(span *Op) bool { return op.Return > span.Call && op.Call < span.Return }

// checkMajority also wants a long outage to be met with refusals, if any node is up to give them.
func checkMajority(history History, report Report) {
	writes := slices.Concat(history.writes(Increment), history.writes(WriteRows), history.writes(Post), history.done(Enqueue, Healthy, Deposit))
	for _, outage := range history.done(Outage) {
		outcomes := map[Outcome]int{}
		for _, op := range writes.where(func(op *Op) bool { return op.isWithin(outage) }) {
			if outcomes[op.Outcome]++; op.Outcome == Done {
				report("a write was acknowledged, or a node was healthy, without a majority", outage, op)
			}
		}
		if outage.Return-outage.Call > 5*time.Second && outcomes[Unknown] > 100 && outcomes[Refused] == 0 {
			report("writes were left in doubt, and none was refused", outage)
		}
	}
}

// checkServes wants reads and writes in all three databases to get through while a minority is faulty.
func checkServes(history History, report Report) {
	ops := history.done(Increment, Observe)
	for _, spell := range history.done(Bearable) {
		served := map[string]bool{}
		for _, op := range ops.where(func(op *Op) bool { return op.isWithin(spell) }) {
			served[fmt.Sprint(op.Kind, op.Session == 0, strings.HasPrefix(op.Key, "kv/"))] = true
		}
		if len(served) < 6 {
			report("a database did not serve, though it had a majority", spell)
		}
	}
}

func checkReplicasAgree(history History, report Report) {
	for _, op := range history.done(Verify) {
		if !op.Applied || len(op.Names) < 5 || slices.Min(op.Names) != slices.Max(op.Names) {
			report("the replicas were not seen to agree", op)
		}
	}
}

func checkNoAnomaly(history History, report Report) {
	for _, op := range history.done(Anomaly) {
		report(fmt.Sprint("at ", op.Call, ": ", op.Note))
	}
}
