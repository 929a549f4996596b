package main

import "slices"

// A register has no feed. Its timeline has a step for each version, which is known only if somebody saw it.
type zkChecker struct {
	*checker
	ops       []*Op
	timelines map[string]*timeline
}

func (base *checker) checkZooKeeper() {
	c := &zkChecker{checker: base, ops: base.opsOf("zk"), timelines: map[string]*timeline{}}
	for n := range registers {
		c.timelines[register(n)] = newTimeline(register(n))
	}
	var sightings []*Op
	for _, o := range c.ops {
		if o.Outcome == OK && (o.Kind == "get" || o.Kind == "write") {
			sightings = append(sightings, o)
			c.noteVersion(o)
		}
	}
	latest := map[int64]*Op{} // A pipeline's requests are recorded in the order in which they were sent.
	for _, o := range sightings {
		if !o.isRestored() {
			c.checkOrder(o, latest)
		}
	}
	for _, t := range c.timelines {
		c.expectLinearizable("zk", t)
		c.checkWriters(t)
	}
	for _, o := range c.ops {
		if t := c.timelines[o.Partition]; o.Outcome == Unmet {
			c.expect("writes", t.shows(o.Start, o.End, o, nil, func(s *step) bool { return s.version != uint64(o.IfVersion) }), "zk: a version that held was refused", o)
		} else if o.isRestored() {
			c.expect("restores", t.shows(o.Start, o.End, o, nil, func(s *step) bool { return s.version == o.Rows[0].Version }), "zk: a restore is not of its moment", o)
		}
	}
	c.checkSessions()
}

func (c *zkChecker) noteVersion(o *Op) {
	t, row := c.timelines[o.Partition], o.Rows[0]
	row.Children = 0
	for uint64(len(t.steps)) <= row.Version {
		t.steps = append(t.steps, &step{version: uint64(len(t.steps)), bounds: bounds{late: never}})
	}
	s := t.steps[row.Version]
	c.expect("saved", s.changes == nil || s.changes[0] == row, "zk: one version has two values", o, s.changes)
	if s.changes = []Row{row}; row.Version == 0 {
		return
	}
	if !o.isRestored() {
		s.before(o.End, o)
	}
	write := c.byID[row.Writer]
	fits := write != nil && write.Partition == o.Partition && (write.IfVersion == none || uint64(write.IfVersion) == row.Version-1)
	if !c.expect("writes", fits, "zk: no write explains a version", o, write) {
		return
	}
	s.op = write
	if s.after(write.Start, write); write.SettledAt > 0 {
		s.before(write.SettledAt, write)
	}
}

func (c *zkChecker) checkOrder(o *Op, latest map[int64]*Op) {
	t, row := c.timelines[o.Partition], o.Rows[0]
	var following *step
	if int(row.Version)+1 < len(t.steps) {
		following = t.steps[row.Version+1]
		following.after(o.Start, o)
	}
	earlier := latest[o.Session]
	if earlier != nil {
		zxid := earlier.Rows[0].Zxid
		c.expect("zk-order", o.Kind != "write" || row.Zxid > zxid, "zk: a write went before an earlier request of its session", o, earlier)
		isStale := following != nil && following.changes != nil && following.changes[0].Zxid <= zxid
		c.expect("zk-order", !isStale, "zk: a read went before an earlier request of its session", o, earlier)
	}
	if earlier == nil || row.Zxid > earlier.Rows[0].Zxid {
		latest[o.Session] = o
	}
	if o.WatchedAt != none {
		c.expect("zk-watches", row.Version <= uint64(o.WatchedAt), "zk: a reply showed a change before its watch fired", o)
	}
}

func (c *zkChecker) checkWriters(t *timeline) {
	effects, unexplained, zxid := map[*Op]int{}, 0, int64(0)
	for _, s := range t.steps[1:] {
		if effects[s.op]++; s.op == nil || s.op.Outcome == Unknown {
			unexplained++
		}
		if s.changes != nil {
			c.expect("zk-order", s.changes[0].Zxid > zxid, "zk: zxids fall", s.changes)
			zxid = s.changes[0].Zxid
		}
	}
	for _, o := range c.ops {
		if o.Kind == "write" && o.Partition == t.name {
			if c.expectOutcome(o, effects[o]); o.Outcome == Unknown {
				unexplained--
			}
		}
	}
	c.expect("at-most-once", unexplained <= 0, "zk: a node has more versions than writes", t.name)
}

func (c *zkChecker) checkSessions() {
	var lives, crowds []*Op
	for _, o := range c.ops {
		if o.Outcome == OK && o.Kind == "life" && o.Start > c.UpgradedAt {
			lives = append(lives, o)
		} else if o.Outcome == OK && o.Kind == "crowd" {
			crowds = append(crowds, o)
		}
	}
	for _, o := range c.ops {
		if o.Outcome != OK || o.Kind == "crowd" || o.isRestored() {
			continue
		}
		isWithin := func(life *Op) bool { return life.End < o.Start && o.End < life.AliveUntil }
		for _, crowd := range crowds {
			if crowd.Partition == o.Partition && isWithin(crowd) {
				isClosed := crowd.ClosedAt > 0 && o.Start > crowd.ClosedAt
				c.expect("sessions", o.Children == 0 || o.Children == crowdNodes && !isClosed, "zk: a session was seen half ended, or after its close", o, crowd)
			}
		}
		for _, life := range lives {
			if o.Partition == livesPath && isWithin(life) {
				c.expect("sessions", slices.Contains(o.Rows, Row{Key: life.Partition}), "zk: a live session's node is missing", life, o.Start, o.End, o.Via)
			}
		}
	}
}
