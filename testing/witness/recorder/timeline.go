package main

import (
	"maps"
	"sort"
)

// A timeline is the history of one partition, of the whole etcd store, or of one ZooKeeper node, in the order of its versions.
// Each step must have happened between `early` and `late`. Every call narrows those, and they must not cross.
type timeline struct {
	name  string
	steps []*step // The first is the empty beginning.
}

type step struct {
	bounds
	version uint64
	changes []Row
	state   map[string]Row
	op      *Op
}

type bounds struct {
	early, late       int64
	whyEarly, whyLate any
}

func (b *bounds) after(time int64, why any) {
	if time > b.early {
		b.early, b.whyEarly = time, why
	}
}

func (b *bounds) before(time int64, why any) {
	if time < b.late {
		b.late, b.whyLate = time, why
	}
}

func newTimeline(name string) *timeline {
	return &timeline{name, []*step{{state: map[string]Row{}}}}
}

func (t *timeline) last() *step { return t.steps[len(t.steps)-1] }

// extend says whether the change comes in order.
func (t *timeline) extend(change Row) bool {
	if change.Version < t.last().version {
		return false
	}
	if change.Version > t.last().version {
		t.steps = append(t.steps, &step{version: change.Version, state: maps.Clone(t.last().state), bounds: bounds{late: never}})
	}
	s := t.last()
	if s.changes = append(s.changes, change); change.Change == Written {
		s.state[change.Key] = change.stored()
	} else {
		delete(s.state, change.Key)
	}
	return true
}

// stored is without what only a watch tells.
func (r Row) stored() Row {
	r.Change, r.TimeMs = Written, 0
	return r
}

// at is the index of the last step up to this version.
func (t *timeline) at(version uint64) int {
	return sort.Search(len(t.steps), func(i int) bool { return t.steps[i].version > version }) - 1
}

// propagate passes each bound on to the steps that it binds too.
func (t *timeline) propagate() {
	for i := 1; i < len(t.steps); i++ {
		t.steps[i].after(t.steps[i-1].early, t.steps[i-1].whyEarly)
	}
	for i := len(t.steps) - 2; i > 0; i-- {
		t.steps[i].before(t.steps[i+1].late, t.steps[i+1].whyLate)
	}
}

// window has the steps whose states can have been there at some time from start to end.
func (t *timeline) window(start, end int64) (first, last int) {
	first = sort.Search(len(t.steps), func(i int) bool { return t.steps[i].late >= start }) - 1
	last = sort.Search(len(t.steps), func(i int) bool { return t.steps[i].early > end }) - 1
	return max(first, 0), last
}

// lessons are what reads tell of the bounds. They are applied together, since a search needs the bounds in order.
type lessons []func()

func (all lessons) apply() {
	for _, learn := range all {
		learn()
	}
}

// narrow leaves out the steps at both ends that do not fit.
func (t *timeline) narrow(first, last int, fits func(*step) bool) (int, int) {
	for first <= last && !fits(t.steps[first]) {
		first++
	}
	for first <= last && !fits(t.steps[last]) {
		last--
	}
	return first, last
}

// shows says whether some state in that time fits. What follows from that is added to `learnt`, unless that is nil.
func (t *timeline) shows(start, end int64, why any, learnt *lessons, fits func(*step) bool) bool {
	first, last := t.window(start, end)
	first, last = t.narrow(first, last, fits)
	if first <= last && learnt != nil {
		*learnt = append(*learnt, func() {
			if first > 0 {
				t.steps[first].before(end, why)
			}
			if last+1 < len(t.steps) {
				t.steps[last+1].after(start, why)
			}
		})
	}
	return first <= last
}
