// Command calls times the calls that nothing batches: unary gRPC, HTTP, and etcd's API with the load
// of a Kubernetes API server. Each caller waits for its answer, and checks it.
//
//	STRATUM=$PWD/target/release/stratum go run -C testing/referee ./calls [-target etcd] [-only REGEXP]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"referee/cluster"
)

// A call is made again and again by one caller. It returns how many items it moved.
type call func() (int, error)

type trial struct {
	name    string
	callers int
	// caller prepares the call of one caller, which has keys of its own.
	caller func(number int) call
	// beside, if set, runs meanwhile until its context ends, and returns what to print.
	beside func(context.Context) string
}

var background = context.Background()

func main() {
	target := flag.String("target", cluster.Stratum, "stratum or etcd")
	only := flag.String("only", "", "run the trials whose name and number of callers match this")
	length := flag.Duration("for", 3*time.Second, "how long each trial lasts")
	basePort := flag.Int("base-port", 0, "the cluster's first port")
	running := flag.String("cluster", "", "the cluster.json of a running cluster, to use in place of a new one")
	flag.Parse()
	nodes := &cluster.Cluster{System: *target}
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-interrupted
		nodes.Close()
		os.Exit(2)
	}()
	var err error
	if *running != "" {
		err = nodes.Read(*running)
	} else {
		err = nodes.Up(5, *basePort)
	}
	if err == nil {
		err = runAll(nodes, regexp.MustCompile(*only), *length)
	}
	if nodes.Close(); err != nil {
		log.Fatal(err)
	}
}

func runAll(nodes *cluster.Cluster, only *regexp.Regexp, length time.Duration) error {
	trials, err := etcdTrials(nodes)
	if err == nil && nodes.System == cluster.Stratum {
		var more []trial
		more, err = tableTrials(nodes)
		trials = append(more, trials...)
	}
	for _, t := range trials {
		if err == nil && only.MatchString(fmt.Sprint(t.name, " ", t.callers)) {
			err = t.run(nodes, length)
		}
	}
	return err
}

func (t trial) run(nodes *cluster.Cluster, length time.Duration) (failure error) {
	calls := make([]call, t.callers)
	var group sync.WaitGroup
	for number := range calls {
		group.Go(func() { calls[number] = t.caller(number) })
	}
	group.Wait()
	running, stop := context.WithCancel(background)
	note := make(chan string, 1)
	if t.beside == nil {
		note <- ""
	} else {
		go func() { note <- t.beside(running) }()
	}
	var mu sync.Mutex
	var times []time.Duration
	items, began, cpu := 0, time.Now(), nodes.CPU()
	for _, next := range calls {
		group.Go(func() {
			for start := time.Now(); start.Sub(began) < length; start = time.Now() {
				moved, err := next()
				took := time.Since(start)
				mu.Lock()
				if times, items = append(times, took), items+moved; err != nil {
					failure = fmt.Errorf("%s: %w", t.name, err)
				}
				if mu.Unlock(); err != nil {
					return
				}
			}
		})
	}
	group.Wait()
	seconds, cpu := time.Since(began).Seconds(), nodes.CPU()-cpu
	stop()
	slices.Sort(times)
	at := func(percent int) float64 { return times[len(times)*percent/100].Seconds() * 1e3 }
	fmt.Printf("%-16s %4d callers %8.0f a second  p50 %7.2f ms  p99 %7.2f ms  %7.1f µs of CPU each  %s\n",
		t.name, t.callers, float64(items)/seconds, at(50), at(99), cpu.Seconds()*1e6/float64(items), <-note)
	return failure
}

// failing is the call of a caller that could not be prepared.
func failing(err error) call { return func() (int, error) { return 0, err } }

func expect(holds bool, err error) (int, error) {
	if err == nil && !holds {
		err = fmt.Errorf("a wrong answer")
	}
	return 1, err
}
