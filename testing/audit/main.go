// The audit starts real clusters, records what clients send and get back while nodes fail under
// load, and checks the record against Stratum's promises. It shares no code with Stratum.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	only     = flag.String("only", "", "run the scenarios whose names match this pattern")
	seconds  = flag.Int("seconds", 35, "how long each scenario goes on starting rounds of faults")
	parallel = flag.Int("parallel", 5, "how many clusters run at once; each wants three cores")
	basePort = flag.Int("base-port", 15000, "each scenario takes ten ports from this one upward, and ten from 500 higher")
	named    = flag.Bool("instances", false, "send the ZooKeeper and etcd clients to named instances, each on a shard of its own")
	keep     = flag.Bool("keep", false, "keep the history and the nodes' logs of a scenario that passes, too")
)

// The exit codes, from best to worst.
const (
	held = iota
	couldNotTell
	broken
)

func main() {
	flag.Parse()
	binary, err := filepath.Abs(flag.Arg(0))
	if flag.NArg() != 1 || err != nil {
		fmt.Fprintln(os.Stderr, "usage: testing/audit/run [options] PATH-TO-STRATUM, or testing/audit/run HISTORY.jsonl")
		flag.PrintDefaults()
		os.Exit(couldNotTell)
	}
	if strings.HasSuffix(binary, ".jsonl") {
		os.Exit(checkAgain(binary))
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	verdict, ran, turns := held, 0, make(chan struct{}, *parallel)
	var printing sync.Mutex
	var running sync.WaitGroup
	for i, scenario := range scenarios {
		if !regexp.MustCompile(*only).MatchString(scenario.name) {
			continue
		}
		turns <- struct{}{}
		ran++
		running.Go(func() {
			text, own := audit(ctx, scenario, binary, *basePort+10*i)
			<-turns
			printing.Lock()
			defer printing.Unlock()
			fmt.Print(text)
			verdict = max(verdict, own)
		})
	}
	running.Wait()
	if ran == 0 {
		verdict = couldNotTell
	}
	fmt.Println(ran, "scenarios:", []string{"every promise held", "THE AUDIT IS INCOMPLETE", "A PROMISE WAS BROKEN"}[verdict])
	os.Exit(verdict)
}

func checkAgain(path string) (verdict int) {
	history, err := loadHistory(path)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return couldNotTell
	}
	if found := judge(history); found != "" {
		fmt.Print(found)
		return broken
	}
	fmt.Println("every promise held:", summary(history))
	return held
}

func audit(ctx context.Context, scenario Scenario, binary string, port int) (text string, verdict int) {
	dir := filepath.Join(os.TempDir(), fmt.Sprint("stratum-audit-", os.Getpid(), "-", scenario.name))
	c := &Cluster{Recorder: &Recorder{start: time.Now()}, binary: binary, dir: dir, port: port}
	c.resumesUnaided = strings.Contains(scenario.tune, resumeAfter)
	err := record(ctx, c, scenario)
	history := c.snapshot()
	text = fmt.Sprintf("%-10s %s\n", scenario.name, summary(history))
	if err == nil {
		err = checkCoverage(history, scenario)
	}
	if err != nil {
		text, verdict = text+fmt.Sprintln("  INCOMPLETE:", err), couldNotTell
	}
	if found := judge(history); found != "" {
		text, verdict = text+found, broken
	}
	if verdict == held {
		missed, tried := missedForgeries(history, scenario.name)
		if tried > 0 {
			text += fmt.Sprintf("  the checks caught %d of %d forgeries of this history\n", tried-len(missed), tried)
		}
		if len(missed) > 0 {
			text, verdict = text+fmt.Sprintln("  INCOMPLETE: they missed", missed), couldNotTell
		}
	}
	if verdict == held && !*keep {
		os.RemoveAll(dir)
		return text, verdict
	}
	if err := history.save(filepath.Join(dir, "history.jsonl")); err != nil {
		text += fmt.Sprintln("  the history was not saved:", err)
	}
	return text + fmt.Sprintf("  kept in %s; time 0 was %s\n", dir, c.Recorder.start.UTC().Format("15:04:05.000")), verdict
}

// record runs the scenario to its end, or to the first trouble.
func record(ctx context.Context, c *Cluster, scenario Scenario) (err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(*seconds+200+30*scenario.rounds)*time.Second)
	defer func() {
		cancel()
		c.stop()
		c.notePanics()
		sleep(500) // for the calls in flight to be recorded as unknown
		if problem := recover(); problem != nil {
			troubled, isTrouble := problem.(trouble)
			if err = troubled; !isTrouble {
				panic(problem)
			}
		}
	}()
	must(ctx.Err())
	up := []string{"up", "--nodes", fmt.Sprint(scenario.nodes), "--shards", fmt.Sprint(scenario.shards), "--tune", scenario.tune}
	if scenario.nodes == 1 && scenario.spares > 0 {
		up = append(up, "--may-grow")
	}
	if scenario.hasTLS {
		up = append(up, "--tls")
	}
	must(c.start(up...))
	if scenario.hasLeases {
		must(c.Nodes[0].ask("POST", "/v1/layers/lease", map[string]bool{"on": true}, nil, time.Minute))
	}
	if *named {
		c.createInstances()
	}
	c.planSpares(scenario.spares)
	loading, cancelLoad := context.WithCancel(ctx)
	defer cancelLoad()
	load := startLoad(loading, c, scenario)
	if scenario.isBackedUp {
		c.startBackup()
	}
	for number, end := 0, c.now()+time.Duration(*seconds)*time.Second; c.now() < end || number < scenario.rounds; number++ {
		must(ctx.Err())
		if *named {
			c.alignInstances()
		}
		sleep(700) // long enough for a lease to be taken
		scenario.round(c, number)
		c.mend()
		c.settle(c.Nodes...)
		c.note(Fault, fmt.Sprintf("round %d ended with %+v", number, c.shard()))
	}
	c.switchLayer("checksum", true)
	load.readBack(c)
	c.settle(c.Nodes...)
	c.awaitFullStrength()
	c.verify()
	if scenario.isBackedUp {
		c.destroyAndRestore(ctx, cancelLoad)
	}
	return ctx.Err()
}

// checkCoverage keeps a cluster that answers nothing from passing.
func checkCoverage(history History, scenario Scenario) error {
	if scenario.isBackedUp && len(history.where(isRestored)) == 0 {
		return fmt.Errorf("no moment was restored")
	}
	served := history.done(Trespass)
	if scenario.hasTLS && (len(history.where(isTrespass)) < 100 || len(served) < 100 || len(served.where(on(entitled+": peer port"))) == 0) {
		return fmt.Errorf("too few intruders called, or their calls fail even with the right to them")
	}
	for _, kind := range []Kind{Increment, Observe, Notified, WriteRows, ReadRows, Enqueue, Own, ListOwners,
		Post, Query, Watched, Lease, Renew, ListLeased, Hold, Deposit, Heard} {
		if count := len(history.done(kind)); count < 10 {
			return fmt.Errorf("only %d ops of kind %s succeeded", count, kind)
		}
	}
	if !scenario.isBackedUp && len(history.done(Use).where(isApplied)) == 0 {
		return fmt.Errorf("no table that came and went had an index or a feed")
	}
	if scenario.isBulky {
		return checkBulkCoverage(history)
	}
	return nil
}

func checkBulkCoverage(history History) error {
	costly := history.where(func(op *Op) bool { return op.Costly })
	rejected := costly.where(func(op *Op) bool { return op.Outcome == Refused && (isTooMuch(op.Note) || op.Note == "error -8") })
	isEtcd := func(op *Op) bool { return strings.HasPrefix(op.Key, "kv/") }
	isTable := func(op *Op) bool { return op.WriteID != "" }
	isTree := func(op *Op) bool { return op.Kind == Enqueue }
	for what, ops := range map[string]History{
		"large deletions": history.done(Sweep).where(func(op *Op) bool { return op.Size > 2000 }),
		"revoked leases":  history.done(Evict),
		"crowds":          history.done(Gather),
		"children":        history.done(Inherit),
		"costly writes":   costly.done(Increment).where(isTable),
		"costly Txns":     costly.done(Increment).where(isEtcd),
		"costly multis":   costly.done(Enqueue),
		"rejected writes": rejected.where(isTable),
		"rejected Txns":   rejected.where(isEtcd),
		"rejected multis": rejected.where(isTree),
	} {
		if len(ops) < 3 {
			return fmt.Errorf("only %d %s", len(ops), what)
		}
	}
	return nil
}

func summary(history History) string {
	outcomes, rounds, orders, late := map[Outcome]int{}, 0, 0, 0
	var lastWrite, stall time.Duration
	for _, op := range history {
		outcomes[op.Outcome]++
		switch {
		case op.Kind == Fault && op.Applied:
			orders++
		case op.Kind == Fault && strings.HasPrefix(op.Note, "round"):
			rounds++
		case op.Kind == Observe && op.Outcome == Done && op.Return-op.Call > time.Second:
			late++
		case op.Kind == Increment && op.Outcome == Done && op.WriteID == "":
			stall, lastWrite = max(stall, op.Return-cmp.Or(lastWrite, op.Return)), op.Return
		}
	}
	return fmt.Sprintf("%d rounds, %d operator's commands; ops: %d done (%d reads over 1 s late), %d refused, %d unknown; longest gap in writes %v",
		rounds, orders, outcomes[Done], late, outcomes[Refused], outcomes[Unknown], stall.Round(time.Millisecond))
}
