package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	election "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lock "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

func recipes(endpoints []string, members int) {
	client := connect(endpoints, againIfRefused)
	expect(client.Sync(ctx) == nil && len(client.Endpoints()) == members, "the members are %v", client.Endpoints())
	if members != len(endpoints) {
		client = connect(endpoints, againIfRefused)
	}
	for _, recipe := range []func(*etcd.Client){mutexes, abandonedLock, elections, transfers, expiry, fragments} {
		recipe(client)
	}
}

func session(client *etcd.Client) *concurrency.Session {
	return must(concurrency.NewSession(client, concurrency.WithTTL(600)))
}

func succeed(err error) { expect(err == nil, "%v", err) }

func awaitKeys(client *etcd.Client, prefix string, count int64) {
	for must(client.Get(ctx, prefix, etcd.WithPrefix(), etcd.WithCountOnly())).Count != count {
		time.Sleep(10 * time.Millisecond)
	}
}

// Half of the contenders use the package, and half the Lock service.
func mutexes(client *etcd.Client) {
	must(client.Put(ctx, "count", "0"))
	add := func() {
		count := must(strconv.Atoi(string(must(client.Get(ctx, "count")).Kvs[0].Value)))
		must(client.Put(ctx, "count", strconv.Itoa(count+1)))
	}
	var all sync.WaitGroup
	for range 3 {
		mutex, lease := concurrency.NewMutex(session(client), "mutex"), int64(session(client).Lease())
		service := lock.NewLockClient(client.ActiveConnection())
		all.Go(func() {
			for range 10 {
				succeed(mutex.Lock(ctx))
				add()
				succeed(mutex.Unlock(ctx))
			}
		})
		all.Go(func() {
			for range 10 {
				held := must(service.Lock(ctx, &lock.LockRequest{Name: []byte("mutex"), Lease: lease}))
				add()
				must(service.Unlock(ctx, &lock.UnlockRequest{Key: held.Key}))
			}
		})
	}
	all.Wait()
	count := string(must(client.Get(ctx, "count")).Kvs[0].Value)
	expect(count == "60", "holders overlapped: the count is %s", count)
}

// A caller that gives up leaves the line, and one whose lease ends does not get the lock.
func abandonedLock(client *etcd.Client) {
	holder, service := session(client), lock.NewLockClient(client.ActiveConnection())
	succeed(concurrency.NewMutex(holder, "line").Lock(ctx))
	expect(errors.Is(concurrency.NewMutex(session(client), "line").TryLock(ctx), concurrency.ErrLocked), "it was not locked")
	wait := func(ctx context.Context, waiter *concurrency.Session) chan error {
		ended := make(chan error, 1)
		go func() {
			_, err := service.Lock(ctx, &lock.LockRequest{Name: []byte("line"), Lease: int64(waiter.Lease())})
			ended <- err
		}()
		awaitKeys(client, "line/", 2)
		return ended
	}
	impatient, cancel := context.WithCancel(ctx)
	wait(impatient, session(client))
	cancel()
	awaitKeys(client, "line/", 1)

	doomed := session(client)
	ended := wait(ctx, doomed)
	succeed(doomed.Close())
	succeed(holder.Close())
	expect(strings.Contains(fmt.Sprint(<-ended), "session is expired"), "a lease that had ended got the lock")
}

func elections(client *etcd.Client) {
	first, second := concurrency.NewElection(session(client), "chief"), concurrency.NewElection(session(client), "chief")
	succeed(first.Campaign(ctx, "ada"))
	observed := second.Observe(ctx)
	served := must(election.NewElectionClient(client.ActiveConnection()).Observe(ctx, &election.LeaderRequest{Name: []byte("chief")}))
	expectLeader := func(name string) {
		expect(string((<-observed).Kvs[0].Value) == name, "the package does not see %s", name)
		expect(string(must(served.Recv()).Kv.Value) == name, "the service does not see %s", name)
	}
	expectLeader("ada")
	won := make(chan error)
	go func() { won <- concurrency.NewElection(session(client), "chief").Campaign(ctx, "grace") }()
	awaitKeys(client, "chief/", 2)
	succeed(first.Proclaim(ctx, "ada again"))
	expectLeader("ada again")
	succeed(first.Resign(ctx))
	succeed(<-won)
	expectLeader("grace")
}

func transfers(client *etcd.Client) {
	balance := func(stm concurrency.STM, account string) int { return must(strconv.Atoi("0" + stm.Get(account))) }
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for range 10 {
				must(concurrency.NewSTM(client, func(stm concurrency.STM) error {
					expect(balance(stm, "debit") == balance(stm, "credit"), "a transaction saw half of another")
					stm.Put("debit", strconv.Itoa(balance(stm, "debit")+1))
					stm.Put("credit", strconv.Itoa(balance(stm, "credit")+1))
					return nil
				}))
			}
		})
	}
	all.Wait()
	expect(string(must(client.Get(ctx, "credit")).Kvs[0].Value) == "40", "a transfer was lost")
}

func expiry(client *etcd.Client) {
	for {
		began := time.Now()
		lease := must(client.Grant(ctx, 1))
		put, err := client.Put(ctx, "brief", "", etcd.WithLease(lease.ID))
		if err == rpctypes.ErrLeaseNotFound {
			continue // on a very busy machine
		}
		succeed(err)
		gone := <-client.Watch(ctx, "brief", etcd.WithRev(put.Header.Revision+1))
		expect(lease.TTL == 2 && time.Since(began) >= 2*time.Second, "a lease of %d s ended after %v", lease.TTL, time.Since(began))
		expect(gone.Events[0].Type == etcd.EventTypeDelete, "its key stayed")
		expect(must(client.TimeToLive(ctx, lease.ID)).TTL == -1, "it lives on")
		return
	}
}

// One revision that is larger than a client's largest message.
func fragments(client *etcd.Client) {
	for i := range 8 {
		must(client.Put(ctx, fmt.Sprint("large/", i), strings.Repeat("x", 1<<20)))
	}
	deleted := must(client.Delete(ctx, "large/", etcd.WithPrefix()))
	small := must(etcd.New(etcd.Config{Endpoints: client.Endpoints(), MaxCallSendMsgSize: 1 << 20, MaxCallRecvMsgSize: 3 << 20}))
	told := <-small.Watch(ctx, "large/", etcd.WithPrefix(), etcd.WithRev(deleted.Header.Revision), etcd.WithPrevKV(), etcd.WithFragment())
	expect(len(told.Events) == 8 && len(told.Events[7].PrevKv.Value) == 1<<20, "%d events came: %v", len(told.Events), told.Err())
}
