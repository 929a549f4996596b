package main

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

const (
	callersPerNode = 4
	registers      = 6
	leaseTTL       = 3 * time.Second
)

// What a client asked, and was told.
type call struct {
	key string
	// No two writes have the same. A read has none.
	value string
	// The write happens only if the key was last changed at this revision, unless it is negative.
	needs int64
	// The newest revision that anyone had been shown when the call began.
	floor int64
	// Zero if no answer came.
	revision int64
	wrote    bool
	found    *mvccpb.KeyValue
}

type run struct {
	stopping atomic.Bool
	mutex    sync.Mutex
	shown    int64
	calls    []call
	writes   atomic.Int64
	renewals atomic.Int64
}

// Answers each line of input once there has been more progress, so that faults can be paced by that.
func load(endpoints []string) {
	r, anywhere := &run{}, connect(endpoints)
	var clients, watchers sync.WaitGroup
	histories := make([][]*mvccpb.Event, len(endpoints)+1)
	for i := range histories {
		client := connect(endpoints)
		if i < len(endpoints) {
			client = connect(endpoints[i : i+1])
			for caller := range callersPerNode {
				clients.Go(func() { r.useRegisters(client, fmt.Sprint(i, "/", caller)) })
			}
		}
		clients.Go(func() { r.holdLeases(anywhere, fmt.Sprint("lease/", i)) })
		watchers.Go(func() { histories[i] = r.watch(client) })
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); fmt.Println("went on") {
		writes, renewals := r.writes.Load()+300, r.renewals.Load()+20
		for r.writes.Load() < writes || r.renewals.Load() < renewals {
			time.Sleep(10 * time.Millisecond)
		}
	}
	r.stopping.Store(true)
	clients.Wait()
	awaitExpiries := func(ctx context.Context) (any, error) {
		left, err := anywhere.Get(ctx, "lease/", etcd.WithPrefix())
		if err == nil && left.Count > 0 {
			err = rpctypes.ErrLeaseExist
		}
		return nil, err
	}
	retry(awaitExpiries)
	retry(func(ctx context.Context) (any, error) { return anywhere.Put(ctx, "end", "") })
	watchers.Wait()
	for _, other := range histories {
		expect(len(other) == len(histories[0]), "watchers got %d and %d events", len(other), len(histories[0]))
		for i, event := range other {
			expect(proto.Equal(event, histories[0][i]), "watchers got %v and %v", event, histories[0][i])
		}
	}
	r.check(histories[0])
	fmt.Printf("%d calls, %d events for each of %d watchers and %d renewals are in order\n", len(r.calls), len(histories[0]), len(histories), r.renewals.Load())
}

func (r *run) show(revision int64) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shown = max(r.shown, revision)
	return r.shown
}

func (r *run) useRegisters(client *etcd.Client, name string) {
	lastSeen := map[string]int64{}
	for n := 0; !r.stopping.Load(); n++ {
		c := call{key: fmt.Sprint("register/", rand.IntN(registers)), needs: -1, floor: r.show(0)}
		var conditions []etcd.Cmp
		op := etcd.OpGet(c.key)
		if kind := rand.IntN(4); kind < 2 {
			c.value = fmt.Sprint(name, "/", n)
			op = etcd.OpPut(c.key, c.value)
			if kind == 1 {
				c.needs = lastSeen[c.key]
				conditions = append(conditions, etcd.Compare(etcd.ModRevision(c.key), "=", c.needs))
			}
		}
		limited, cancel := context.WithTimeout(ctx, 10*time.Second)
		answer, err := client.Txn(limited).If(conditions...).Then(op).Else(etcd.OpGet(c.key)).Commit()
		cancel()
		if err != nil {
			time.Sleep(20 * time.Millisecond)
		} else {
			c.revision, c.wrote = answer.Header.Revision, answer.Succeeded && c.value != ""
			for _, c.found = range answer.Responses[0].GetResponseRange().GetKvs() {
				lastSeen[c.key] = c.found.ModRevision
			}
			r.show(c.revision)
		}
		r.mutex.Lock()
		if r.calls = append(r.calls, c); c.wrote {
			r.writes.Add(1)
		}
		r.mutex.Unlock()
	}
}

// However slow the machine, a lease must last for its TTL from the sending of a confirmed renewal.
func (r *run) holdLeases(client *etcd.Client, key string) {
	for !r.stopping.Load() {
		renewed := time.Now()
		lease := retry(func(ctx context.Context) (*etcd.LeaseGrantResponse, error) {
			renewed = time.Now()
			return client.Grant(ctx, int64(leaseTTL.Seconds()))
		})
		for ; !r.stopping.Load(); time.Sleep(200 * time.Millisecond) {
			sent := time.Now()
			limited, cancel := context.WithTimeout(ctx, time.Second)
			_, err := client.KeepAliveOnce(limited, lease.ID)
			if err == nil {
				renewed = sent
				r.renewals.Add(1)
				_, err = client.Put(limited, key, "", etcd.WithLease(lease.ID))
			}
			cancel()
			if err == rpctypes.ErrLeaseNotFound {
				expect(time.Since(renewed) >= leaseTTL, "a lease ended within %v of its renewal", time.Since(renewed))
				break
			}
		}
	}
}

// Follows every key from the start, and leaves reconnecting to the client library.
func (r *run) watch(client *etcd.Client) (history []*mvccpb.Event) {
	for response := range client.Watch(ctx, "", etcd.WithPrefix(), etcd.WithRev(1), etcd.WithPrevKV()) {
		succeed(response.Err())
		for _, event := range response.Events {
			r.show(event.Kv.ModRevision)
			if history = append(history, (*mvccpb.Event)(event)); string(event.Kv.Key) == "end" {
				return history
			}
		}
	}
	panic("a watch ended")
}

// The events say in what order the writes took effect. That order must explain every answer, and
// agree with real time, which makes the history linearizable.
func (r *run) check(history []*mvccpb.Event) {
	answeredAt, written := map[int64][]call{}, map[string]call{}
	for _, c := range r.calls {
		expect(c.revision == 0 || c.revision >= c.floor, "%+v is stale", c)
		answeredAt[c.revision] = append(answeredAt[c.revision], c)
		written[c.value] = c
	}
	delete(answeredAt, 0)
	state := map[string]*mvccpb.KeyValue{}
	for i := -1; i < len(history); i++ {
		revision, value := int64(i+2), ""
		if i >= 0 {
			event := history[i]
			key := string(event.Kv.Key)
			expect(event.Kv.ModRevision == revision, "%v came in place of revision %d", event, revision)
			expect(proto.Equal(event.PrevKv, state[key]), "%v follows %v", event, state[key])
			if value = string(event.Kv.Value); strings.HasPrefix(key, "register/") {
				c, isKnown := written[value]
				expect(isKnown && c.key == key, "%v was written twice, or never", event)
				expect(revision > c.floor && (c.revision == 0 || c.wrote && c.revision == revision), "%+v took effect at %d", c, revision)
				expect(c.needs < 0 || c.needs == state[key].GetModRevision(), "%+v replaced %v", c, state[key])
				delete(written, value)
			}
			if state[key] = event.Kv; event.Type == mvccpb.DELETE {
				delete(state, key)
			}
		}
		for _, c := range answeredAt[revision] {
			expect(!c.wrote || c.value == value, "%+v was lost", c)
			expect(c.wrote || proto.Equal(c.found, state[c.key]), "%+v should have found %v", c, state[c.key])
			expect(c.wrote || c.value == "" || c.needs != c.found.GetModRevision(), "%+v should have won", c)
		}
		delete(answeredAt, revision)
	}
	expect(len(answeredAt) == 0, "some answers have revisions that never were: %v", answeredAt)
}
