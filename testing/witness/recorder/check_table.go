package main

import (
	"cmp"
	"maps"
	"slices"
)

// docs/guarantees.md allows a TTL 5 ms, and times in rows are rounded.
const clockSlackMs = 6

// It allows a write's time to be a second behind.
const lagMsMax = 1100

type tableChecker struct {
	*checker
	ops       []*Op
	timelines map[string]*timeline
	effects   map[*Op]int
	learnt    lessons
}

func (base *checker) checkTable() {
	c := &tableChecker{checker: base, ops: base.opsOf("table"), timelines: map[string]*timeline{}, effects: map[*Op]int{}}
	for n := range partitions {
		c.timelines[partitionName(n)] = newTimeline(partitionName(n))
	}
	for _, change := range c.TableHistory {
		c.expect("feeds", c.timelines[change.Partition].extend(change), "table: the feed is out of order", change)
	}
	for _, t := range c.timelines {
		c.explainSteps(t)
		t.propagate()
	}
	for _, o := range c.ops {
		c.checkAnswer(o)
	}
	for _, w := range c.Watches {
		if w.DB == "table" {
			c.checkWatch(w)
		}
	}
	c.learnt.apply()
	for _, t := range c.timelines {
		c.expectLinearizable("table", t)
	}
	c.checkFencing()
}

// replays says whether the write, applied to `old`, gives exactly this step.
func replays(o *Op, old map[string]Row, s *step) bool {
	changes := 0
	for _, m := range o.Mutations {
		if m.Kind == "check" {
			continue
		}
		changes++
		i := slices.IndexFunc(s.changes, func(r Row) bool { return r.Key == m.Key })
		if i < 0 || (m.Kind == "delete") != (s.changes[i].Change == Deleted) {
			return false
		}
		got, want := s.changes[i].stored(), old[m.Key]
		switch m.Kind {
		case "delete":
			continue
		case "put":
			want = Row{Writer: o.ID, Indexed: m.Indexed}
		case "update":
			want.Updater, want.Indexed = o.ID, m.Indexed
		case "add":
			want.Sum += o.ID
		}
		if want.Partition, want.Key, want.Version = o.Partition, m.Key, s.version; m.TTLMs > 0 {
			want.ExpiresMs = max(got.ExpiresMs, o.Start/1000+m.TTLMs-clockSlackMs)
		}
		if got != want {
			return false
		}
	}
	return changes == len(s.changes) && versionsHold(o, old)
}

// namedWriter is nil if the step has only deletes.
func (c *tableChecker) namedWriter(s *step, old map[string]Row) *Op {
	for _, row := range s.changes {
		switch was := old[row.Key]; {
		case row.Change != Written:
		case row.Writer != 0 && row.Writer != was.Writer:
			return c.byID[row.Writer]
		case row.Updater != 0 && row.Updater != was.Updater:
			return c.byID[row.Updater]
		case row.Sum > was.Sum:
			return c.byID[row.Sum-was.Sum]
		default: // The same write has come again.
			return c.byID[cmp.Or(row.Updater, row.Writer)]
		}
	}
	return nil
}

// explainSteps finds the write or the TTL behind each change.
func (c *tableChecker) explainSteps(t *timeline) {
	acknowledged, ttlEnds := map[uint64]*Op{}, map[string]int64{}
	var inDoubt []*Op
	for _, o := range c.ops {
		if o.Kind == "write" && o.Partition == t.name && o.Outcome == OK {
			acknowledged[o.Version] = o
		} else if o.Kind == "write" && o.Partition == t.name && o.Outcome == Unknown {
			inDoubt = append(inDoubt, o)
		}
	}
	slices.SortFunc(inDoubt, func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) })
	for i, s := range t.steps[1:] {
		old := t.steps[i].state
		if s.changes[0].Change == Expired {
			for _, row := range s.changes {
				c.expect("ttls", old[row.Key].ExpiresMs != 0 && row.TimeMs >= ttlEnds[row.Key]/1000-clockSlackMs, "table: a row expired early", row, old[row.Key], ttlEnds[row.Key])
				s.after(ttlEnds[row.Key]-clockSlackMs*1000, old[row.Key])
			}
			continue
		}
		o, isGuessed := cmp.Or(acknowledged[s.version], c.namedWriter(s, old)), false
		if o == nil {
			if k := slices.IndexFunc(inDoubt, func(it *Op) bool { return c.effects[it] == 0 && replays(it, old, s) }); k >= 0 {
				o, isGuessed = inDoubt[k], true
			}
		}
		if !c.expect("writes", o != nil && replays(o, old, s), "table: no write explains a change", s.changes, old, o) {
			continue
		}
		if c.attribute(s, o, c.effects); isGuessed {
			s.op = nil
		}
		if !isGuessed && !c.HasWrongClocks && o.Start > c.UpgradedAt {
			c.expect("times", o.Start/1000-s.changes[0].TimeMs < lagMsMax, "table: a write's time is over a second behind", s.changes, o)
		}
		for _, m := range o.Mutations {
			if m.TTLMs > 0 {
				ttlEnds[m.Key] = o.Start + m.TTLMs*1000
			}
		}
	}
}

// A restore may have a write that was still under way, so it tells nothing of times.
func (c *tableChecker) lessonsOf(o *Op) *lessons {
	if o.isRestored() {
		return nil
	}
	return &c.learnt
}

func (c *tableChecker) checkAnswer(o *Op) {
	shows := func(fits func(*step) bool) bool {
		return c.timelines[o.Partition].shows(o.Start, o.End, o, c.lessonsOf(o), fits)
	}
	switch {
	case o.Kind == "write":
		if o.PartOf != 0 {
			c.expect("transactions", c.effects[o] == c.effects[c.byID[o.PartOf]], "table: a transaction took effect in part", o, c.byID[o.PartOf])
		}
		if c.expectOutcome(o, c.effects[o]); o.Outcome == Unmet {
			c.expect("writes", shows(func(s *step) bool { return !versionsHold(o, s.state) }), "table: a version that held was refused", o)
		}
	case o.Outcome != OK:
	case o.Kind == "scan":
		isInRange := func(key string) bool { return key >= sortKey(o.From) && key < sortKey(o.To) }
		c.expect(readCheck(o, "linearizable"), shows(func(s *step) bool { return agrees(o, s.state, isInRange) }), "table: a stale, torn or false read", o)
	case o.Kind == "scan all" || o.Kind == "query":
		c.checkPages(o)
	}
}

// Each row must have been so at some time, and one that matched throughout must come once.
func (c *tableChecker) checkPages(o *Op) {
	isQuery, check, counts := o.Kind == "query", readCheck(o, "scans"), map[string]int{}
	call := &Op{ID: o.ID, Kind: o.Kind, Start: o.Start, End: o.End, From: o.From, To: o.To}
	matches := func(r Row) bool { return r.Version > 0 && (!isQuery || r.Indexed >= o.From && r.Indexed < o.To) }
	for i, row := range o.Rows {
		counts[row.Partition+row.Key]++
		wasSo := c.timelines[row.Partition].shows(o.Start, o.End, call, c.lessonsOf(o), func(s *step) bool { return s.state[row.Key] == row })
		c.expect(check, matches(row) && wasSo, "table: a page has a false row", row, call)
		c.expect(check, !isQuery || i == 0 || o.Rows[i-1].Indexed <= row.Indexed, "table: a query is out of order", row, call)
	}
	for _, t := range c.timelines {
		first, last := t.window(o.Start, o.End)
		for n := int64(0); n < sortKeys && first <= last; n++ {
			atFirst := t.steps[first].state[sortKey(n)]
			isSteady := !slices.ContainsFunc(t.steps[first:last+1], func(s *step) bool {
				row := s.state[sortKey(n)]
				return !matches(row) || o.isRestored() && row.ExpiresMs != 0 || isQuery && row.Indexed != atFirst.Indexed
			})
			c.expect(check, !isSteady || counts[t.name+sortKey(n)] == 1, "table: a steady row did not come once", atFirst, call)
		}
	}
}

func (c *tableChecker) checkFencing() {
	var fenced []*step
	for _, t := range c.timelines {
		for _, s := range t.steps {
			if s.op != nil && s.op.Token > 0 {
				fenced = append(fenced, s)
			}
		}
	}
	// A write whose condition has failed shuts lower tokens out all the same.
	for _, o := range c.ops {
		if o.Kind == "write" && o.Outcome == Unmet && o.Token > 0 && o.Start > c.UpgradedAt {
			fenced = append(fenced, &step{op: o, bounds: bounds{late: o.End}})
		}
	}
	slices.SortFunc(fenced, func(a, b *step) int { return cmp.Compare(b.op.Token, a.op.Token) })
	var firstHigher, firstSoFar *step
	for i, s := range fenced {
		if i > 0 && fenced[i-1].op.Token != s.op.Token {
			firstHigher = firstSoFar
		}
		if firstHigher != nil {
			c.expect("fencing", s.early <= firstHigher.late, "table: a lower token wrote after a higher", s.op, firstHigher.op)
		}
		if firstSoFar == nil || s.late < firstSoFar.late {
			firstSoFar = s
		}
	}
}

// tableCopy is what a watcher knows.
type tableCopy struct {
	watch    *Watch
	rows     map[string]map[string]Row
	reached  map[string]int // The last step that it has heard of, for each partition and for each row.
	isSynced bool
}

func (c *tableChecker) checkWatch(w *Watch) {
	held := &tableCopy{watch: w, rows: map[string]map[string]Row{}, reached: map[string]int{}}
	for partition := range c.timelines {
		held.rows[partition] = map[string]Row{}
	}
	for _, batch := range w.Batches {
		for _, row := range batch.Rows {
			c.checkChange(held, batch, row)
		}
		// The Go client may hand a response on in parts.
		if held.isSynced = held.isSynced || batch.IsSynced; !batch.IsSynced || !w.WithRows || w.Via == "go" && len(batch.Rows) > 0 {
			continue
		}
		for partition, t := range c.timelines {
			if w.Partition == "" || w.Partition == partition {
				rows := slices.Collect(maps.Values(held.rows[partition]))
				isExact := t.shows(batch.Asked, batch.At, w.describe(), &c.learnt, func(s *step) bool { return sameRows(s.state, rows, anyKey) })
				c.expect("feeds", isExact, "table: a synced copy is not exact", w.describe(), batch.Asked, batch.At, partition, rows)
			}
		}
	}
}

func (w *Watch) describe() Watch {
	bare := *w
	bare.Batches = nil
	return bare
}

func (c *tableChecker) checkChange(held *tableCopy, batch Batch, row Row) {
	w, t := held.watch, c.timelines[row.Partition]
	i := t.at(row.Version)
	expect := func(isRight bool, what string) bool {
		return c.expect("feeds", isRight, "table: "+what, w.describe(), row)
	}
	isTrue := func(it Row) bool {
		return it.stored() == row.stored() && (it.Change == row.Change || it.Change == Written && row.Change == Existing)
	}
	if !expect(slices.ContainsFunc(t.steps[i].changes, isTrue), "a watch has a false change") {
		return
	}
	c.learnt = append(c.learnt, func() { t.steps[i].before(batch.At, w.describe()) })
	if was, ok := held.reached[row.Partition+row.Key]; ok && expect(i > was, "a watch has a repeat") {
		expect(!slices.ContainsFunc(t.steps[was+1:i], func(s *step) bool {
			return slices.ContainsFunc(s.changes, func(it Row) bool { return it.Key == row.Key })
		}), "a watch has a gap")
	}
	if held.reached[row.Partition+row.Key] = i; row.Change != Existing {
		hasEveryStep := held.isSynced || !w.WithRows
		if was, ok := held.reached[row.Partition]; ok {
			expect(i >= was && (i <= was+1 || !hasEveryStep), "a watch has a partition's changes out of order")
		} else {
			expect(w.WithRows || t.steps[i-1].early <= w.Batches[0].At, "a watch has a gap at its start")
		}
		if hasEveryStep {
			held.reached[row.Partition] = i
			together := slices.DeleteFunc(slices.Clone(batch.Rows), func(it Row) bool { return it.Partition != row.Partition || it.Version != row.Version })
			expect(len(together) == len(t.steps[i].changes), "a watch has a write in parts")
		}
	}
	if held.rows[row.Partition][row.Key] = row.stored(); row.Change == Deleted || row.Change == Expired {
		delete(held.rows[row.Partition], row.Key)
	}
}
