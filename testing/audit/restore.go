package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A shard's time is the middle one of its nodes' wall clocks, which here are all the auditor's own.
const clockError = 25 * time.Millisecond

// labelDelayMax is how long after its instant a restore point may be labelled.
const labelDelayMax = 2 * time.Second

var soundFor = regexp.MustCompile(`is sound for (\S+Z)`)

func (c *Cluster) archive() string { return filepath.Join(c.dir, "archive") }

func (c *Cluster) startBackup() {
	c.mustCommand("backup", "start", c.archive(), "--ship-every", "300ms", "--snapshot-every", "12s")
	c.mustCommand("backup", "wait", "--timeout", "40s")
	c.note(Fault, "backed up")
}

// destroyAndRestore builds new clusters as this one was at its end, and at moments among the faults.
func (c *Cluster) destroyAndRestore(ctx context.Context, stopLoad func()) {
	latest, err := time.Parse(time.RFC3339Nano, c.mustCommand("backup", "wait", "--timeout", "40s"))
	must(err)
	stopLoad()
	c.kill(c.Nodes...)
	for _, node := range c.Nodes {
		c.wipe(node)
	}
	c.note(Fault, c.mustCommand("backup", "list", c.archive()))
	if err := c.restore(ctx, latest, 5); err != nil {
		c.note(Anomaly, fmt.Sprint("the moment that `backup wait` gave was not restored: ", err))
	}
	history := c.snapshot()
	first := history.last(Fault, func(op *Op) bool { return op.Note == "backed up" }).Return
	last := history.last(Fault, func(op *Op) bool { return strings.HasPrefix(op.Note, "round") }).Return
	restarts := history.done(Fault).where(func(op *Op) bool { return strings.HasPrefix(op.Note, "start [n") })
	for tries, restored := 0, 0; tries < 30 && restored < 6; tries++ {
		at := first + rand.N(last-first)
		if tries%2 == 0 && len(restarts) > 0 {
			at = pick(restarts).Call - rand.N(time.Second)
		}
		moment := c.Recorder.start.Add(at).Truncate(time.Millisecond)
		said, err := c.command("backup", "verify", c.archive(), "--at", moment.UTC().Format(time.RFC3339Nano))
		if err != nil {
			c.note(Fault, err.Error()) // some moments are refused
			continue
		}
		label, err := time.Parse(time.RFC3339Nano, soundFor.FindStringSubmatch(said)[1])
		must(err)
		if restored++; label.After(moment) || c.restore(ctx, label, 1) != nil {
			c.note(Anomaly, fmt.Sprint("a moment was verified, and then not restored: ", moment))
		}
	}
}

// restore records what a restored cluster holds, as reads that began at the moment.
func (c *Cluster) restore(ctx context.Context, moment time.Time, nodes int) error {
	restored := &Cluster{Recorder: &Recorder{start: c.Recorder.start}, binary: c.binary,
		dir: filepath.Join(c.dir, "restored"), port: c.port + 500}
	ctx, cancel := context.WithCancel(ctx)
	defer os.RemoveAll(restored.dir)
	defer restored.stop()
	defer cancel()
	if err := restored.start("restore", c.archive(), "--at", moment.UTC().Format(time.RFC3339Nano), "--nodes", fmt.Sprint(nodes), "--tune", plain); err != nil {
		c.note(Fault, err.Error())
		return err
	}
	l := connect(ctx, restored)
	for _, partition := range counterPartitions {
		l.insist(readCounters(partition, -1))
	}
	for _, column := range []string{"", "colour"} {
		eventually(20*time.Second, func() bool { return l.query(column, nil) })
	}
	l.lastly(l.etcd[0], func() Call { return etcdQuery(0) })
	l.lastly(l.etcd[0], etcdObserve)
	s := l.roaming(steadyTimeout)
	defer s.hangUp()
	for _, path := range counterPaths {
		s.insist(func() Request { return getData(path, false) })
	}

	at := moment.Sub(c.Recorder.start.Round(0))
	home := &Op{Kind: Observe, Key: "home"} // the namespace and etcd's keys are from one instant
	for _, op := range append(restored.snapshot().done(Observe, Query, Anomaly), home) {
		if op.Session != 0 || op.Key == etcdCounters {
			home.Counts = append(home.Counts, op.Counts...)
			continue
		}
		op.Moment, op.Call, op.Final, op.Node = at, at-labelDelayMax, false, "restored"
		c.finish(op, Done)
	}
	return nil
}
