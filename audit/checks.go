package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Report takes one violation, with the ops that prove it.
type Report func(what string, proof ...*Op)

// Check tests one promise. Its forgeries each falsify a good history, and it must catch them all.
type Check struct {
	name      string
	check     func(History, Report)
	forgeries []func(History)
}

var checks = []Check{
	{"saved", checkSaved, []func(History){loseLastWrite, repeatCount}},
	{"one-order", checkOneOrder, []func(History){staleRead, earlyEvent, swapRequests}},
	{"rows", checkRows, []func(History){reviveDeletedRow, reuseVersion}},
	{"replicas-agree", checkReplicasAgree, []func(History){changeDigest}},
	{"at-most-once", checkAtMostOnce, []func(History){applyTwice}},
	{"same-answer", checkSameAnswer, []func(History){changeRetry}},
	{"majority", checkMajority, []func(History){writeInOutage}},
	{"serves", checkServes, []func(History){stall}},
	{"session-order", checkSessionOrder, []func(History){swapCreates, loseCreate}},
	{"watches", checkWatches, []func(History){loseEvent}},
	{"sessions-live", checkSessionsLive, []func(History){loseEphemerals}},
	{"ephemerals-go", checkEphemeralsGo, []func(History){keepEphemeral}},
	{"no-anomaly", checkNoAnomaly, []func(History){crash}},
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// violations returns the first few in full, and how many there are.
func (c Check) violations(history History) (text string, count int) {
	c.check(history, func(what string, proof ...*Op) {
		if count++; count <= 3 {
			text += fmt.Sprintf("  BROKEN %s: %s\n", c.name, what)
			for _, op := range proof[:min(len(proof), 8)] {
				text += fmt.Sprintf("      %v\n", op)
			}
		}
	})
	return text, count
}

// judge describes every violation, and is empty if there is none.
func judge(history History) (text string) {
	isWhole := len(history.done(Verify)) > 0
	for _, c := range checks {
		if !isWhole && (c.name == "saved" || c.name == "rows") {
			continue // these need the last reads
		}
		if found, count := c.violations(history); count > 0 {
			text += fmt.Sprintf("%s  (%d in all)\n", found, count)
		}
	}
	return text
}

// missedForgeries names the forgeries of a good history that its checks let pass.
func missedForgeries(history History) (missed []string, tried int) {
	for _, c := range checks {
		for i, forge := range c.forgeries {
			forged := slices.Clone(history)
			forge(forged)
			if _, count := c.violations(forged); count == 0 {
				missed = append(missed, fmt.Sprint(c.name, " #", i+1))
			}
			tried++
		}
	}
	return missed, tried
}

// forge replaces an op with a copy that may be changed.
func (history History) forge(op *Op) *Op {
	own := *op
	own.Counts, own.Names, own.Rows = slices.Clone(op.Counts), slices.Clone(op.Names), slices.Clone(op.Rows)
	history[slices.Index(history, op)] = &own
	return &own
}

func (history History) last(kind Kind, matches ...func(*Op) bool) *Op {
	ops := history.done(kind)
	for _, match := range matches {
		ops = ops.where(match)
	}
	return ops[len(ops)-1]
}

func isFinal(op *Op) bool { return op.Final }

func on(key string) func(*Op) bool { return func(op *Op) bool { return op.Key == key } }

func loseLastWrite(h History) { h.forge(h.last(Observe, isFinal, on("once"))).Counts[0].N-- }
func applyTwice(h History)    { h.forge(h.last(Observe, isFinal, on("once"))).Counts[0].N++ }
func repeatCount(h History)   { h.forge(h.last(Increment, on("plain/0"))).Counts[0].N = 1 }
func staleRead(h History)     { h.forge(h.last(Observe, on("plain"))).Counts[0].N-- }
func earlyEvent(h History)    { h.forge(h.last(Notified)).Return = 0 }
func changeDigest(h History)  { h.forge(h.last(Verify)).Names[0] = "other" }
func loseCreate(h History)    { h.forge(h.last(ListQueue)).Names[0] = "0-0" }
func loseEvent(h History)     { h.forge(h.done(Notified)[0]).Outcome = Unknown }
func crash(h History)         { h.forge(h.last(Fault)).Kind = Anomaly }

func loseEphemerals(h History) { h.forge(h.last(ListOwners)).Names = nil }

func keepEphemeral(h History) {
	listing := h.forge(h.last(ListOwners))
	listing.Names = append(listing.Names, fmt.Sprint(h.last(Close).Session))
}

// A pipelined read shows a write to its node that the session sent just after it.
func swapRequests(h History) {
	ops := h.done(Increment, Observe)
	for i, write := range ops[1:] {
		if read := ops[i]; write.Kind == Increment && write.Session != 0 && read.Kind == Observe &&
			read.Session == write.Session && read.Key == write.Key {
			h.forge(read).Sent, h.forge(write).Sent = write.Sent, read.Sent
			return
		}
	}
}

// The last read of a partition shows a row that was put, and then certainly deleted.
func reviveDeletedRow(h History) {
	puts := map[string]*Op{}
	for _, op := range h.writes(WriteRows).where(func(op *Op) bool { return op.Applied }) {
		put, own := puts[op.Key], op.Mutations[0]
		if own.Change == "put" {
			puts[op.Key] = op
		} else if put != nil && put.Return < op.Call && put.Mutations[0].Sort == own.Sort {
			h.forge(h.last(ReadRows, on(op.Key))).Rows = []Row{{own.Sort, put.Mutations[0].Value, put.Version}}
			return
		}
	}
}

// One partition's versions all become the same, in writes, conditions and reads alike.
func reuseVersion(h History) {
	key := h.done(WriteRows).where(func(op *Op) bool { return op.Key[0] == 'r' })[100].Key
	for _, op := range h.where(on(key)) {
		if op = h.forge(op); op.Kind == ReadRows {
			op.Outcome = Unknown
		}
		op.Version, op.Mutations = 1, slices.Clone(op.Mutations)
		for i := range op.Mutations {
			op.Applied, op.Mutations[i].IfVersion = true, nil
		}
	}
}

func changeRetry(h History) {
	seen := map[string]bool{}
	h.forge(h.last(Increment, func(op *Op) bool {
		isRetry := seen[op.WriteID]
		seen[op.WriteID] = op.WriteID != ""
		return isRetry
	})).Version++
}

func writeInOutage(h History) {
	outage, write := h.forge(h.last(Fault)), h.last(Enqueue)
	outage.Kind, outage.Call, outage.Return = Outage, write.Call-1, write.Return+1
}

func stall(h History) {
	spell := h.forge(h.last(Fault))
	spell.Kind, spell.Return = Bearable, spell.Call
}

func swapCreates(h History) {
	write := h.last(Enqueue)
	listing := h.forge(h.last(ListQueue, on(write.Key)))
	for i, name := range listing.Names {
		if prefix := fmt.Sprint(write.Sent, "-"); name[:min(len(name), len(prefix))] == prefix {
			listing.Names[i] = prefix + "0"
		}
	}
}
