package main

import (
	"maps"
	"slices"
)

type kvChecker struct {
	*checker
	*timeline
	ops         []*Op
	effects     map[*Op]int
	byRevision  map[uint64][]*Op // The writes that were answered.
	inDoubt     []*Op            // Deletions, since those do not name their writer.
	leases      map[int64]*Op
	compactions []*Op
}

func (base *checker) checkKV() {
	c := &kvChecker{checker: base, timeline: newTimeline("kv"), ops: base.opsOf("kv"), effects: map[*Op]int{}, byRevision: map[uint64][]*Op{}, leases: map[int64]*Op{}}
	c.sortOps()
	for _, change := range c.KVHistory {
		c.expect("kv-watches", c.extend(change), "kv: the history is out of order", change)
	}
	for i, s := range c.steps[1:] {
		c.explain(c.steps[i].state, s)
	}
	c.propagate()
	for _, o := range c.ops {
		if o.isRestored() && o.Outcome == OK {
			isOfMoment := c.shows(o.Start, o.End, o, nil, func(s *step) bool { return agrees(o, s.state, anyKey) })
			c.expect("restores", isOfMoment, "kv: a restore is not of its moment", o)
		}
	}
	for _, o := range c.ops {
		if o.Request != nil && o.Outcome == OK && c.effects[o] == 0 && !o.isRestored() {
			c.checkUnchanged(o)
		} else if o.Kind == "write" {
			c.expectOutcome(o, c.effects[o])
		}
	}
	for _, w := range c.Watches {
		if w.DB == "kv" && len(w.Batches) > 0 {
			c.checkWatch(w)
		}
	}
	c.expectLinearizable("kv", c.timeline)
	for _, s := range c.steps[1:] {
		if life, ok := s.whyEarly.(*Op); ok && life.Kind == "lease" {
			c.expect("leases", s.early <= s.late, "kv: a lease ended early", life, s.whyLate)
		}
	}
}

func (c *kvChecker) sortOps() {
	for _, o := range c.ops {
		switch {
		case o.Kind == "lease":
			c.leases[o.Session] = o
		case o.Kind == "compact":
			c.compactions = append(c.compactions, o)
		case o.Kind == "write" && o.Outcome == OK:
			c.byRevision[o.Version] = append(c.byRevision[o.Version], o)
		case o.Outcome == Unknown && o.kvRequest().GetRequestDeleteRange() != nil:
			c.inDoubt = append(c.inDoubt, o)
		}
	}
}

// explain finds the write or the lease behind a revision.
func (c *kvChecker) explain(old map[string]Row, s *step) {
	fits := func(o *Op) bool { return o != nil && o.gives(old, s.state, s.version) }
	if put := slices.IndexFunc(s.changes, func(r Row) bool { return r.Change == Written }); put >= 0 {
		if o := c.byID[s.changes[put].Writer]; c.expect("writes", fits(o), "kv: no write explains a change and its answer", s.changes, o) {
			c.attribute(s, o, c.effects)
		}
	} else if i := slices.IndexFunc(c.byRevision[s.version], fits); i >= 0 {
		c.attribute(s, c.byRevision[s.version][i], c.effects)
	} else if !slices.ContainsFunc(c.inDoubt, fits) {
		life, rest := c.leases[old[s.changes[0].Key].Lease], maps.Clone(old)
		maps.DeleteFunc(rest, func(_ string, row Row) bool { return life != nil && row.Lease == life.Session })
		if !c.expect("leases", maps.Equal(rest, s.state) && life != nil, "kv: nothing explains a deletion", s.changes) {
			return
		}
		if s.after(life.AliveUntil, life); life.ClosedAt > 0 {
			s.before(life.ClosedAt, life)
		}
	}
}

// checkUnchanged takes a read, or a write that has changed nothing. An answer names its revision, so nothing is searched for.
func (c *kvChecker) checkUnchanged(o *Op) {
	i, read, check := c.at(o.Version), o.kvRequest().GetRequestRange(), "linearizable"
	if i > 0 {
		c.steps[i].before(o.End, o)
	}
	if !read.GetSerializable() && i+1 < len(c.steps) {
		c.steps[i+1].after(o.Start, o)
	}
	if read == nil {
		check = "saved"
	} else if read.Revision > 0 {
		i = c.at(uint64(read.Revision))
	}
	state := c.steps[i].state
	c.expect(check, o.gives(state, state, 0) && o.Version <= c.last().version, "kv: an answer is not that of its revision", o, state)
}

// checkWatch takes a watch whose first batch says that it was created.
func (c *kvChecker) checkWatch(w *Watch) {
	created, next := uint64(w.Batches[0].Revision), uint64(w.From)
	if w.From == 0 {
		if i := c.at(created); i+1 < len(c.steps) {
			c.steps[i+1].after(w.Start, w.describe())
		}
		next = created + 1
	}
	for k, batch := range w.Batches[1:] {
		until, what := uint64(batch.Revision), "kv: progress past an event that was not sent"
		if len(batch.Rows) > 0 {
			until, what = batch.Rows[len(batch.Rows)-1].Version, "kv: a watch has a gap, a repeat or a false event"
			// etcd's client resumes a watch that has heard nothing at the revision of its creation, and not after that.
			if k == 0 && w.From == 0 && w.Via == "go" && batch.Rows[0].Version == created {
				next = created
			}
		} else if !batch.IsSynced {
			continue
		}
		events, previous := c.eventsFor(w, next, until)
		if !c.expect("kv-watches", slices.Equal(events, batch.Rows), what, w.describe(), next, batch, events) {
			return
		}
		for i, got := range batch.Previous {
			// As in etcd, a previous value that is compacted by now may be left out.
			isCompacted := func(o *Op) bool { return o.Version >= events[i].Version && o.Start < batch.At }
			isRight := got == previous[i] || got == Row{} && slices.ContainsFunc(c.compactions, isCompacted)
			c.expect("kv-watches", isRight, "kv: an event has a wrong previous value", w.describe(), events[i], got, previous[i])
		}
		if next = max(next, until+1); len(events) > 0 {
			c.steps[c.at(until)].before(batch.At, w.describe())
		}
	}
}

func (c *kvChecker) eventsFor(w *Watch, first, last uint64) (events, previous []Row) {
	for i := c.at(first-1) + 1; i <= c.at(last); i++ {
		for _, change := range c.steps[i].changes {
			if isInSpan(change.Key, w.Key, w.End) && !slices.Contains(w.Omits, change.Change) {
				events, previous = append(events, change), append(previous, c.steps[i-1].state[change.Key])
			}
		}
	}
	return events, previous
}
