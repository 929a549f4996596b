package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Forgeries for the checks of ledgers, leases, restores and rights.

func hasChanges(count int) func(*Op) bool {
	return func(op *Op) bool { return len(op.Changes) >= count }
}

func isApplied(op *Op) bool { return op.Applied }

func isByIndex(op *Op) bool { return op.Colours != nil }

func postTwice(h History)   { h.forge(h.last(Query, on("t"), hasChanges(1))).Changes[0].Version++ }
func inventValue(h History) { h.forge(h.last(Query, hasChanges(1))).Changes[0].Value = -1 }

func ignoreCondition(h History) {
	h.forge(h.last(Post, on(etcdLedger), isApplied, hasChanges(1))).Changes[0].IfVersion = new(uint64(1))
}

func hideIndexedRow(h History) {
	query := h.forge(h.last(Query, isByIndex, isFinal))
	query.Changes = query.Changes[1:]
}

func showOldRow(h History) {
	query := h.forge(h.last(Query, on("t"), isFinal))
	query.Changes = h.done(Query).where(on("t")).where(hasChanges(10))[0].Changes
}

func repeatScannedRow(h History) {
	query := h.forge(h.last(Query, on("t"), isFinal, func(op *Op) bool { return !isByIndex(op) }))
	query.Changes = append(query.Changes, query.Changes[0])
}

func misdateRange(h History) { h.forge(h.last(Query, on(etcdLedger), isFinal)).Version /= 2 }

// midstream is a response from the middle of a watch that has been told of every key.
func midstream(h History, ledger string, matches func(*Op) bool) *Op {
	ops := h.done(Watched).where(func(op *Op) bool { return strings.HasPrefix(op.Key, ledger) })
	ops = ops.where(func(op *Op) bool { return op.Session == ops[0].Session && len(op.Changes) > 0 && matches(op) })
	return ops[len(ops)/2]
}

func writesFirst(op *Op) bool { return op.Changes[0].Value != 0 }

func skipChange(ledger string) func(History) {
	return func(h History) {
		response := h.forge(midstream(h, ledger, writesFirst))
		response.Changes = response.Changes[1:]
	}
}

func repeatResponse(h History) {
	response := h.forge(midstream(h, "t", writesFirst))
	response.Changes = append(response.Changes, response.Changes...)
}

// A watch says that it has caught up, and never gives its last changes.
func endEarly(h History) {
	last := h.last(Watched, on(etcdLedger), hasChanges(1), func(op *Op) bool { return op.Watch && op.Changes[0].Value != 0 })
	h.forge(last).Changes = nil
}

func swapChanges(h History) {
	spansWrites := func(op *Op) bool { return op.Changes[0].Version != op.Changes[len(op.Changes)-1].Version }
	slices.Reverse(h.forge(midstream(h, "kv", spansWrites)).Changes)
}

func expireEarly(h History) {
	changeLives(h, func(ttl time.Duration) time.Duration { return ttl * 10 })
}
func neverExpire(h History) {
	changeLives(h, func(ttl time.Duration) time.Duration { return max(ttl, 1) })
}

func changeLives(h History, change func(time.Duration) time.Duration) {
	for i, op := range h {
		if own := *op; op.Kind == Post {
			own.Timeout = change(op.Timeout)
			h[i] = &own
		}
	}
}

// forgeFenced changes every attempt of the last write with a token that was applied.
func forgeFenced(h History, change func(*Op)) {
	id := h.last(Post, isApplied, func(op *Op) bool { return op.Token != 0 }).WriteID
	for _, op := range h.where(func(op *Op) bool { return op.WriteID == id }) {
		change(h.forge(op))
	}
}

func lowerToken(h History)   { forgeFenced(h, func(op *Op) { op.Token = 1 }) }
func fenceHighest(h History) { forgeFenced(h, func(op *Op) { op.Token, op.Applied = 1<<60, false }) }

func loseLeasedKey(h History) { h.forge(h.last(ListLeased)).Names = nil }
func refuseRenewal(h History) { h.forge(h.last(Renew)).Applied = false }
func holdTogether(h History)  { h.forge(h.last(Hold)).Call = 0 }

func keepLeasedKey(h History) {
	listing := h.forge(h.last(ListLeased))
	listing.Names = append(listing.Names, h.last(Revoke).Key)
}

func restoreTooMuch(h History)   { h.forge(h.last(Observe, isRestored, on("plain"))).Moment = 1 }
func restoreTooLittle(h History) { h.forge(h.done(Observe).where(isRestored)[0]).Counts[0].N-- }

func restoreWithNoLeap(h History) { h.forge(h.last(Query, isRestoredRange)).Version = 1 }

// The first restore is of the latest moment, so its newest key is in no other.
func restoreAKeyOfAnotherMoment(h History) {
	ranges := h.done(Query).where(isRestoredRange)
	late := slices.MaxFunc(ranges[0].Changes, func(a, b Change) int { return cmp.Compare(a.Version, b.Version) })
	op := h.forge(ranges[len(ranges)-1])
	op.Changes = append(slices.DeleteFunc(op.Changes, func(it Change) bool { return it.Key == late.Key }), late)
}

func letIn(h History) { h.forge(h.where(isTrespass)[0]).Outcome = Done }

func isLarge(op *Op) bool { return op.Size > 2000 }

// toldOfDeletion is the first watcher's response that has the last large deletion.
func toldOfDeletion(h History) (response *Op, isOfIt func(Change) bool) {
	sweep := h.last(Sweep, isLarge)
	isOfIt = func(it Change) bool { return it.Version == sweep.Version }
	return h.last(Told, on(bulk), func(op *Op) bool { return slices.ContainsFunc(op.Changes, isOfIt) }), isOfIt
}

// Part of a deletion comes in a response of its own.
func splitDeletion(h History) {
	response, isOfIt := toldOfDeletion(h)
	at, cut := slices.Index(h, response), slices.IndexFunc(response.Changes, isOfIt)+1
	first, second := *response, *response
	first.Changes, second.Changes = response.Changes[:cut], response.Changes[cut:]
	h[at-1], h[at] = &first, &second
}

func hideDeletedKey(h History) {
	response, isOfIt := toldOfDeletion(h)
	at := slices.IndexFunc(response.Changes, isOfIt)
	own := h.forge(response)
	own.Changes = slices.Delete(own.Changes, at, at+1)
}

func miscountDeletion(h History) { h.forge(h.last(Sweep, isLarge)).Size-- }
func tearRange(h History)        { h.forge(h.last(Census, isLarge)).Digest++ }
func applyRefusedFill(h History) { h.forge(h.last(Fill, isLarge)).Outcome = Refused }
func staleRange(h History)       { h.forge(h.last(Census, isFinal)).Version /= 2 }
func loseHeirloom(h History)     { h.forge(h.last(Headcount)).Names = nil }

// Each revoking is answered at the revision that gave its lease the keys.
func revokeEarly(h History) {
	fills := bySession(h.done(Fill))
	for _, op := range h.done(Evict).where(func(op *Op) bool { return fills[op.Session] != nil }) {
		h.forge(op).Version = fills[op.Session].Version
	}
}

func keepCrowd(h History) { h.forge(h.last(Headcount)).Counts = []Count{{h.last(Gather).Key, 1}} }

func thinCrowd(h History) {
	for _, op := range h.done(Headcount).where(func(op *Op) bool { return len(op.Counts) > 0 }) {
		h.forge(op).Counts[0].N--
	}
}

func refuseDeposit(h History) { h.forge(h.last(Deposit)).Outcome = Refused }
func depositTwice(h History)  { h.forge(h.last(Statement)).Counts[0].N++ }
func loseDeposit(h History)   { h.forge(h.done(Deposit)[0]).Key = "absent" }

func silenceForwarder(h History) { h.forge(h.last(Bearable)).Names[0] = "absent" }

func isAbsent(op *Op) bool { return !op.Applied }

func exhume(h History) { h.forge(h.last(Exhume, isAbsent)).Applied = true }

func denyTable(h History) {
	life := h.last(Life)
	read := h.forge(h.last(Exhume, isApplied, func(op *Op) bool { return op.Return < life.Call }))
	read.Session, read.Applied, read.Note = life.Session, false, "no such table"
}

// No name is used again, and yet reads after a drop find an empty table.
func sweepBeforeDrop(h History) {
	for _, create := range h.where(func(op *Op) bool { return op.Kind == Create }) {
		h.forge(create).Key = "another"
	}
}

// forgeChange falsifies the last life whose index was asked for, answered and used.
func forgeChange(h History, kind Kind, change func(*Op)) {
	answered := bySession(h.done(Configure))
	use := h.last(Use, isApplied, func(op *Op) bool {
		return op.Note == "index" && answered[op.Session] != nil && answered[op.Session].Return < op.Call
	})
	change(h.forge(h.last(kind, func(op *Op) bool { return op.Session == use.Session })))
}

func refuseChange(h History) { forgeChange(h, Configure, func(op *Op) { op.Outcome = Refused }) }
func forgetChange(h History) { forgeChange(h, Use, func(op *Op) { op.Applied = false }) }
func skipShard(h History)    { forgeChange(h, Use, func(op *Op) { op.Size-- }) }

func refuseForRoom(kind Kind, areDisksFull bool) func(History) {
	return func(h History) {
		op := h.forge(h.last(kind))
		op.Outcome, op.Note = Refused, fmt.Sprint("error ", errQuotaExceeded)
		if spell := h.forge(h.last(Fault)); areDisksFull {
			spell.Kind, spell.Call = Shortage, 0
		}
	}
}

// deafen loses events below a node: those that a client is told when it has moved, or the others.
func deafen(below string, isCatchingUp bool) func(History) {
	return func(h History) {
		answeredOn := map[int64]int{}
		for i, op := range h {
			hasMoved := op.Connection != answeredOn[op.Session]
			if op.Kind == Heard && strings.HasPrefix(op.Key, below+"/") && hasMoved == isCatchingUp {
				h[i] = &Op{}
			} else if op.Kind != Heard && op.Outcome == Done {
				answeredOn[op.Session] = op.Connection
			}
		}
	}
}

// Events come just after the replies that show their changes.
func hearLate(h History) {
	lastAt := map[int64]int{}
	for i, op := range h {
		if before := h[lastAt[op.Session]]; op.Kind == Observe && before.Kind == Heard && before.Key == op.Key {
			h[lastAt[op.Session]], h[i] = op, before
		}
		lastAt[op.Session] = i
	}
}
