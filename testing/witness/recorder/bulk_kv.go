package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const bulkKeys = 6000

type bulkValue struct {
	revision, created, puts, lease int64
	text                           string
}

func bulkValueOf(k *mvccpb.KeyValue) bulkValue {
	return bulkValue{k.ModRevision, k.CreateRevision, k.Version, k.Lease, string(k.Value)}
}

type bulkWatcher struct {
	sync.Mutex
	from, to string
	events   []string
	hasEnded bool
}

// bulkKV has thousands of etcd keys under one prefix. Its writes say whether their outcome is known.
type bulkKV struct {
	ctx                  context.Context
	client               *clientv3.Client
	prefix               string
	firstRevision, lease int64
	model                map[string]bulkValue
	past                 map[int64]map[string]bulkValue
	events               []string
	watchers             []*bulkWatcher
}

// bulkKVRound takes a new prefix, and ends at the first write that fails.
func bulkKVRound(client *clientv3.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	b := &bulkKV{ctx: ctx, client: client, prefix: fmt.Sprint("b", ids.Add(1), "/"), model: map[string]bulkValue{}, past: map[int64]map[string]bulkValue{}}
	start, err := anyKV(nil).Range(within(2000), &pb.RangeRequest{Key: []byte(b.prefix)})
	if err != nil {
		return
	}
	b.firstRevision = start.Header.Revision + 1
	b.watch()
	b.watch()
	go func() {
		for ; ctx.Err() == nil; nap(50) {
			client.RequestProgress(ctx)
		}
	}()
	isSure := true
	for step := 0; step < 25 && isSure && !isStopping.Load(); step++ {
		isSure = b.haveLease() && oneOf(b.putMany, b.putMany, b.putMany, b.putSome, b.putSome, b.putSome, b.deleteRange, b.deleteRange, b.revoke, b.watch)()
		for i := 0; i < 4 && isSure; i++ {
			b.read()
		}
		nap(150)
	}
	for _, w := range b.watchers {
		b.expectEvents(w, isSure)
	}
	client.Delete(within(5000), b.prefix, clientv3.WithPrefix())
}

func (b *bulkKV) key(n int) string { return fmt.Sprintf("%s%05d", b.prefix, n) }

func (b *bulkKV) haveLease() bool {
	if b.lease == 0 {
		if granted, err := b.client.Grant(within(5000), 3600); err == nil {
			b.lease = int64(granted.ID)
		}
	}
	return b.lease != 0
}

// commit deletes the keys whose value is empty.
func (b *bulkKV) commit(revision int64, changes map[string]bulkValue) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		old, value := b.model[key], changes[key]
		if value.revision = revision; value.text == "" {
			delete(b.model, key)
		} else {
			if value.created, value.puts = old.created, old.puts+1; old.puts == 0 {
				value.created = revision
			}
			b.model[key] = value
		}
		b.events = append(b.events, fmt.Sprint(key, " ", value, old.revision))
	}
	if oneIn(4) || len(changes) > 200 {
		b.past[revision] = maps.Clone(b.model)
	}
}

func (b *bulkKV) put(first, count, stride int, lease int64) bool {
	var puts []clientv3.Op
	changes := map[string]bulkValue{}
	for i := range count {
		key, text := b.key(first+i*stride), fmt.Sprint(rand.Uint32())
		puts, changes[key] = append(puts, clientv3.OpPut(key, text, clientv3.WithLease(clientv3.LeaseID(lease)))), bulkValue{lease: lease, text: text}
	}
	answer, err := b.client.Txn(within(15000)).Then(puts...).Commit()
	if err == nil {
		b.commit(answer.Header.Revision, changes)
	}
	return err == nil
}

func (b *bulkKV) putSome() bool {
	return b.put(rand.IntN(bulkKeys), 1+rand.IntN(20), 1+rand.IntN(200), oneOf(0, b.lease))
}

func (b *bulkKV) putMany() bool {
	const txns, putsEach = 35, 120
	first, lease := rand.IntN(bulkKeys/3), oneOf(0, b.lease, b.lease)
	for i := range txns {
		if !b.put(first+i*putsEach, putsEach, 1, lease) {
			return false
		}
	}
	return true
}

func (b *bulkKV) deleteRange() bool {
	first := rand.IntN(bulkKeys / 3)
	from, to := b.key(first), b.key(first+oneOf(100, 3000, 9000))
	keys := keysBetween(b.model, from, to)
	return b.remove(keys, func() (*pb.ResponseHeader, error) {
		answer, err := anyKV(nil).DeleteRange(within(15000), &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)})
		expect("bulk", err != nil || answer.Deleted == int64(len(keys)), "the count of deleted keys is wrong", answer, len(keys))
		return answer.GetHeader(), err
	})
}

func (b *bulkKV) revoke() bool {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(b.model)), func(key string) bool { return b.model[key].lease != b.lease })
	return b.remove(keys, func() (*pb.ResponseHeader, error) {
		answer, err := anyLeases(nil).LeaseRevoke(within(15000), &pb.LeaseRevokeRequest{ID: b.lease})
		b.lease = 0
		return answer.GetHeader(), err
	})
}

// remove runs a large deletion, and meanwhile puts some of its keys again as soon as it can see that they are gone.
func (b *bulkKV) remove(keys []string, send func() (*pb.ResponseHeader, error)) bool {
	if len(keys) == 0 {
		return true
	}
	var header *pb.ResponseHeader
	outcome := make(chan error, 1)
	go func() { var err error; header, err = send(); outcome <- err }()
	putAgain := map[int64]string{}
	for len(outcome) == 0 && len(putAgain) < 5 {
		key := oneOf(keys...)
		if found, err := anyKV(nil).Range(within(500), &pb.RangeRequest{Key: []byte(key)}); err == nil && found.Count == 0 {
			answer, err := b.client.Put(within(15000), key, "again")
			if err != nil {
				return false
			}
			putAgain[answer.Header.Revision] = key
		}
	}
	if <-outcome != nil {
		return false
	}
	deletions := map[string]bulkValue{}
	for _, key := range keys {
		deletions[key] = bulkValue{}
	}
	b.commit(header.Revision, deletions)
	for _, revision := range slices.Sorted(maps.Keys(putAgain)) {
		b.commit(revision, map[string]bulkValue{putAgain[revision]: {text: "again"}})
	}
	return true
}

// read takes a few pages of the present or of the past.
func (b *bulkKV) read() {
	revision, state := int64(0), b.model
	if len(b.past) > 0 && oneIn(2) {
		revision = oneOf(slices.Collect(maps.Keys(b.past))...)
		state = b.past[revision]
	}
	first, limit := rand.IntN(bulkKeys), 1+rand.IntN(200)
	from, to := b.key(first), b.key(first+oneOf(1, 20, 300, 9000))
	left := keysBetween(state, from, to)
	for range 4 {
		page, err := anyKV(nil).Range(within(2000), &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to), Revision: revision, Limit: int64(limit)})
		if err != nil {
			return
		}
		got, want := []string{fmt.Sprint(page.Count, page.More)}, []string{fmt.Sprint(len(left), len(left) > limit)}
		for _, k := range page.Kvs {
			got = append(got, fmt.Sprint(string(k.Key), bulkValueOf(k)))
		}
		for _, key := range left[:min(limit, len(left))] {
			want = append(want, fmt.Sprint(key, state[key]))
		}
		if !expectItems("an etcd range", got, want) || !page.More {
			return
		}
		if from, left = left[limit-1]+"\x00", left[limit:]; revision == 0 {
			revision = page.Header.Revision
		}
	}
}

// watch begins at the round's first revision, so it has to catch up.
func (b *bulkKV) watch() bool {
	first := oneOf(0, rand.IntN(bulkKeys))
	w := &bulkWatcher{from: b.key(first), to: b.key(first + oneOf(1, 50, 3000, 9000))}
	b.watchers = append(b.watchers, w)
	go func() {
		var progress int64
		for response := range b.client.Watch(b.ctx, w.from, clientv3.WithRange(w.to), clientv3.WithRev(b.firstRevision), clientv3.WithPrevKV()) {
			if response.IsProgressNotify() {
				progress = response.Header.Revision
			}
			w.Lock()
			for _, event := range response.Events {
				expect("kv-watches", event.Kv.ModRevision > progress, "an event came after progress beyond it", progress, event.Kv.ModRevision)
				w.events = append(w.events, fmt.Sprint(string(event.Kv.Key), " ", bulkValueOf(event.Kv), event.PrevKv.GetModRevision()))
			}
			w.Unlock()
		}
		w.Lock()
		defer w.Unlock()
		w.hasEnded = true
	}()
	return true
}

// expectEvents allows for a watch that a compaction has ended, and for the events of a write in doubt.
func (b *bulkKV) expectEvents(w *bulkWatcher, isSure bool) {
	want := slices.DeleteFunc(slices.Clone(b.events), func(event string) bool { return event < w.from || event >= w.to })
	eventually(func() bool {
		w.Lock()
		defer w.Unlock()
		return len(w.events) >= len(want) || w.hasEnded
	})
	w.Lock()
	defer w.Unlock()
	got := w.events
	if w.hasEnded {
		want = want[:min(len(want), len(got))]
	}
	if !isSure {
		got = got[:min(len(want), len(got))]
	}
	expectItems("an etcd watch", got, want)
}
