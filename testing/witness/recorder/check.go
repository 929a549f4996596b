package main

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

type checker struct {
	*Record
	byID     map[int64]*Op
	judged   map[string]int
	findings []Finding
}

// check returns how many things each check has judged, and what it has found.
func check(r *Record) (judged map[string]int, findings []Finding) {
	c := &checker{Record: r, byID: r.byID(), judged: maps.Clone(r.Compared), findings: slices.Clone(r.Findings)}
	c.checkTable()
	c.checkAccounts()
	c.checkKV()
	c.checkZooKeeper()
	for _, tree := range c.Trees {
		c.checkTree(tree)
	}
	c.checkRetries()
	c.checkErrors()
	return c.judged, c.findings
}

func (r *Record) byID() map[int64]*Op {
	byID := map[int64]*Op{}
	for _, o := range r.Ops {
		if !o.isRestored() {
			byID[o.ID] = o
		}
	}
	return byID
}

func (c *checker) opsOf(db string) (ops []*Op) {
	for _, o := range c.Ops {
		if o.DB == db {
			ops = append(ops, o)
		}
	}
	return ops
}

func (c *checker) expect(check string, isRight bool, what string, evidence ...any) bool {
	if c.judged[check]++; !isRight {
		c.findings = append(c.findings, newFinding(check, what, evidence))
	}
	return isRight
}

// readCheck names the check that judges this read.
func readCheck(o *Op, otherwise string) string {
	if o.isRestored() {
		return "restores"
	}
	return otherwise
}

// expectOutcome holds what a write was told against the number of times that it took effect.
func (c *checker) expectOutcome(o *Op, effects int) {
	c.expect("at-most-once", effects <= 1, o.DB+": a write took effect twice", o)
	if o.Outcome == OK {
		c.expect("saved", effects > 0, o.DB+": an acknowledged write is lost", o)
	} else if o.Outcome != Unknown {
		c.expect("refusals", effects == 0, o.DB+": a refused write took effect", o)
	}
}

// attribute notes that this write made this step.
func (c *checker) attribute(s *step, o *Op, effects map[*Op]int) {
	effects[o]++
	s.op = o
	if s.after(o.Start, o); o.Outcome == OK {
		// A transaction may not tell the versions of its later parts.
		c.expect("writes", o.Version == s.version || o.Version == 0 && o.PartOf != 0, o.DB+": a write has another version than it was told", o, s.version)
		s.before(o.End, o)
	}
}

func (c *checker) expectLinearizable(db string, t *timeline) {
	t.propagate()
	for _, s := range t.steps[1:] {
		if !c.expect("linearizable", s.early <= s.late, db+": no order fits the times of the calls", t.name, s.version, s.whyLate, s.whyEarly) {
			return
		}
	}
}

func versionsHold(o *Op, state map[string]Row) bool {
	return !slices.ContainsFunc(o.Mutations, func(m Mutation) bool { return m.IfVersion != none && uint64(m.IfVersion) != state[m.Key].Version })
}

func anyKey(string) bool { return true }

// sameRows says whether these are just the state's rows in a range of keys.
func sameRows(state map[string]Row, rows []Row, isInRange func(key string) bool) bool {
	count := 0
	for key := range state {
		if isInRange(key) {
			count++
		}
	}
	return count == len(rows) && !slices.ContainsFunc(rows, func(r Row) bool { return state[r.Key] != r })
}

// agrees allows that a restored row with a TTL or a lease has gone since.
func agrees(read *Op, state map[string]Row, isInRange func(key string) bool) bool {
	return sameRows(state, read.Rows, func(key string) bool {
		row := state[key]
		return isInRange(key) && (!read.isRestored() || row.ExpiresMs == 0 && row.Lease == 0 || slices.Contains(read.Rows, row))
	})
}

func (c *checker) checkRetries() {
	for _, o := range c.Ops {
		if o.Kind != "retry" {
			continue
		}
		first := c.byID[o.RetryOf]
		if !o.isAnswered() {
			// A quota may refuse a twin that was sent before there was an answer to give.
			if o.IsOverQuota && max(o.Start, o.SentAt) < first.End {
				continue
			}
			isRejected := strings.Contains(o.Err, "code = InvalidArgument") || strings.Contains(o.Err, "code = Aborted") || strings.Contains(o.Err, "code = PermissionDenied")
			c.expect("retries", !isRejected, o.DB+": a retry was rejected", o, first)
			continue
		}
		isSame := first.Outcome == o.Outcome && first.Version == o.Version && slices.Equal(first.Rows, o.Rows) && slices.Equal(first.Found, o.Found) && slices.Equal(first.Versions, o.Versions)
		c.expect("retries", isSame, o.DB+": a retry got another answer", o, first)
	}
}

var rejection = regexp.MustCompile(`code = (InvalidArgument|NotFound|Unimplemented)|invalid call|no such table|status (400|404|500)`)

// That a refusal has no effect is checked for every cause alike, with the writes.
func (c *checker) checkErrors() {
	for _, o := range c.Ops {
		// The index on teams comes and goes.
		if (o.DB == "table" || o.DB == "accounts" && o.Kind != "team") && o.Start > c.UpgradedAt && !o.isRestored() {
			c.expect("service", !rejection.MatchString(o.Err), o.DB+": a valid call was rejected", o)
		}
		if o.DB == "kv" {
			c.expect("service", !strings.Contains(o.Err, "code = InvalidArgument") && !strings.Contains(o.Err, "future revision"), "kv: a valid call was rejected", o)
		}
		if o.IsOverQuota {
			onlyDeletes := o.Mutations != nil && !slices.ContainsFunc(o.Mutations, func(m Mutation) bool { return m.Kind != "delete" })
			c.expect("quotas", !onlyDeletes, "a quota refused a delete", o)
		}
	}
}
