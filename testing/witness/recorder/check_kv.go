package main

import (
	"cmp"
	"maps"
	"slices"
)

func (c *checker) checkKV() {
	t, ops := newTimeline("kv"), c.opsOf("kv")
	for _, change := range c.KVHistory {
		c.expect("kv-watches", t.extend(change), "kv: the history is out of order", change)
	}
	effects := c.explainRevisions(t, ops)
	t.propagate()
	for _, o := range ops {
		if o.isRestored() && o.Outcome == OK {
			isOfMoment := t.shows(o.Start, o.End, o, nil, func(s *step) bool { return agrees(o, s.state, anyKey) })
			c.expect("restores", isOfMoment, "kv: a restore is not of its moment", o)
		}
	}
	for _, o := range ops {
		if o.Kind == "write" {
			c.expectOutcome(o, effects[o])
		}
		if o.Outcome == Unmet || o.Kind == "range" && o.Outcome == OK && !o.isRestored() {
			c.checkKVRead(t, o)
		}
	}
	for _, w := range c.Watches {
		if w.DB == "kv" {
			c.checkKVWatch(t, w)
		}
	}
	c.expectLinearizable("kv", t)
	for _, s := range t.steps[1:] {
		if life, ok := s.whyEarly.(*Op); ok && life.Kind == "lease" {
			c.expect("leases", s.early <= s.late, "kv: a lease ended early", life, s.whyLate)
		}
	}
}

// explainRevisions finds the write or the lease behind each change, and counts each write's effects.
func (c *checker) explainRevisions(t *timeline, ops []*Op) map[*Op]int {
	effects, leases := map[*Op]int{}, map[int64]*Op{}
	for _, o := range ops {
		if o.Kind == "lease" {
			leases[o.Session] = o
		}
	}
	for i, s := range t.steps[1:] {
		old := t.steps[i].state
		put := slices.IndexFunc(s.changes, func(r Row) bool { return r.Change == Written })
		if put < 0 {
			for _, row := range s.changes {
				if life := leases[old[row.Key].Lease]; c.expect("leases", life != nil, "kv: nothing explains a deletion", row) {
					s.after(life.AliveUntil, life)
				}
			}
			continue
		}
		o := c.byID[s.changes[put].Writer]
		if c.expect("writes", o != nil && versionsHold(o, old) && maps.Equal(kvApplied(o, old, s.version), s.state), "kv: no write explains a change", s.changes, o) {
			c.attribute(s, o, effects)
		}
	}
	return effects
}

func kvApplied(o *Op, old map[string]Row, revision uint64) map[string]Row {
	state := maps.Clone(old)
	for _, m := range o.Mutations {
		was := old[m.Key]
		state[m.Key] = Row{Partition: "kv", Key: m.Key, Writer: o.ID, Created: cmp.Or(was.Created, int64(revision)), Puts: was.Puts + 1, Version: revision, Lease: o.Session}
		if m.Kind == "delete" {
			delete(state, m.Key)
		}
	}
	return state
}

// checkKVRead also takes a transaction whose comparison failed. An answer names its revision, so nothing is searched for.
func (c *checker) checkKVRead(t *timeline, o *Op) {
	i := t.at(o.Version)
	if i > 0 {
		t.steps[i].before(o.End, o)
	}
	if o.Revision == 0 && i+1 < len(t.steps) {
		t.steps[i+1].after(o.Start, o)
	}
	if o.Revision > 0 {
		i = t.at(uint64(o.Revision))
	}
	isRight := !versionsHold(o, t.steps[i].state)
	if o.Kind == "range" {
		isRight = sameRows(t.steps[i].state, o.Rows, func(key string) bool { return key >= kvKey(o.From) && key < kvKey(o.To) })
	}
	c.expect("linearizable", isRight && o.Version <= t.last().version, "kv: an answer is not that of its revision", o)
}

func (c *checker) checkKVWatch(t *timeline, w *Watch) {
	next := uint64(w.From)
	for k, batch := range w.Batches {
		if k == 0 && w.From == 0 {
			if i := t.at(uint64(batch.Revision)); i+1 < len(t.steps) {
				t.steps[i+1].after(w.Start, w.describe())
			}
			next = uint64(batch.Revision) + 1
		}
		// etcd's client resumes a watch that has heard nothing at the revision of its creation, and not after that.
		if created := uint64(w.Batches[0].Revision); k == 1 && w.From == 0 && w.Via != "one stream" && len(batch.Rows) > 0 && batch.Rows[0].Version == created {
			next = created
		}
		next = t.firstFrom(next)
		c.expect("kv-watches", k == 0 || !batch.IsSynced || uint64(batch.Revision) < next, "kv: progress past an event that was not sent", w.describe(), next, batch)
		for rows := batch.Rows; len(rows) > 0; {
			s := t.steps[t.at(rows[0].Version)]
			isNext := s.version == next && len(rows) >= len(s.changes) && slices.Equal(rows[:len(s.changes)], s.changes)
			if !c.expect("kv-watches", isNext, "kv: a watch has a gap, a repeat or a false event", w.describe(), next, rows[0]) {
				return
			}
			s.before(batch.At, w.describe())
			rows, next = rows[len(s.changes):], t.firstFrom(next+1)
		}
	}
}
