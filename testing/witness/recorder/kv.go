package main

// Clients of the etcd store: writes, reads of the present and the past, watches, leases and locks.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	kvKeys, leasedKeys, kvKeysEnd = 30, 50, 99 // The keys with leases begin at the second.
	serializable                  = -1
)

var followedRevision, lastRevision atomic.Int64

func anyEtcd(o *Op) *grpc.ClientConn { return pick(gatewayNodes, o).etcdConn }
func anyKV(o *Op) pb.KVClient        { return pb.NewKVClient(anyEtcd(o)) }
func anyLeases(o *Op) pb.LeaseClient { return pb.NewLeaseClient(anyEtcd(o)) }
func kvKey(n int64) string           { return fmt.Sprintf("k%02d", n) }

// idIn is 0 for any other text.
func idIn(text string) int64 {
	id, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	return id
}

func kvRow(k *mvccpb.KeyValue) Row {
	return Row{Partition: "kv", Key: string(k.Key), Writer: idIn(string(k.Value)), Created: k.CreateRevision, Puts: k.Version, Version: uint64(k.ModRevision), Lease: k.Lease}
}

func etcdClient() *clientv3.Client {
	var addresses []string
	for _, i := range rand.Perm(len(gatewayNodes)) {
		addresses = append(addresses, gatewayNodes[i].Etcd)
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: addresses, TLS: tlsConfig, Logger: zap.NewNop(), DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second})
	must(err)
	return client
}

func kvDone(o *Op, header *pb.ResponseHeader, err error) error {
	defer done(o)
	if err == nil {
		if o.Version = uint64(header.Revision); o.Outcome == Unknown {
			o.Outcome = OK
		}
		lastRevision.Store(header.Revision)
		return nil
	}
	code := status.Code(err)
	o.Err, o.IsOverQuota = err.Error(), strings.Contains(err.Error(), "quota")
	isRefused := code == codes.ResourceExhausted || code == codes.NotFound || code == codes.Unavailable && !strings.Contains(o.Err, "request timed out")
	if isRefused && errors.Is(err, errFromNode) || o.Kind != "write" {
		o.Outcome = Refused
	}
	return err
}

func kvPut(key string, lease int64) (*Op, error) {
	o := begin("kv", "write")
	o.Session, o.Mutations = lease, []Mutation{{Key: key, Kind: "put", IfVersion: none}}
	answer, err := anyKV(o).Put(anyDeadline(), &pb.PutRequest{Key: []byte(key), Value: fmt.Append(nil, o.ID), Lease: lease})
	return o, kvDone(o, answer.GetHeader(), err)
}

func kvTxn() {
	o, txn := begin("kv", "write"), &pb.TxnRequest{}
	for i, n := range rand.Perm(kvKeys)[:1+rand.IntN(3)] {
		m := Mutation{Key: kvKey(int64(n)), Kind: "put", IfVersion: none}
		step := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(m.Key), Value: fmt.Append(nil, o.ID)}}}
		if i > 0 && oneIn(2) {
			m.Kind, step.Request = "delete", &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(m.Key)}}
		}
		if oneIn(4) {
			version, _ := lastVersions.LoadOrStore(m.Key, int64(0))
			m.IfVersion = version.(int64)
			txn.Compare = append(txn.Compare, &pb.Compare{Key: []byte(m.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: m.IfVersion}})
		}
		o.Mutations, txn.Success = append(o.Mutations, m), append(txn.Success, step)
	}
	answer, err := anyKV(o).Txn(anyDeadline(), txn)
	if err == nil && !answer.Succeeded {
		o.Outcome = Unmet
	}
	kvDone(o, answer.GetHeader(), err)
}

func kvRange(from, to, revision int64) ([]Row, error) {
	o := begin("kv", "range")
	o.From, o.To, o.Revision = from, to, revision
	request := &pb.RangeRequest{Key: []byte(kvKey(from)), RangeEnd: []byte(kvKey(to)), Revision: max(revision, 0), Serializable: revision == serializable}
	if to == from+1 {
		request.RangeEnd = nil
	}
	answer, err := anyKV(o).Range(anyDeadline(), request)
	for _, k := range answer.GetKvs() {
		if o.Rows = append(o.Rows, kvRow(k)); revision == 0 {
			lastVersions.Store(string(k.Key), k.ModRevision)
		}
	}
	return o.Rows, kvDone(o, answer.GetHeader(), err)
}

// kvLease gives a lease one key, renews it through any nodes, and then leaves it.
func kvLease() {
	life := begin("kv", "lease")
	granted, err := anyLeases(life).LeaseGrant(anyDeadline(), &pb.LeaseGrantRequest{TTL: 3})
	if err != nil {
		return
	}
	life.Outcome, life.Session, life.AliveUntil = OK, granted.ID, life.Start+granted.TTL*second
	kvPut(fmt.Sprint(kvKey(leasedKeys), "-", life.ID), granted.ID)
	for left := rand.IntN(8); left > 0 && !isStopping.Load(); left-- {
		nap(1500)
		sent := now()
		if stream, err := anyLeases(life).LeaseKeepAlive(within(2000)); err == nil && stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}) == nil {
			if renewed, err := stream.Recv(); err == nil && renewed.TTL > 0 {
				life.AliveUntil = sent + renewed.TTL*second
			}
		}
	}
	done(life)
}

// kvLock asks the Lock service with one lease until it has the lock, giving calls up at random. While it holds that, its key must be the first.
func kvLock() {
	granted, err := anyLeases(nil).LeaseGrant(within(1000), &pb.LeaseGrantRequest{TTL: 3600})
	if err != nil {
		return
	}
	// These have the wire shapes of LockRequest and LockResponse, which only etcd's server module has.
	name := fmt.Sprint("lock", rand.IntN(3))
	request, won, tries := &mvccpb.KeyValue{Key: []byte(name), CreateRevision: granted.ID}, &pb.AuthenticateResponse{}, &Op{}
	for !isStopping.Load() && anyEtcd(tries).Invoke(within(oneOf(2, 20, 200, 2000)), "/v3lockpb.Lock/Lock", request, won) != nil {
		nap(10)
	}
	first := &pb.RangeRequest{Key: []byte(name + "/"), RangeEnd: []byte(name + "0"), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1}
	for left := rand.IntN(5); left > 0 && won.Token != ""; left-- {
		nap(60)
		if found, err := anyKV(nil).Range(within(1000), first); err == nil {
			expect("locks", len(found.Kvs) == 1 && string(found.Kvs[0].Key) == won.Token, "a lock's holder is not the first in line", won.Token, found.Kvs, tries.Via)
		}
	}
	insist("revoke a lease", func() error {
		if _, err := anyLeases(nil).LeaseRevoke(anyDeadline(), &pb.LeaseRevokeRequest{ID: granted.ID}); status.Code(err) != codes.NotFound {
			return err
		}
		return nil
	})
}

func kvEvents(response clientv3.WatchResponse) (rows []Row) {
	for _, event := range response.Events {
		row := kvRow(event.Kv)
		row.Change = RowChange(event.Type)
		rows = append(rows, row)
	}
	return rows
}

func kvWatchBriefly(client *clientv3.Client, firstRevision int64) {
	w := &Watch{DB: "kv", Start: now(), From: oneOf(0, max(firstRevision, lastRevision.Load()-rand.Int64N(500)))}
	ctx, cancel := context.WithCancel(within(500 + rand.IntN(12000)))
	go func() {
		for ; ctx.Err() == nil && !isStopping.Load(); nap(300) {
			client.RequestProgress(ctx)
		}
		cancel()
	}()
	for response := range client.Watch(ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(w.From), clientv3.WithProgressNotify(), clientv3.WithCreatedNotify()) {
		if response.Err() != nil {
			expect("kv-watches", response.CompactRevision != 0 || ctx.Err() != nil, "an etcd watch was ended", response.Err())
			break
		}
		w.Batches = append(w.Batches, Batch{At: now(), Revision: response.Header.Revision, IsSynced: response.IsProgressNotify(), Rows: kvEvents(response)})
	}
	keep(w)
}

// kvWatchOnce watches from now on, and never resumes.
func kvWatchOnce() {
	w := &Watch{DB: "kv", Via: "one stream", Start: now()}
	stream, err := pb.NewWatchClient(anyEtcd(nil)).Watch(within(1000))
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l")}}})
	}
	for err == nil {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); err != nil || response.Canceled {
			break
		}
		w.Batches = append(w.Batches, Batch{At: now(), Revision: response.Header.Revision, Rows: kvEvents(clientv3.WatchResponse{Events: response.Events})})
	}
	keep(w)
}

// kvHistory watches all keys, so that no revision may be missing, and returns the changes of those that the record knows.
func kvHistory(ctx context.Context) (history []Row) {
	for response := range etcdClient().Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(followedRevision.Load()+1)) {
		expect("kv-watches", response.Err() == nil || ctx.Err() != nil, "an etcd watch was ended", response.Err())
		for i, row := range kvEvents(response) {
			gap := int64(row.Version) - followedRevision.Swap(int64(row.Version))
			if expect("kv-watches", gap == 1 || gap == 0 && i > 0, "a watch of all keys skips, repeats or parts a revision", row, gap); row.Key[0] == 'k' {
				history = append(history, row)
			}
		}
	}
	return history
}

func readKV() {
	insist("read the etcd store", func() error { _, err := kvRange(0, kvKeysEnd, 0); return err })
}

func startKV() (readBack func()) {
	const revisionsKept = 1500
	readKV()
	followedRevision.Store(lastRevision.Load())
	firstRevision := lastRevision.Load() + 1
	ctx, cancel := context.WithCancel(context.Background())
	history := make(chan []Row)
	go func() { history <- kvHistory(ctx) }()
	loop(2, 40, func() { kvPut(kvKey(rand.Int64N(kvKeys)), 0) })
	loop(4, 40, kvTxn)
	loop(10, 40, func() {
		from := rand.Int64N(kvKeys)
		kvRange(from, oneOf(from+1, from+1, from+5, kvKeysEnd), oneOf(0, 0, 0, 0, serializable, max(1, lastRevision.Load()-rand.Int64N(500))))
	})
	loop(2, 100, kvWatchOnce)
	loop(12, 100, kvLease)
	loop(8, 30, kvLock)
	for range 4 {
		client := etcdClient()
		loop(1, 100, func() { kvWatchBriefly(client, firstRevision) })
	}
	loop(1, 2000, func() {
		if revision := followedRevision.Load() - revisionsKept; revision > 1 {
			anyKV(nil).Compact(within(2000), &pb.CompactionRequest{Revision: revision})
		}
	})
	return func() {
		expect("leases", eventually(func() bool {
			rows, err := kvRange(0, kvKeysEnd, 0)
			return err == nil && !slices.ContainsFunc(rows, func(row Row) bool { return row.Lease != 0 })
		}), "a lease never ends")
		var last *Op
		insist("write the last key", func() (err error) { last, err = kvPut(kvKey(0), 0); return err })
		expect("service", eventually(func() bool { return followedRevision.Load() >= int64(last.Version) }), "an etcd watch is stuck")
		cancel()
		record.KVHistory = <-history
	}
}
