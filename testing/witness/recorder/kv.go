package main

// Clients of the etcd store: writes, reads of the present and the past, leases and locks.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	"google.golang.org/protobuf/proto"
)

const kvKeys, kvKeysEnd = 20, 32 // Only leases' holders write those in between.

var (
	firstRevision                  int64 // Of the record.
	followedRevision, lastRevision atomic.Int64
)

func anyEtcd(o *Op) *grpc.ClientConn { return pick(gatewayNodes, o).etcdConn }
func anyKV(o *Op) pb.KVClient        { return pb.NewKVClient(anyEtcd(o)) }
func anyLeases(o *Op) pb.LeaseClient { return pb.NewLeaseClient(anyEtcd(o)) }
func kvKey(n int) []byte             { return fmt.Appendf(nil, "k%02d", n) }

func kvRow(k *mvccpb.KeyValue) Row {
	return Row{Partition: "kv", Key: string(k.Key), Writer: writerOf(string(k.Value)), Created: k.CreateRevision, Puts: k.Version, Version: uint64(k.ModRevision), Lease: k.Lease}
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

// recentRevision may have been compacted.
func recentRevision() int64 { return max(firstRevision, lastRevision.Load()-rand.Int64N(500)) }

// drawSpan gives one key or a range, within these.
func drawSpan(from, to, keysMax int) (key, end []byte) {
	n := from + rand.IntN(to-from)
	if oneIn(2) {
		return kvKey(n), nil
	}
	return kvKey(n), kvKey(min(to, n+1+rand.IntN(keysMax)))
}

func rangeStep(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{Limit: oneOf[int64](0, 0, 2), CountOnly: oneIn(10), KeysOnly: oneIn(10)}
	if request.Key, request.RangeEnd = drawSpan(0, kvKeysEnd, kvKeysEnd); oneIn(5) {
		request.SortOrder = pb.RangeRequest_DESCEND
	}
	return request
}

func (o *Op) drawPut(from, to int) *pb.RequestOp {
	put := &pb.PutRequest{Key: kvKey(from + rand.IntN(to-from)), Value: []byte(valueOf(o.ID)), PrevKv: oneIn(2), Lease: o.Session}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func (o *Op) drawDelete(from, to int) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{PrevKv: oneIn(2)}
	request.Key, request.RangeEnd = drawSpan(from, to, 3)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// drawTxn writes no key twice. A branch that writes has a put, which names its writer.
func (o *Op) drawTxn(from, to int) *pb.RequestOp {
	txn, middle := &pb.TxnRequest{}, (from+to)/2
	for range rand.IntN(3) {
		test := &pb.Compare{Key: kvKey(rand.IntN(kvKeys)), Result: rand.N(pb.Compare_NOT_EQUAL + 1), TargetUnion: &pb.Compare_Version{Version: rand.Int64N(4)}}
		if oneIn(2) {
			test.Target, test.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: lastRevision.Load() - rand.Int64N(20)}
		}
		txn.Compare = append(txn.Compare, test)
	}
	drawBranch := func() (steps []*pb.RequestOp) {
		if !oneIn(4) {
			if steps = append(steps, o.drawPut(from, middle)); to-from == kvKeys && oneIn(3) {
				steps = append(steps, o.drawTxn(middle, to))
			} else if oneIn(2) {
				steps = append(steps, o.drawDelete(middle, to))
			}
		}
		for range rand.IntN(3) {
			steps = append(steps, rangeStep(drawRange()))
		}
		rand.Shuffle(len(steps), func(i, k int) { steps[i], steps[k] = steps[k], steps[i] })
		return steps
	}
	txn.Success, txn.Failure = drawBranch(), drawBranch()
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

func kvCall(kv pb.KVClient, request *pb.RequestOp) (*pb.ResponseOp, *pb.ResponseHeader, error) {
	switch it := request.Request.(type) {
	case *pb.RequestOp_RequestRange:
		answer, err := kv.Range(anyDeadline(), it.RequestRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: answer}}, answer.GetHeader(), err
	case *pb.RequestOp_RequestPut:
		answer, err := kv.Put(anyDeadline(), it.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: answer}}, answer.GetHeader(), err
	case *pb.RequestOp_RequestDeleteRange:
		answer, err := kv.DeleteRange(anyDeadline(), it.RequestDeleteRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: answer}}, answer.GetHeader(), err
	}
	answer, err := kv.Txn(anyDeadline(), request.GetRequestTxn())
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: answer}}, answer.GetHeader(), err
}

// kvSend records the request whole, and all that its answer has.
func kvSend(o *Op, request *pb.RequestOp) (err error) {
	defer done(o)
	o.Request, err = proto.Marshal(request)
	must(err)
	answer, header, err := kvCall(anyKV(o), request)
	if o.End = now(); err == nil {
		o.Outcome, o.Version = OK, uint64(header.Revision)
		o.noteKVAnswer(answer)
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

func kvWrite() {
	o := begin("kv", "write")
	kvSend(o, oneOf(o.drawPut, o.drawPut, o.drawDelete, o.drawTxn, o.drawTxn)(0, kvKeys))
}

func kvRead() {
	request := drawRange()
	request.Serializable, request.Revision = oneIn(6), oneOf(0, 0, 0, recentRevision()-1)
	kvSend(begin("kv", "range"), rangeStep(request))
}

// kvLease gives a lease some keys, renews it through any nodes, and then revokes or leaves it.
func kvLease() {
	life := begin("kv", "lease")
	granted, err := anyLeases(life).LeaseGrant(anyDeadline(), &pb.LeaseGrantRequest{TTL: 3})
	if err != nil {
		return
	}
	life.Outcome, life.Session, life.AliveUntil = OK, granted.ID, life.Start+granted.TTL*second
	for left := 1 + rand.IntN(12); left > 0 && !isStopping.Load(); left-- {
		if isGone := oneOf(life.attachKey, life.askTTL, life.renew, life.renew)(); isGone {
			expect("leases", now() >= life.AliveUntil, "a lease is called gone within its TTL", life)
		}
		nap(oneOf(100, 600, 1400))
	}
	if oneIn(3) {
		life.AliveUntil = min(life.AliveUntil, now())
		if _, err := anyLeases(life).LeaseRevoke(anyDeadline(), &pb.LeaseRevokeRequest{ID: life.Session}); err == nil {
			life.ClosedAt = now()
		}
	}
	done(life)
}

func (life *Op) attachKey() (isGone bool) {
	o := begin("kv", "write")
	o.Session = life.Session
	return status.Code(kvSend(o, o.drawPut(oneOf(0, kvKeys, kvKeys), kvKeysEnd))) == codes.NotFound
}

func (life *Op) askTTL() (isGone bool) {
	answer, _ := anyLeases(life).LeaseTimeToLive(within(1000), &pb.LeaseTimeToLiveRequest{ID: life.Session})
	return answer.GetTTL() == -1
}

func (life *Op) renew() (isGone bool) {
	sent := now()
	stream, err := anyLeases(life).LeaseKeepAlive(within(2000))
	if err != nil || stream.Send(&pb.LeaseKeepAliveRequest{ID: life.Session}) != nil {
		return false
	}
	renewed, err := stream.Recv()
	if renewed.GetTTL() > 0 {
		life.AliveUntil = sent + renewed.TTL*second
	}
	return err == nil && renewed.TTL <= 0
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

func kvCompact() {
	const revisionsKept = 1500
	if revision := followedRevision.Load() - revisionsKept; revision > 1 {
		o := begin("kv", "compact")
		o.Version = uint64(revision)
		_, err := anyKV(o).Compact(within(2000), &pb.CompactionRequest{Revision: revision})
		doneReading(o, err)
	}
}

func readKV() (rows []Row) {
	insist("read the etcd store", func() error {
		o := begin("kv", "range")
		err := kvSend(o, rangeStep(&pb.RangeRequest{Key: kvKey(0), RangeEnd: kvKey(kvKeysEnd)}))
		rows = o.Rows
		return err
	})
	return rows
}

func startKV() (readBack func()) {
	readKV()
	followedRevision.Store(lastRevision.Load())
	firstRevision = lastRevision.Load() + 1
	ctx, cancel := context.WithCancel(context.Background())
	history := make(chan []Row)
	go func() { history <- kvHistory(ctx) }()
	loop(8, 40, kvWrite)
	loop(10, 40, kvRead)
	loop(12, 100, kvLease)
	loop(8, 30, kvLock)
	loop(4, 100, kvWatchOnOneStream)
	for range 4 {
		client := etcdClient()
		loop(1, 100, func() { kvWatchBriefly(client) })
	}
	loop(1, 2000, kvCompact)
	return func() {
		expect("leases", eventually(func() bool {
			return !slices.ContainsFunc(readKV(), func(row Row) bool { return row.Lease != 0 })
		}), "a lease never ends")
		var last *Op
		insist("write the last key", func() error { last = begin("kv", "write"); return kvSend(last, last.drawPut(0, 1)) })
		expect("service", eventually(func() bool { return followedRevision.Load() >= int64(last.Version) }), "an etcd watch is stuck")
		cancel()
		record.KVHistory = <-history
	}
}
