package main

import (
	"fmt"
	"time"
)

// step is something that happened at one instant: an op, or a counter reaching a value.
type step struct {
	op       *Op // nil for a value whose write was never answered
	later    []*step
	waiting  int           // how many steps before it have not been placed
	earliest time.Duration // it cannot have happened before this...
	because  *Op           // ...since this op, which comes no later, was not sent until then
}

func (s *step) before(other *step) {
	s.later = append(s.later, other)
	other.waiting++
}

// checkOneOrder looks for one order of all ops on all counters, in all databases, that fits real
// time, each counter's values, and the order in which each ZooKeeper session sent its requests.
// A watch event counts as having seen the change.
func checkOneOrder(history History, report Report) {
	var steps []*step
	add := func(op *Op) *step {
		steps = append(steps, &step{op: op})
		return steps[len(steps)-1]
	}
	values := map[string][]*step{}
	reaches := func(key string, n int64) *step {
		for chain := values[key]; int64(len(chain)) <= n; chain = values[key] {
			values[key] = append(chain, add(nil))
			if len(chain) > 0 {
				chain[len(chain)-1].before(values[key][len(chain)])
			}
		}
		return values[key][n]
	}

	bySession := map[int64]map[int]*step{}
	for _, op := range append(history.writes(Increment).done(Increment), history.done(Observe, Notified)...) {
		var own *step
		switch first := op.Counts[0]; op.Kind {
		case Increment:
			own = reaches(first.Key, first.N)
			own.op = op
		case Notified:
			reaches(first.Key, first.N+1).before(add(op))
			continue
		case Observe:
			own = add(op)
			for _, count := range op.Counts {
				reaches(count.Key, count.N).before(own)
				own.before(reaches(count.Key, count.N+1))
			}
		}
		if bySession[op.Session] == nil {
			bySession[op.Session] = map[int]*step{}
		}
		bySession[op.Session][op.Sent] = own
	}
	delete(bySession, 0)
	for _, sent := range bySession {
		order := sortedKeys(sent)
		for i := 1; i < len(order); i++ {
			sent[order[i-1]].before(sent[order[i]])
		}
	}
	place(steps, report)
}

// place gives each step the earliest instant that the steps before it allow.
func place(steps []*step, report Report) {
	var ready []*step
	for _, s := range steps {
		if s.waiting == 0 {
			ready = append(ready, s)
		}
	}
	for i := 0; i < len(ready); i++ {
		s := ready[i]
		if s.op != nil && s.op.Call > s.earliest {
			s.earliest, s.because = s.op.Call, s.op
		}
		if s.op != nil && s.op.Return < s.earliest {
			report(fmt.Sprint("the first op saw an earlier state than the second, which had ended ",
				s.earliest-s.op.Return, " before it began"), s.because, s.op)
			s.earliest = s.op.Return
		}
		for _, next := range s.later {
			if s.earliest > next.earliest {
				next.earliest, next.because = s.earliest, s.because
			}
			if next.waiting--; next.waiting == 0 {
				ready = append(ready, next)
			}
		}
	}
	if len(ready) < len(steps) {
		report("no order fits: each of these comes both before and after the others", cycle(steps)...)
	}
}

// cycle walks back through the steps that could not be placed until it meets one again.
func cycle(steps []*step) (ops []*Op) {
	earlier, seen := map[*step]*step{}, map[*step]bool{}
	var at *step
	for _, s := range steps {
		for _, next := range s.later {
			if s.waiting > 0 {
				earlier[next], at = s, s
			}
		}
	}
	for ; !seen[at]; at = earlier[at] {
		seen[at] = true
	}
	for ; seen[at]; at = earlier[at] {
		if seen[at] = false; at.op != nil {
			ops = append(ops, at.op)
		}
	}
	return ops
}
