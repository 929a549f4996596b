package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// revision is all that one revision did to the bulk keys, as a watcher was told.
type revision struct {
	changes []Change
	toldBy  *Op
}

// revisionsOf wants each revision in one response, in order, and with each key once.
func revisionsOf(responses History, report Report) map[uint64]*revision {
	revisions, last := map[uint64]*revision{}, uint64(0)
	for _, op := range responses {
		for _, change := range op.Changes {
			own := revisions[change.Version]
			if change.Version < last || own != nil && own.toldBy != op {
				report(fmt.Sprint("revisions came out of order, or one came apart, at ", change), op)
			}
			if last = change.Version; own == nil {
				own = &revision{toldBy: op}
				revisions[last] = own
			}
			own.changes = append(own.changes, change)
		}
	}
	for _, own := range revisions {
		slices.SortFunc(own.changes, func(a, b Change) int { return cmp.Compare(a.Key, b.Key) })
	}
	return revisions
}

// bulkRevisions gives what the first watcher was told, and wants the others told their part of the same.
func bulkRevisions(history History, report Report) map[uint64]*revision {
	watches := map[int64]History{}
	for _, op := range history.done(Told) {
		watches[op.Session] = append(watches[op.Session], op)
	}
	var whole map[uint64]*revision
	for _, session := range sortedKeys(watches) {
		responses := watches[session]
		own, end := revisionsOf(responses, report), responses[len(responses)-1]
		if whole == nil {
			whole = own
		}
		if !end.Final || !end.Applied {
			report("a watch did not reach the end", end)
		}
		for number, it := range own {
			if whole[number] == nil {
				report(fmt.Sprint("only some watchers were told of revision ", number), it.toldBy)
			}
		}
		for number, it := range whole {
			due := slices.DeleteFunc(slices.Clone(it.changes), func(it Change) bool { return !strings.HasPrefix(it.Key, end.Key) })
			if told := cmp.Or(own[number], &revision{toldBy: end}); !slices.Equal(due, told.changes) {
				report(fmt.Sprint("watchers differ about revision ", number, ": ", len(due), " changes and ", len(told.changes)), it.toldBy, told.toldBy)
			}
		}
	}
	return whole
}

// checkBulk plays what the watchers were told, and wants every answer to fit that at its revision.
func checkBulk(history History, report Report) {
	revisions, answers := bulkRevisions(history, report), map[uint64]History{}
	fills, underLease, revoked := map[int64]*Op{}, map[int64]*Op{}, map[int64]*Op{}
	var unanswered History
	for _, op := range history {
		switch {
		case op.Kind == Fill:
			fills[op.Changes[0].Value], underLease[op.Session] = op, op
		case op.Kind == Evict && op.Outcome != Refused:
			revoked[op.Session] = op
		case op.Kind == Sweep && op.Outcome == Unknown:
			unanswered = append(unanswered, op)
		}
	}
	for _, op := range history.done(Fill, Sweep, Evict, Census) {
		answers[op.Version] = append(answers[op.Version], op)
	}
	for number := range revisions {
		answers[number] = append(answers[number], History{}...)
	}

	type held struct {
		Change
		puts, fingerprint uint64
	}
	keys, filledAt := map[string]held{}, map[int64]uint64{}
	tally := func(matches func(held) bool) (size int, digest uint64) {
		for _, it := range keys {
			if matches(it) {
				size, digest = size+1, digest+it.fingerprint
			}
		}
		return size, digest
	}
	within := func(scope string) func(held) bool {
		return func(it held) bool { return strings.HasPrefix(it.Key, scope) }
	}
	for _, number := range sortedKeys(answers) {
		own, leases := cmp.Or(revisions[number], &revision{}), map[int64]bool{}
		for _, change := range own.changes {
			before, isThere := keys[change.Key]
			if change.Value != 0 {
				keys[change.Key] = held{change, before.puts + 1, fingerprint(change, before.puts+1)}
			} else if delete(keys, change.Key); isThere {
				leases[before.Lease] = true
			} else {
				report(fmt.Sprint("a key that was not there was deleted: ", change), own.toldBy)
			}
		}
		isSweep := func(op *Op) bool {
			left, _ := tally(within(op.Key))
			isOutside := func(it Change) bool { return it.Value != 0 || !strings.HasPrefix(it.Key, op.Key) }
			return left == 0 && (op.Outcome == Done && op.Size == 0 || !slices.ContainsFunc(own.changes, isOutside))
		}
		isExplained := len(own.changes) == 0
		if !isExplained && own.changes[0].Value != 0 {
			value := own.changes[0].Value
			fill, differs := fills[value], func(it Change) bool { return it.Value != value }
			isExplained = fill != nil && fill.Outcome != Refused && filledAt[value] == 0 &&
				fill.Size == len(own.changes) && !slices.ContainsFunc(own.changes, differs)
			filledAt[value] = number
		}
		for _, op := range answers[number] {
			switch op.Kind {
			case Fill:
				if filledAt[op.Changes[0].Value] != number {
					report("an acknowledged transaction is not at its revision", op)
				}
			case Sweep:
				if !isSweep(op) || op.Size > 0 && op.Size != len(own.changes) {
					report(fmt.Sprint("a deletion was not whole at its revision, which has ", len(own.changes), " changes"), op)
				}
				isExplained = isExplained || op.Size > 0
			case Evict:
				if left, _ := tally(func(it held) bool { return it.Lease == op.Session }); left > 0 {
					report(fmt.Sprint(left, " keys outlived the revoking of their lease"), op)
				}
			case Census:
				if size, digest := tally(within(op.Key)); size != op.Size || digest != op.Digest {
					report(fmt.Sprint("a range is not as watchers were told, who make it ", size, " keys"), op)
				}
			}
		}
		if !isExplained && len(leases) == 1 && !leases[0] {
			lease := sortedKeys(leases)[0]
			revoke := revoked[lease]
			isExplained = own.toldBy.Return > underLease[lease].Timeout || revoke != nil && revoke.Call < own.toldBy.Return
		}
		if !isExplained {
			at := slices.IndexFunc(unanswered, func(op *Op) bool { return op.Call < own.toldBy.Return && op.Key != bulk && isSweep(op) })
			if at < 0 {
				at = slices.IndexFunc(unanswered, func(op *Op) bool { return op.Call < own.toldBy.Return && isSweep(op) })
			}
			if at < 0 {
				report(fmt.Sprint("revision ", number, " is no whole write, or one that was refused or had been applied"), own.toldBy)
			} else {
				unanswered = slices.Delete(unanswered, at, at+1)
			}
		}
	}
	if left, _ := tally(func(it held) bool { return it.Lease != 0 }); left > 0 {
		report(fmt.Sprint(left, " keys outlived their leases"))
	}
}

// checkRevisions wants no answer to bear a revision below one that had been seen when it was asked for.
func checkRevisions(history History, report Report) {
	seenBy := func(op *Op) uint64 {
		if op.Kind == Told && len(op.Changes) > 0 {
			return op.Changes[len(op.Changes)-1].Version
		}
		return op.Version
	}
	seen, highest := history.done(Fill, Sweep, Evict, Census, Told), &Op{}
	asked := history.done(Fill, Sweep, Evict, Census).where(func(op *Op) bool { return !op.Applied })
	slices.SortFunc(asked, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	for _, op := range asked {
		for ; len(seen) > 0 && seen[0].Return < op.Call; seen = seen[1:] {
			if seenBy(seen[0]) > seenBy(highest) {
				highest = seen[0]
			}
		}
		if op.Version < seenBy(highest) || op.Version == seenBy(highest) && op.Kind == Fill {
			report("an answer is older than one that came before it was asked for", highest, op)
		}
	}
}

// checkCrowds wants a session's thousands of nodes whole while it lives, and then all gone for good,
// but for those that another has made its own.
func checkCrowds(history History, report Report) {
	closed, listings := closes(history), history.done(Headcount)
	for _, crowd := range history.where(func(op *Op) bool { return op.Kind == Gather }) {
		safeUntil, closing := crowd.Call+crowd.Timeout, closed[crowd.Session]
		if closing != nil {
			safeUntil = min(safeUntil, closing.Call)
		}
		fewest, hasBeenSeen := int64(crowdSize), false
		for _, listing := range listings { // they are one session's, and then the last
			var size int64
			if at := slices.IndexFunc(listing.Counts, func(it Count) bool { return it.Key == crowd.Key }); at >= 0 {
				size = listing.Counts[at].N
			}
			hasBeenSeen = hasBeenSeen || size > 0 || crowd.Outcome == Done && listing.Call > crowd.Return
			isOver := listing.Final || crowd.Outcome == Refused || closing != nil && closing.Outcome == Done && closing.Return < listing.Call
			if size > fewest || size > 0 && isOver {
				report("ephemeral nodes outlived their session, came back, or were made by a refused multi", crowd, listing)
				break
			} else if hasBeenSeen && size < crowdSize && listing.Return < safeUntil {
				report("a live session lacks some of its ephemeral nodes", crowd, listing)
				break
			} else if hasBeenSeen {
				fewest = size
			}
		}
	}
	for _, taken := range history.done(Inherit) {
		for _, listing := range listings {
			if listing.Call > taken.Return && !slices.Contains(listing.Names, taken.Key) {
				report("a session's end deleted another's node", taken, listing)
				break
			}
		}
	}
}
