package main

// The feeds give each account's writes in order, and every answer names the write that it follows. So no order is searched for.
// The calls are strictly serializable exactly if those dependencies have no cycle, and none contradicts the calls' times.

import (
	"slices"

	pb "stratum.example/stratum/tablepb"
)

// event is the instant at which a call took effect.
type event struct {
	bounds
	op        *Op
	followers []*event
	waitsFor  int
}

// accountState is an account after one of its writes, or before all.
type accountState struct {
	Posting
	writer *event
}

// spell is the time for which an account had one email.
type spell struct {
	account    int
	from, upTo *event
}

type accountChecker struct {
	*checker
	ops    []*Op
	states [accounts][]accountState // by the number of writes
	events []*event
	writes map[*Op]*event
	spells map[int64][]spell
}

func (base *checker) checkAccounts() {
	c := &accountChecker{checker: base, ops: base.opsOf("accounts"), writes: map[*Op]*event{}, spells: map[int64][]spell{}}
	c.replayPostings()
	for _, o := range c.ops {
		if o.Kind != "retry" && !o.isRestored() {
			c.placeAnswer(o)
		}
		c.checkSum(o)
	}
	if !c.orderEvents() {
		return
	}
	c.findSpells()
	for _, o := range c.ops {
		switch {
		case o.Outcome == Duplicate && o.Kind == "write":
			c.checkDuplicate(o)
		case o.Outcome != OK:
		case o.Kind == "email" || o.Kind == "team":
			c.checkLookUp(o)
		case o.isRestored():
			c.checkRestored(o)
		}
	}
}

func (c *accountChecker) newEvent(o *Op) *event {
	e := &event{op: o, bounds: bounds{early: o.Start, whyEarly: o, late: never}}
	if o.Outcome != Unknown {
		e.before(o.End, o)
	}
	c.events = append(c.events, e)
	return e
}

func precede(first, then *event) {
	if first != nil && then != nil && first != then {
		first.followers = append(first.followers, then)
		then.waitsFor++
	}
}

func (p Part) holdsOf(count Count) bool {
	if count.Writes == 0 {
		return p.Test == 0 || p.Test == pb.Condition_TEST_ABSENT
	}
	balance := count.Balance
	inProtoOrder := []bool{true, balance == p.Than, balance != p.Than, balance < p.Than, balance <= p.Than, balance > p.Than, balance >= p.Than, false, true}
	return inProtoOrder[p.Test]
}

func (o *Op) partFor(account int) Part {
	if i := slices.IndexFunc(o.Parts, func(p Part) bool { return p.Account == account }); i >= 0 {
		return o.Parts[i]
	}
	return Part{}
}

// replayPostings finds the write behind each posting, and sees that each write is whole.
func (c *accountChecker) replayPostings() {
	postings := map[*Op][]Posting{}
	for account := range accounts {
		c.states[account] = []accountState{{}}
	}
	for _, posting := range c.AccountHistory {
		states := &c.states[posting.Account]
		old := (*states)[len(*states)-1]
		if !posting.SetsProfile {
			posting.Profile = old.Profile
		}
		state := accountState{Posting: posting}
		if o := c.byID[posting.Count.IDs-old.Count.IDs]; c.expect("writes", o != nil && explains(o, old.Posting, posting), "accounts: no write explains a change", old.Posting, posting, o) {
			if part := o.partFor(posting.Account); part.Test != 0 {
				c.expect("conditions", part.holdsOf(old.Count), "accounts: a write took effect though its condition did not hold", o, old.Posting)
			}
			if postings[o] = append(postings[o], posting); c.writes[o] == nil {
				c.writes[o] = c.newEvent(o)
			}
			state.writer = c.writes[o]
			precede(old.writer, state.writer)
		}
		*states = append(*states, state)
	}
	for _, o := range c.ops {
		if o.Kind == "write" {
			c.expectWhole(o, postings[o])
		}
	}
}

func explains(o *Op, old, posting Posting) bool {
	part, profile := o.partFor(posting.Account), old.Profile
	if part.Email == noEmail {
		profile = Profile{}
	} else if part.Email > 0 {
		profile = Profile{o.ID, part.Email}
	}
	count := Count{old.Count.Writes + 1, old.Count.Balance + part.Amount, old.Count.IDs + o.ID}
	return part.IsWrite && posting.Version > old.Version && posting.Count == count && posting.Profile == profile
}

func (c *accountChecker) expectWhole(o *Op, postings []Posting) {
	var effects []int
	for _, part := range o.Parts {
		if part.IsWrite {
			effects = append(effects, len(slices.DeleteFunc(slices.Clone(postings), func(it Posting) bool { return it.Account != part.Account })))
		}
	}
	if c.expectOutcome(o, slices.Max(effects)); len(effects) > 1 {
		c.expect("transactions", slices.Min(effects) == slices.Max(effects), "accounts: a transaction took effect in part", o, postings)
		isNamed := !slices.ContainsFunc(postings, func(it Posting) bool { return it.Transaction == 0 || it.Transaction != postings[0].Transaction })
		c.expect("feeds", isNamed, "accounts: a transaction's changes do not share an ID", o, postings)
	}
}

// place gives the first and the last number of writes at which an account was as it was found. They are -1 if it never was.
func (c *accountChecker) place(found Found) (first, last int) {
	states := c.states[found.Account]
	if found.HasCount {
		if i := int(found.Count.Writes); i < len(states) && states[i].Count == found.Count && (!found.HasProfile || states[i].Profile == found.Profile) {
			return i, i
		}
		return -1, -1
	}
	first = slices.IndexFunc(states, func(it accountState) bool { return it.Profile == found.Profile })
	for last = first; last >= 0 && last+1 < len(states) && states[last+1].Profile == found.Profile; {
		last++
	}
	return first, last
}

// writerOf is nil for a write that never came.
func (c *accountChecker) writerOf(account, writes int) *event {
	if writes < len(c.states[account]) {
		return c.states[account][writes].writer
	}
	return nil
}

// placeAnswer puts a call after the writes that it saw, and before those that it did not.
func (c *accountChecker) placeAnswer(o *Op) {
	e := c.writes[o]
	for _, found := range o.Found {
		if e == nil || o.Kind == "team" { // Its rows are not from one instant.
			e = c.newEvent(o)
		}
		first, last := c.place(found)
		if !c.expect("linearizable", first >= 0, "accounts: an answer shows what never was", o, found) {
			continue
		}
		if found.IsAfterWrite {
			c.expect("writes", c.writerOf(found.Account, first) == e, "accounts: a write was told another's result", o, found)
			continue
		}
		precede(c.writerOf(found.Account, first), e)
		precede(e, c.writerOf(found.Account, last+1))
		if part := o.partFor(found.Account); part.Test != 0 || o.Outcome == Unmet {
			c.expect("conditions", part.holdsOf(found.Count) == (o.Outcome == OK), "accounts: a condition was judged wrongly", o, found)
		}
	}
}

// checkSum needs no history, so it holds even if the feeds are wrong.
func (c *accountChecker) checkSum(o *Op) {
	if o.Kind != "read" || len(o.Found) != accounts {
		return
	}
	sum, holders := int64(0), map[int64]int{}
	for _, found := range o.Found {
		sum += found.Count.Balance
		if holders[found.Profile.Email]++; found.Profile.Email != 0 {
			c.expect(readCheck(o, "global-indexes"), holders[found.Profile.Email] == 1, "accounts: two have one email", found, o)
		}
	}
	c.expect(readCheck(o, "transactions"), sum == 0, "accounts: the balances do not add up", sum, o)
}

// orderEvents narrows the time of each event by those before and after it. It says whether they have an order at all.
func (c *accountChecker) orderEvents() bool {
	order := slices.DeleteFunc(slices.Clone(c.events), func(e *event) bool { return e.waitsFor > 0 })
	for i := 0; i < len(order); i++ {
		e := order[i]
		if !c.expect("transactions", e.early <= e.late, "accounts: a call comes after one that began when it had ended", e.op, e.whyEarly) {
			return false
		}
		for _, then := range e.followers {
			then.after(e.early, e.whyEarly)
			if then.waitsFor--; then.waitsFor == 0 {
				order = append(order, then)
			}
		}
	}
	if !c.expect("transactions", len(order) == len(c.events), "accounts: each of these calls must come before the next", c.findCycle()...) {
		return false
	}
	for _, e := range slices.Backward(order) {
		for _, then := range e.followers {
			e.before(then.late, then.whyLate)
		}
	}
	return true
}

// findCycle goes back from an event that could not be ordered. Each of those waits for another.
func (c *accountChecker) findCycle() (calls []any) {
	leaders, seen := map[*event]*event{}, map[*event]int{}
	var at *event
	for _, e := range c.events {
		for _, then := range e.followers {
			if e.waitsFor > 0 {
				leaders[then], at = e, e
			}
		}
	}
	for ; at != nil; at = leaders[at] {
		if i, ok := seen[at]; ok {
			calls = calls[i:]
			break
		}
		seen[at], calls = len(calls), append(calls, at.op)
	}
	slices.Reverse(calls)
	return calls
}

// findSpells also sees that no two accounts had one email at once.
func (c *accountChecker) findSpells() {
	for account, states := range c.states {
		upTo := &event{bounds: bounds{early: never, late: never}}
		for i := len(states) - 1; i > 0; i-- {
			if state := states[i]; state.Profile.Email != states[i-1].Profile.Email && state.writer != nil {
				c.spells[state.Profile.Email] = append(c.spells[state.Profile.Email], spell{account, state.writer, upTo})
				upTo = state.writer
			}
		}
	}
	delete(c.spells, 0)
	for email, spells := range c.spells {
		for i, one := range spells {
			k := slices.IndexFunc(spells[:i], func(other spell) bool { return one.upTo.early > other.from.late && other.upTo.early > one.from.late })
			c.expect("global-indexes", k < 0, "accounts: two had one email", email, one.from.op, spells[max(k, 0)].from.op)
		}
	}
}

func (s spell) mayMeet(o *Op) bool   { return s.from.early <= o.End && o.Start <= s.upTo.late }
func (s spell) mustCover(o *Op) bool { return s.from.late < o.Start && o.End < s.upTo.early }

func (c *accountChecker) checkDuplicate(o *Op) {
	isTaken := false
	for i, part := range o.Parts {
		isRepeated := part.Email > 0 && slices.ContainsFunc(o.Parts[:i], func(it Part) bool { return it.Email == part.Email })
		isTaken = isTaken || isRepeated || slices.ContainsFunc(c.spells[part.Email], func(s spell) bool { return !o.partFor(s.account).IsWrite && s.mayMeet(o) })
	}
	c.expect("duplicates", isTaken, "accounts: free emails were called duplicates", o)
}

func (c *accountChecker) checkLookUp(o *Op) {
	check, counts := readCheck(o, "global-indexes"), map[int]int{}
	matches := func(email int64) bool {
		return email > 0 && (email == o.From && o.Kind == "email" || email%teams == o.From && o.Kind == "team")
	}
	for _, found := range o.Found {
		counts[found.Account]++
		wasSo := slices.ContainsFunc(c.spells[found.Profile.Email], func(s spell) bool { return s.account == found.Account && s.mayMeet(o) })
		c.expect(check, matches(found.Profile.Email) && wasSo, "accounts: a look-up has a false row", found, o)
	}
	c.expect(check, o.Kind == "team" || len(o.Found) <= 1, "accounts: a unique index has two rows for one value", o)
	for email, spells := range c.spells {
		for _, s := range spells {
			if matches(email) && s.mustCover(o) {
				c.expect(check, counts[s.account] == 1, "accounts: a look-up does not have a steady row once", s.from.op, o)
			}
		}
	}
}

// checkRestored sees that a restore has each write whole or not at all, and all that went before its moment.
func (c *accountChecker) checkRestored(o *Op) {
	isRestored := map[*event]bool{}
	for _, found := range o.Found {
		writes, _ := c.place(found)
		if !c.expect("restores", writes >= 0, "accounts: a restore shows what never was", found) {
			continue
		}
		for i, state := range c.states[found.Account] {
			if e, isIn := state.writer, i <= writes; e != nil {
				wasIn, isKnown := isRestored[e]
				c.expect("restores", !isKnown || wasIn == isIn, "accounts: a restore has a transaction in part", e.op, o.Start, o.End)
				c.expect("restores", isIn && e.op.Start <= o.End || !isIn && e.late >= o.Start, "accounts: a restore is not of its moment", isIn, e.op, o.Start, o.End)
				isRestored[e] = isIn
			}
		}
	}
}
