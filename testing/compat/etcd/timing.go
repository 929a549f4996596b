package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

const (
	valueBytes = 1000
	timedKeys  = 20000
	timedFor   = 5 * time.Second
)

type latencies struct {
	mutex sync.Mutex
	all   []time.Duration
}

func (l *latencies) add(took time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.all = append(l.all, took)
}

func (l *latencies) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.all)
	at := func(percent int) float64 { return l.all[(len(l.all)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.0f ms", at(50), at(99), at(100))
}

// Runs one job against any etcd server, and prints a line that begins with how many calls it made.
func timing(endpoints []string, job string, size, rate int) {
	// With so small a heap it would else collect without a pause, and be what is timed.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(1 << 30)
	var clients []*etcd.Client
	for _, endpoint := range endpoints {
		clients = append(clients, connect([]string{endpoint}))
	}
	anyClient := func() *etcd.Client { return clients[rand.IntN(len(clients))] }
	switch job {
	case "watchers":
		timeWatchers(endpoints, anyClient, size, rate)
	case "renewals":
		lease := make([]etcd.LeaseID, size)
		for i := range lease {
			lease[i] = must(anyClient().Grant(ctx, 60)).ID
		}
		fmt.Println(atRate(rate, func(time.Time) { must(anyClient().KeepAliveOnce(ctx, lease[rand.IntN(size)])) }))
	case "fill":
		var next atomic.Int64
		together(size, func() {
			for key := next.Add(1); key <= timedKeys; key = next.Add(1) {
				must(anyClient().Put(ctx, fmt.Sprint("timed/", key-1), dated(time.Now())))
			}
		})
		fmt.Println(timedKeys, "calls")
	case "puts":
		fmt.Println(flatOut(size, func() { must(anyClient().Put(ctx, skewedKey(), dated(time.Now()))) }))
	case "gets":
		fmt.Println(flatOut(size, func() { expect(must(anyClient().Get(ctx, skewedKey())).Count == 1, "a key is missing") }))
	case "lists":
		fmt.Println(flatOut(size, func() {
			listed := must(anyClient().Get(ctx, "timed/", etcd.WithPrefix()))
			expect(len(listed.Kvs) == timedKeys, "%d keys were listed", len(listed.Kvs))
		}))
	default:
		panic("the jobs are watchers, renewals, fill, puts, gets and lists")
	}
}

// Each watcher has a connection and a lease of its own, and must hear of every put, once and in order.
// The client hides a stream that ends, so those that it opens are counted.
func timeWatchers(endpoints []string, anyClient func() *etcd.Client, watchers, rate int) {
	var heard latencies
	var hearing sync.WaitGroup
	var streams atomic.Int64
	counting := grpc.WithChainStreamInterceptor(
		func(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			streams.Add(1)
			return open(ctx, kind, conn, method, options...)
		})
	puts := int64(rate) * int64(timedFor.Seconds())
	end := must(anyClient().Get(ctx, "timed/")).Header.Revision + puts
	for i := range watchers {
		client := connect(endpoints[i%len(endpoints):][:1], counting)
		renewals := must(client.KeepAlive(ctx, must(client.Grant(ctx, 4)).ID))
		go func() {
			for range renewals {
			}
			panic("a lease was lost")
		}()
		responses := client.Watch(ctx, "timed/", etcd.WithPrefix(), etcd.WithCreatedNotify())
		last := (<-responses).Header.Revision
		hearing.Go(func() {
			for last < end {
				response, isOpen := <-responses
				expect(isOpen, "a watch ended")
				for _, event := range response.Events {
					last++
					expect(event.Kv.ModRevision == last, "revision %d came for %d", event.Kv.ModRevision, last)
					if last%16 == int64(i%16) {
						heard.add(time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(event.Kv.Value)))))
					}
				}
			}
		})
	}
	line := atRate(rate, func(due time.Time) { must(anyClient().Put(ctx, skewedKey(), dated(due))) })
	hearing.Wait()
	expect(must(anyClient().Get(ctx, "timed/")).Header.Revision == end, "a put took effect twice")
	if watchers > 0 {
		line += fmt.Sprintf("; heard in %v; %d streams ended", &heard, streams.Load()-int64(2*watchers))
	}
	fmt.Println(line)
}

// A call's time counts from when it was due.
func atRate(rate int, call func(due time.Time)) string {
	var took latencies
	var calls sync.WaitGroup
	began, count := time.Now(), rate*int(timedFor.Seconds())
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			call(due)
			took.add(time.Since(due))
		})
	}
	calls.Wait()
	return fmt.Sprint(count, " calls, ", &took)
}

func flatOut(callers int, call func()) string {
	var took latencies
	began := time.Now()
	together(callers, func() {
		for last := time.Now(); last.Sub(began) < timedFor; last = time.Now() {
			call()
			took.add(time.Since(last))
		}
	})
	return fmt.Sprintf("%d calls, %.0f/s, %v", len(took.all), float64(len(took.all))/time.Since(began).Seconds(), &took)
}

func together(count int, work func()) {
	var all sync.WaitGroup
	for range count {
		all.Go(work)
	}
	all.Wait()
}

// The first 1% of the keys get about a third of the calls.
func skewedKey() string {
	draw := rand.Float64()
	return fmt.Sprint("timed/", int(draw*draw*draw*draw*timedKeys))
}

func dated(at time.Time) string {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, valueBytes), uint64(at.UnixNano()))
	for len(value) < valueBytes {
		value = binary.BigEndian.AppendUint64(value, rand.Uint64())
	}
	return string(value)
}
