// The recorder notes what clients of all three databases send and are told, and checks that record. See ../README.md.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

const usage = `usage: recorder [OPTION...] COMMAND
  load CLUSTER.json RECORD          until standard input ends; then it reads everything back
  restored CLUSTER.json RECORD MS   adds what a restore to that moment has, as reads at that moment
  check RECORD                      prints how much each check judged, and what it found
`

var (
	certs       = flag.String("certs", "", "the folder of certificates, if the cluster has TLS")
	gateways    = flag.String("gateways", "", "the nodes that ZooKeeper's and etcd's clients call, with commas (default: all)")
	withBulk    = flag.Bool("bulk", false, "add much data, and commands that take many steps")
	portShift   = flag.Int("port-shift", 0, "call the named instances whose ports are so much above the first ones'")
	pace        = flag.Float64("pace", 1, "multiplies the clients' pauses")
	isUpgrading = flag.Bool("upgrading", false, "keep back the clients that the last release would fail, until it is told of the upgrade")
	withKnown   = flag.Bool("known-issues", false, "add the requests behind known issues")
	mayRefuse   = flag.Bool("may-refuse", false, "quotas or full disks may refuse a ZooKeeper write between two that are taken")
	wrongClocks = flag.Bool("wrong-clocks", false, "some nodes' clocks may be wrong, so a write's time may be far behind")
	suffix      = flag.String("suffix", "", "read only tables, which were restored under names that end in this")
)

func main() {
	flag.Usage = func() { fmt.Fprint(os.Stderr, usage); flag.PrintDefaults() }
	flag.Parse()
	switch args := flag.Args(); {
	case len(args) == 3 && args[0] == "load":
		connect(args[1])
		runLoad()
		must(record.save(args[2]))
	case len(args) == 4 && args[0] == "restored":
		connect(args[1])
		original, err := load(args[2])
		must(err)
		momentMs, err := strconv.ParseInt(args[3], 10, 64)
		must(err)
		addRestored(original, momentMs)
		must(original.save(args[2]))
	case len(args) == 2 && args[0] == "check":
		r, err := load(args[1])
		must(err)
		report(r)
	default:
		flag.Usage()
		os.Exit(2)
	}
}

func must(err error) {
	if err != nil {
		fmt.Println("ERROR:", err)
		os.Exit(2)
	}
}

// runLoad answers each line of its input: "served" once more calls of each kind have been answered, and "upgraded" at once.
func runLoad() {
	readBacks := []func(){startTable(), startAccounts(), startKV(), startZooKeeper()}
	if *withBulk {
		startBulk()
	}
	if *withKnown {
		startKnownIssues()
	}
	startLatest := func() { startTableLives(); startTrees() }
	if record.HasWrongClocks = *wrongClocks; !*isUpgrading {
		startLatest()
	}
	fmt.Println("loading")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println(lines.Text()) {
		if lines.Text() == "upgraded" {
			record.UpgradedAt = now()
			startLatest()
		} else {
			awaitService()
		}
	}
	isStopping.Store(true)
	workers.Wait()
	for _, readBack := range readBacks {
		readBack()
	}
}

func awaitService() {
	counts := func() map[string]int {
		recordLock.Lock()
		defer recordLock.Unlock()
		return maps.Clone(answered)
	}
	before := counts()
	for _, kind := range []string{"table write", "table scan", "table query", "accounts write", "accounts read", "accounts email", "kv write", "kv range", "zk write", "zk get"} {
		expect("service", eventually(func() bool { return counts()[kind] >= before[kind]+10 }), "calls go unanswered", kind)
	}
}

// addRestored makes the reads of a restored cluster look as if they had been made at its moment.
func addRestored(original *Record, momentMs int64) {
	readTable()
	readAccounts()
	if *suffix == "" {
		readKV()
		readZooKeeper()
		expectNewVersions(original)
	}
	restoreOf(original, momentMs, *suffix != "").takeOldRows(record.Ops)
	// A point that has a write has all that was acknowledged before that was sent.
	earliest, latest, byID := momentMs*1000-labelLag, momentMs*1000+labelLead, original.byID()
	for _, o := range record.Ops {
		var writers []int64
		for _, row := range o.Rows {
			writers = append(writers, row.Writer, row.Updater)
		}
		for _, found := range o.Found {
			writers = append(writers, found.Profile.Writer)
		}
		for _, id := range writers {
			if write := byID[id]; write != nil {
				earliest = min(max(earliest, write.Start), latest)
			}
		}
	}
	for _, o := range record.Ops {
		o.Start, o.End, o.Via = earliest, latest, "restore"
	}
	original.Ops = append(original.Ops, record.Ops...)
	original.Findings = append(original.Findings, record.Findings...)
	for check, count := range record.Compared {
		original.Compared[check] += count
	}
}

func report(r *Record) {
	const shownMax = 3
	judged, findings := check(r)
	outcomes := map[string]int{}
	for _, o := range r.Ops {
		outcomes[fmt.Sprint(o.DB, " ", o.Kind, " ", o.Outcome)]++
	}
	fmt.Printf("%v\nCOUNT calls %d\n", outcomes, len(r.Ops))
	for _, name := range slices.Sorted(maps.Keys(judged)) {
		fmt.Println("COUNT", name, judged[name])
	}
	shown := map[string]int{}
	for _, it := range findings {
		if shown[it.What]++; shown[it.What] <= shownMax {
			fmt.Printf("BROKEN %s: %s: %.1500s\n", it.Check, it.What, strings.ReplaceAll(it.Evidence, "\n", " "))
		}
	}
	os.Exit(min(len(findings), 1))
}
