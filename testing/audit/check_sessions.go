package main

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"time"
)

// checkSessionOrder wants a session's writes applied once and in the order sent, also across
// connections, and of each connection's writes a prefix.
func checkSessionOrder(history History, report Report) {
	shortages := history.done(Shortage)
	for _, listing := range history.done(ListQueue) {
		placeOf := map[int]int{}
		for _, name := range listing.Names {
			var sent, place int
			fmt.Sscanf(name, "%d-%d", &sent, &place)
			if _, isTwice := placeOf[sent]; isTwice {
				report("a create was applied twice: " + name)
			}
			placeOf[sent] = place
		}
		var applied, dropped *Op
		for _, op := range history.where(func(op *Op) bool { return op.Kind == Enqueue && op.Key == listing.Key }) {
			place, isApplied := placeOf[op.Sent]
			switch {
			case op.Outcome == Refused && isApplied:
				report("a refused create was applied", op)
			case op.Outcome == Refused:
			case !isApplied && op.Outcome == Unknown && (op.Size == tooManySteps || slices.ContainsFunc(shortages, op.overlaps)): // its refusal may have been lost
			case !isApplied && op.Outcome == Done:
				report("an acknowledged create was lost", op)
			case !isApplied:
				dropped = op
			case dropped != nil && dropped.Connection == op.Connection:
				report("a create was applied, but not one sent before it", dropped, op)
			case applied != nil && placeOf[applied.Sent] > place:
				report("creates were applied out of order", applied, op)
			}
			if isApplied {
				applied = op
			}
		}
	}
}

// checkWatches wants an event before any reply that shows the change, also after a move.
func checkWatches(history History, report Report) {
	type watch struct {
		session int64
		path    string
	}
	setBy := map[watch]*Op{}
	for _, op := range history.done(Increment, Observe, Notified) {
		own := watch{op.Session, op.Key}
		if set := setBy[own]; set != nil && op.Kind != Notified && op.Counts[0].N > set.Counts[0].N {
			report("a reply showed a change before its event came", set, op)
			delete(setBy, own)
		}
		if op.Watch {
			setBy[own] = op
		} else if op.Kind == Notified {
			delete(setBy, own)
		}
	}
}

// checkListeners wants a persistent watch's event before any reply that shows the change: one for
// each change while its client is connected, and at least one for a node that changed while it moved.
func checkListeners(history History, report Report) {
	ops := history.done(Listen, Heard, Observe, ListOwners)
	for session, listen := range bySession(ops.done(Listen)) {
		shownBy, heard := map[string]*Op{}, map[string]int64{}
		own := ops.where(func(op *Op) bool { return op.Session == session })
		for _, op := range own[slices.Index(own, listen)+1:] {
			before := shownBy[op.Key]
			hasMoved := before != nil && before.Connection != op.Connection
			switch {
			case op.Kind == Heard:
				heard[op.Key]++
				continue
			case before == nil:
			case op.Kind == Observe:
				if changes := op.Counts[0].N - before.Counts[0].N; heard[op.Key] < min(changes, 1) || !hasMoved && heard[op.Key] != changes {
					report(fmt.Sprint(heard[op.Key], " events came between these replies"), before, op)
				}
			case heard[owners] == 0 || listen.Size == recursive && !hasMoved: // or else it was told to list again
				for _, name := range slices.Concat(before.Names, op.Names) {
					if slices.Contains(before.Names, name) != slices.Contains(op.Names, name) && heard[owners+"/"+name] == 0 {
						report("no event for "+name+" came between these replies", before, op)
					}
				}
			}
			shownBy[op.Key] = op
			maps.DeleteFunc(heard, func(key string, _ int64) bool { return key == op.Key || path.Dir(key) == op.Key })
		}
	}
}

func bySession(history History) map[int64]*Op {
	ops := map[int64]*Op{}
	for _, op := range history {
		ops[op.Session] = op
	}
	return ops
}

func closes(history History) map[int64]*Op {
	return bySession(history.where(func(op *Op) bool { return op.Kind == Close }))
}

// checkSessionsLive wants no session ended while its client is trying, nor before its timeout.
func checkSessionsLive(history History, report Report) {
	abandoned, closed, listings := bySession(history.done(Abandon)), closes(history), history.done(ListOwners)
	for _, op := range history.done(Expired) {
		if abandoned[op.Session] == nil {
			report("a session expired though its client kept trying every node", op)
		}
	}
	for _, own := range history.done(Own) {
		safeUntil := time.Duration(1 << 62)
		if closing := closed[own.Session]; closing != nil {
			safeUntil = min(closing.Call, own.Call+own.Timeout)
		} else if abandoned[own.Session] != nil {
			safeUntil = own.Call + own.Timeout
		}
		for _, listing := range listings {
			if listing.Call > own.Return && listing.Return < safeUntil && !slices.Contains(listing.Names, own.Key) {
				report("a live session lost its ephemeral node", own, listing)
				break
			}
		}
	}
}

// checkEphemeralsGo wants an ended session's node gone, and gone for good.
func checkEphemeralsGo(history History, report Report) {
	abandoned, listings := bySession(history.done(Abandon)), history.done(ListOwners)
	ended := bySession(history.done(Close, Expired))
	for _, own := range history.done(Own) {
		end := ended[own.Session]
		for _, listing := range listings {
			isListed := slices.Contains(listing.Names, own.Key)
			if isListed && (end != nil && end.Return < listing.Call || listing.Final && abandoned[own.Session] != nil) {
				report("an ephemeral node outlived its session", own, listing)
				break
			}
			if !isListed && listing.Call > own.Return && (end == nil || listing.Return < end.Return) {
				end = listing
			}
		}
	}
}
