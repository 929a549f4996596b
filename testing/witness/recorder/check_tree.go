package main

// A tree's steps are known, so a watcher must hear exactly their events, whatever befalls the replica behind its connection.

import (
	"fmt"
	"slices"
)

type treeChecker struct {
	*Tree
	*timeline
}

// hearing is what came of one watcher's record: how much of it was right, what was wrong with the next item, and what it tells of the steps' times.
type hearing struct {
	right   int
	problem string
	learnt  lessons
}

func (c *checker) checkTree(recorded *Tree) {
	t := treeChecker{newTree(recorded.Root), newTimeline(recorded.Root)}
	var zxid int64
	for _, s := range recorded.Steps[1:] {
		c.expect("trees", t.Tree.extend(s) == 0, "zk: a write took effect that should have failed", *s)
		t.steps = append(t.steps, &step{version: uint64(len(t.steps)), bounds: bounds{early: s.Start, late: s.End}})
		if s.Zxid != 0 {
			c.expect("zk-order", s.Zxid > zxid, "zk: zxids fall", recorded.Root, *s)
			zxid = s.Zxid
		}
	}
	// The owner may have lost track of what came after its last step.
	for _, w := range recorded.Watchers {
		w.Heard = slices.DeleteFunc(w.Heard, func(it Heard) bool { return it.At >= t.last().early })
	}
	// What one watcher has seen, no other may miss later. So all are heard twice.
	var learnt lessons
	for _, w := range recorded.Watchers {
		learnt = append(learnt, t.hear(w).learnt...)
	}
	learnt.apply()
	t.propagate()
	for _, w := range recorded.Watchers {
		h := t.hear(w)
		if c.judged["tree-watches"] += h.right; h.problem != "" {
			c.expect("tree-watches", false, "zk: "+h.problem, t.evidence(w, h.right)...)
		}
	}
}

func (t treeChecker) evidence(w *TreeWatcher, wrong int) []any {
	evidence := []any{w.Mode}
	for _, it := range slices.Backward(w.Heard[max(0, wrong-8) : wrong+1]) {
		text := fmt.Sprint(it.At, " ", it.Via, " ", it.Event)
		if read := it.Read; read != nil {
			text += fmt.Sprint(" ", read.Op, " ", read.Path, " ", read.SetsWatch, " ", read.Code)
		}
		evidence = append(evidence, text)
	}
	first, last := t.window(w.Heard[wrong].Sent, w.Heard[wrong].At)
	for _, s := range t.Steps[max(0, first-3) : max(first, last)+1] {
		evidence = append(evidence, fmt.Sprint(s.Start, s.End, s.events))
	}
	return evidence
}

func (t treeChecker) hear(w *TreeWatcher) (best hearing) {
	if w.Mode == oneTimeMode {
		return t.hearOneTime(w)
	}
	first, last := t.window(w.Sent, w.Since)
	for start := first; start <= last; start++ {
		if h := t.hearLasting(w, start); start == first || h.right > best.right {
			best = h
		}
	}
	// If it can have begun at several steps, it is not known which ones it heard of.
	if first != last {
		best.learnt = nil
	}
	return best
}

// place gives the first and the last step, from `least` on, that a read can have shown.
func (t treeChecker) place(it Heard, least int) (first, last int) {
	first, last = t.window(it.Sent, it.At)
	return t.narrow(max(first, least), last, func(s *step) bool { return t.fits(t.Steps[s.version].state, *it.Read) })
}

func (h *hearing) saw(t treeChecker, step int, it Heard) {
	h.learnt = append(h.learnt, func() { t.steps[step].before(it.At, it) })
}

func (h hearing) failing(problem string) hearing {
	h.problem, h.learnt = problem, nil
	return h
}

// hearLasting takes it that the watch was set just after the step `start`.
func (t treeChecker) hearLasting(w *TreeWatcher, start int) (h hearing) {
	type notice struct {
		TreeEvent
		step int
		at   int64
	}
	var due, told []notice
	next, least := start+1, start
	for _, it := range w.Heard {
		for ; len(due) == 0 && next < len(t.Steps); next++ {
			for _, e := range t.Steps[next].events {
				if w.Mode == recursiveMode && e.Kind != childrenChanged || w.Mode == persistentMode && e.Path == w.Path {
					due = append(due, notice{TreeEvent: e, step: next})
				}
			}
		}
		if it.Event != nil {
			if len(due) == 0 || due[0].TreeEvent != *it.Event || t.steps[due[0].step].early > it.At {
				return h.failing("a lasting watch on one connection has a gap, a repeat or a false event")
			}
			h.saw(t, due[0].step, it)
			due, told = due[1:], append(told, notice{step: due[0].step, at: it.At})
		} else {
			for ; len(told) > 0 && told[0].at < it.Sent; told = told[1:] {
				least = max(least, told[0].step)
			}
			first, last := t.place(it, least)
			if first > last {
				return h.failing("a read is stale or false")
			} else if len(due) > 0 && due[0].step <= first {
				return h.failing("a reply shows a change before its event")
			}
			least = first
			h.saw(t, first, it)
		}
		h.right++
	}
	return h
}

// firesBetween says whether a step after `from`, and up to `to`, fires the watch.
func (t treeChecker) firesBetween(watch oneTimeWatch, from, to int) bool {
	return from < to && slices.ContainsFunc(t.Steps[from+1:to+1], func(s *TreeStep) bool { return slices.ContainsFunc(s.events, watch.isFiredBy) })
}

func (t treeChecker) hearOneTime(w *TreeWatcher) (h hearing) {
	type span struct{ first, last int } // The steps at which a watch can have been set.
	armed, least, isResuming := map[oneTimeWatch]span{}, 0, false
	for _, it := range w.Heard {
		_, latest := t.window(it.At, it.At)
		switch {
		case it.Event != nil:
			// As in ZooKeeper, a deletion between two connections is told once for each kind of watch.
			isTrue := isResuming && it.Event.Kind == nodeDeleted
			for watch, set := range armed {
				if watch.isFiredBy(*it.Event) {
					isTrue = isTrue || t.firesBetween(watch, set.first, latest)
					delete(armed, watch)
				}
			}
			if !isTrue {
				return h.failing("an event is for no watch, or of no change")
			}
		case it.Read == nil:
			isResuming = true
		default:
			first, last := t.place(it, least)
			if first > last {
				return h.failing("a read is stale or false")
			}
			for watch, set := range armed {
				// As in ZooKeeper, a node that came and went between two connections is not told of.
				if isResuming && watch.kind == absenceWatch {
					armed[watch] = span{set.first, last}
				} else if t.firesBetween(watch, set.last, first) {
					return h.failing("a reply shows a change before its one-time watch has fired")
				}
			}
			kind, isSet := it.Read.watchSet()
			if _, wasSet := armed[oneTimeWatch{kind, it.Read.Path}]; isSet && !wasSet {
				armed[oneTimeWatch{kind, it.Read.Path}] = span{first, last}
			}
			least, isResuming = first, false
			h.saw(t, first, it)
		}
		h.right++
	}
	return h
}
