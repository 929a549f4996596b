package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// state is one version of a key, as some answer showed it.
type state struct {
	Change
	shownBy, post *Op           // the post is nil for an expiry, and for a delete that was not answered
	earliest      time.Duration // it cannot have come about before this
	certain       time.Duration // by then some client had seen it, or a later one
}

// timeline is every known state of a key, in order. The first is its absence at the start.
type timeline []*state

// window gives the first and last states that the key may have had between two times.
func (t timeline) window(from, until time.Duration) (first, last int) {
	first = max(0, sort.Search(len(t), func(i int) bool { return t[i].certain >= from })-1)
	return first, max(first, sort.Search(len(t), func(i int) bool { return t[i].earliest > until })-1)
}

// at gives the last state that is not after a version.
func (t timeline) at(version uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Version > version }) - 1
}

func (s *state) timeToLive() time.Duration {
	if s.post == nil || s.Value == 0 {
		return 0
	}
	return s.post.Timeout
}

// timelines puts together what all answers said of the ledgers, and reports those that disagree.
func timelines(history History, report Report) map[string]timeline {
	type version struct {
		key    string
		number uint64
	}
	posts, postOf, states := history.writes(Post), map[int64]*Op{}, map[version]*state{}
	for _, op := range posts {
		for _, change := range op.Changes {
			postOf[change.Value] = op
		}
	}
	versionOf := map[int64]*state{}
	show := func(op *Op, change Change) *state {
		own := states[version{change.Key, change.Version}]
		if own == nil {
			own = &state{Change: change, shownBy: op, certain: op.Return}
			states[version{change.Key, change.Version}] = own
			if change.Value != 0 {
				own.post = postOf[change.Value]
				if post := own.post; post == nil || post.Outcome == Refused || post.Outcome == Done && !post.Applied {
					report(fmt.Sprint("nobody wrote ", change, ", or the write was refused"), op)
				} else if other := versionOf[change.Value]; other != nil {
					report(fmt.Sprint("one write took effect twice: ", other.Change, change), other.shownBy, op)
				}
				versionOf[change.Value] = own
			}
		}
		if own.certain = min(own.certain, op.Return); own.Value != change.Value {
			report(fmt.Sprint("one version has two values: ", own.Change, change), own.shownBy, op)
		}
		return own
	}
	for _, op := range posts.where(func(op *Op) bool { return op.Applied }) {
		for _, change := range op.Changes {
			change.Version = op.Version
			show(op, change).post = op
		}
	}
	for _, op := range history.done(Watched, Query) {
		for _, change := range op.Changes {
			if own := show(op, change); change.How == "expired" {
				own.How = change.How
			}
		}
	}
	lines := map[string]timeline{}
	for _, own := range states {
		if lines[own.Key] == nil {
			lines[own.Key] = timeline{{Change: Change{Key: own.Key}}}
		}
		lines[own.Key] = append(lines[own.Key], own)
	}
	for _, line := range lines {
		slices.SortFunc(line, func(a, b *state) int { return cmp.Compare(a.Version, b.Version) })
		for i := 1; i < len(line); i++ {
			if line[i].earliest = line[i-1].earliest; line[i].post != nil {
				line[i].earliest = max(line[i].earliest, line[i].post.Call)
			}
		}
		for i := len(line) - 2; i > 0; i-- {
			line[i].certain = min(line[i].certain, line[i+1].certain)
		}
	}
	return lines
}

func ignore(string, ...*Op) {}

// checkLedgers wants each key to have one line of versions, which fits real time and every comparison.
func checkLedgers(history History, report Report) {
	for _, line := range timelines(history, report) {
		for i, own := range line[1:] {
			if own.certain < own.earliest {
				report(fmt.Sprint("a write was ordered before one that had been seen when it was sent, at ", own.Change), own.shownBy)
			}
			if own.IfVersion != nil && *own.IfVersion < line[i].Version {
				report(fmt.Sprint("a comparison held, though the key had become ", line[i].Change), own.post)
			}
		}
	}
}

// checkQueries wants scans, ranges and indexes to show each key as it was at some time during the call.
func checkQueries(history History, report Report) {
	lines := timelines(history, ignore)
	for _, op := range history.done(Query) {
		if !isRestoredRange(op) {
			judgeQuery(op, lines, report)
		}
	}
}

func isRestoredRange(op *Op) bool { return isRestored(op) && op.Version != 0 }

// judgeRestoredRange wants etcd's keys as they were at one revision of the restored moment.
// The answer does not say which, since its own revision must have leapt past all of the old cluster's.
func judgeRestoredRange(op *Op, lines map[string]timeline, report Report) {
	fits, highest := false, uint64(0)
	for key, line := range lines {
		if !strings.HasPrefix(key, op.Key) {
			continue
		}
		highest = max(highest, line[len(line)-1].Version)
		first, last := line.window(op.Call, op.Moment+clockError)
		for _, candidate := range line[first : last+1] {
			asOf, isWrong := *op, false
			asOf.Version = max(1, candidate.Version)
			judgeQuery(&asOf, lines, func(string, ...*Op) { isWrong = true })
			fits = fits || !isWrong
		}
	}
	if !fits {
		report("restored keys are not those of any one revision of their moment", op)
	}
	if op.Version <= highest {
		report(fmt.Sprint("a restored store is not past revision ", highest), op)
	}
}

func judgeQuery(op *Op, lines map[string]timeline, report Report) {
	found, until := map[string][]Change{}, op.Return
	if isRestored(op) {
		until = op.Moment + clockError
	}
	for i, change := range op.Changes {
		found[change.Key] = append(found[change.Key], change)
		if op.Colours != nil && i > 0 && colourOf(op.Changes[i-1].Value) > colourOf(change.Value) {
			report(fmt.Sprint("an index is out of order at ", change), op)
		}
	}
	matches := func(value int64) bool {
		return value != 0 && (op.Colours == nil || slices.Contains(op.Colours, colourOf(value)))
	}
	for key, line := range lines {
		if !strings.HasPrefix(key, op.Key) {
			continue
		}
		first, last := line.window(op.Call, until)
		if exact := line.at(op.Version); op.Version != 0 { // etcd says which revision it read
			if !op.Applied && (exact < first || exact > last) {
				report(fmt.Sprint("a range's revision is not of its time, when a key was ", line[first].Change), op)
			}
			first, last = exact, exact
		}
		possible := line[first : last+1]
		mayBeMissed := slices.ContainsFunc(possible, func(it *state) bool {
			return !matches(it.Value) || isRestored(op) && it.timeToLive() > 0
		})
		mayMove := len(op.Colours) > 1 &&
			slices.ContainsFunc(possible, func(it *state) bool { return colourOf(it.Value) != colourOf(possible[0].Value) })
		switch count := len(found[key]); {
		case count == 0 && !mayBeMissed && !mayMove:
			report(fmt.Sprint("a query missed ", possible[0].Change), op, possible[0].shownBy)
		case count > 1 && !mayMove:
			report(fmt.Sprint("a query gave a row twice: ", found[key]), op)
		}
		for _, change := range found[key] {
			if at := line.at(change.Version); at < first || at > last || !matches(change.Value) {
				report(fmt.Sprint("a query showed ", change, " when the key went from ", possible[0].Change, " to ", line[last].Change), op)
			}
		}
	}
}

// checkExpiry wants a row to expire only if its last write said so, not early, and in the end.
func checkExpiry(history History, report Report) {
	for _, line := range timelines(history, ignore) {
		for i, own := range line[1:] {
			before := line[i]
			if ttl := before.timeToLive(); own.How == "expired" && (ttl == 0 || own.certain < before.post.Call+ttl-clockError) {
				report(fmt.Sprint(before.Change, " expired early: it was gone at ", own.certain), cmp.Or(before.post, own.shownBy), own.shownBy)
			}
		}
		if last := line[len(line)-1]; last.timeToLive() > 0 {
			report(fmt.Sprint(last.Change, " never expired"), last.post)
		}
	}
}

// checkFencing wants a partition's tokens never to fall, and no write fenced without a higher one.
func checkFencing(history History, report Report) {
	partitions := map[string]History{}
	for _, op := range history.writes(Post).where(func(op *Op) bool { return op.Token != 0 }) {
		partitions[op.Key] = append(partitions[op.Key], op)
	}
	for _, ops := range partitions {
		slices.SortFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Version, b.Version) })
		highest := &Op{}
		for _, op := range ops.done(Post) {
			isHigher := func(other *Op) bool { return other.Token > op.Token && other.Call < op.Return }
			switch {
			case !op.Applied && !slices.ContainsFunc(ops, isHigher):
				report("a write was fenced, though no higher token had been sent", op)
			case op.Applied && op.Token < highest.Token:
				report("an earlier holder wrote after a later one", highest, op)
			case op.Applied:
				highest = op
			}
		}
	}
}

func isRestored(op *Op) bool { return op.Moment != 0 }

// checkRestores wants all that was seen before the moment, and nothing that was sent after it.
// `one-order` also wants each shard to be as it once was, and `queries` judges the tables' ledger.
func checkRestores(history History, report Report) {
	if ranges := history.done(Query).where(isRestoredRange); len(ranges) > 0 {
		lines := timelines(history, ignore)
		for _, op := range ranges {
			judgeRestoredRange(op, lines, report)
		}
	}
	ops := append(history.writes(Increment).done(Increment), history.done(Observe)...)
	for _, restored := range history.done(Observe).where(isRestored) {
		for _, count := range restored.Counts {
			var lowest, highest int64 = 0, math.MaxInt64
			for _, op := range ops {
				for _, other := range op.Counts {
					if other.Key == count.Key && op.Return < restored.Moment-labelDelayMax {
						lowest = max(lowest, other.N)
					} else if other.Key == count.Key && op.Kind == Increment && op.Call > restored.Moment+clockError {
						highest = min(highest, other.N-1)
					}
				}
			}
			if count.N < lowest || count.N > highest {
				report(fmt.Sprint("a restore has ", count, ", which was from ", lowest, " to ", highest, " at its moment"), restored)
			}
		}
	}
}
