package main

import (
	"cmp"
	"slices"
)

// partition is the model's state. A deleted row keeps its last version, which must never come again.
type partition struct {
	rows    [rowsPerGroup]Row
	highest [rowsPerGroup]uint64
}

func (p partition) step(op *Op) (bool, partition) {
	if op.Kind == ReadRows {
		differs := func(row Row) bool {
			return row.Value != p.rows[row.Sort].Value || row.Version != p.rows[row.Sort].Version
		}
		return !slices.ContainsFunc(op.Rows, differs), p
	}
	fails := func(it Mutation) bool { return it.IfVersion != nil && *it.IfVersion != p.rows[it.Sort].Version }
	if slices.ContainsFunc(op.Mutations, fails) {
		return !op.Applied, p
	}
	for _, it := range op.Mutations {
		switch {
		case it.Change == "delete":
			p.rows[it.Sort] = Row{}
		case it.Change == "put" && op.Version <= p.highest[it.Sort]:
			return false, p
		case it.Change == "put":
			p.rows[it.Sort], p.highest[it.Sort] = Row{Value: it.Value, Version: op.Version}, op.Version
		}
	}
	return op.Applied, p
}

// checkRows searches for an order of each partition's gets, scans and transactions.
func checkRows(history History, report Report) {
	partitions := map[string]History{}
	for _, op := range append(history.writes(WriteRows), history.done(ReadRows)...) {
		if op.Outcome != Done {
			report("a write was never answered, however often it was sent", op)
			return
		}
		partitions[op.Key] = append(partitions[op.Key], op)
	}
	for _, ops := range partitions {
		if misfit := firstMisfit(ops); misfit != nil {
			report("no order of its partition's ops explains this one", misfit)
		}
	}
}

// world is one way that things may stand. `taken` has a byte for each op in flight, which is 1 if
// that op has already taken effect.
type world struct {
	state partition
	taken string
}

func (w world) take(i int, state partition) world {
	return world{state, w.taken[:i] + "\x01" + w.taken[i+1:]}
}

// firstMisfit sweeps through time with every possible world, and returns the op that leaves none.
func firstMisfit(ops History) *Op {
	byCall := slices.SortedFunc(slices.Values(ops), func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	slices.SortFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	var inFlight History
	worlds := map[world]bool{{}: true}
	for _, returning := range ops {
		untaken := ""
		for ; len(byCall) > 0 && byCall[0].Call <= returning.Return; byCall = byCall[1:] {
			inFlight, untaken = append(inFlight, byCall[0]), untaken+"\x00"
		}
		at, next := slices.Index(inFlight, returning), map[world]bool{}
		for w := range worlds {
			explore(world{w.state, w.taken + untaken}, inFlight, at, next)
		}
		if len(next) == 0 {
			return returning
		}
		worlds, inFlight = next, slices.Delete(inFlight, at, at+1)
	}
	return nil
}

// explore finds the worlds that follow from w in which the op `at` has taken effect.
func explore(w world, inFlight History, at int, found map[world]bool) {
	// An op that changes nothing is best taken as soon as it fits. Trying these in every order, as
	// a general checker does, takes for ever when an outage leaves dozens in flight.
	for i, op := range inFlight {
		if fits, _ := w.state.step(op); fits && !op.Applied {
			w = w.take(i, w.state)
		}
	}
	if w.taken[at] == 1 {
		found[world{w.state, w.taken[:at] + w.taken[at+1:]}] = true
		return
	}
	for i, op := range inFlight {
		if fits, state := w.state.step(op); fits && w.taken[i] == 0 {
			explore(w.take(i, state), inFlight, at, found)
		}
	}
}
