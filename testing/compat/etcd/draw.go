package main

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd sorts ties in no promised order, but keeps their order among twelve keys or fewer.
var keys = []string{"\x00", "a", "a\x00", "a\x00\x01", "a/1", "a/2", "a0", "b", "b\xff", "c", "\xff", "\xff\xff"}

// Draws requests over so few keys and leases that they collide. Some are wrong on purpose.
type dice struct {
	*rand.Rand
	revision, compacted int64
}

func pick[T any](d *dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *dice) key() []byte {
	if d.oneIn(200) {
		return nil
	}
	return []byte(pick(d, keys...))
}

func (d *dice) end() []byte { return pick(d, nil, nil, []byte{0}, d.key(), d.key()) }

func (d *dice) value() []byte { return []byte(pick(d, "", "x", "y", "zz", "\x00")) }

func (d *dice) lease() int64 { return pick[int64](d, 1, 2, 3, -4) }

func (d *dice) recent() int64 { return max(1, d.revision-d.Int64N(12)) }

func (d *dice) anyRevision() int64 {
	kept := max(1, d.compacted+d.Int64N(d.revision-d.compacted+1))
	return pick(d, d.recent(), d.recent(), kept, kept, d.revision+1, max(0, d.compacted-1), d.compacted)
}

func (d *dice) get() *pb.RangeRequest {
	filter := func() int64 { return pick(d, 0, 0, 0, 0, 0, 0, d.recent()) }
	r := &pb.RangeRequest{
		Key: d.key(), RangeEnd: d.end(), Limit: pick[int64](d, 0, 0, -1, 1, 2, 3),
		Revision:  pick(d, 0, d.anyRevision()),
		SortOrder: pb.RangeRequest_SortOrder(d.IntN(3)), SortTarget: pb.RangeRequest_SortTarget(d.IntN(5)),
		Serializable: d.oneIn(4), KeysOnly: d.oneIn(5), CountOnly: d.oneIn(8),
		MinModRevision: filter(), MaxModRevision: filter(), MinCreateRevision: filter(), MaxCreateRevision: filter(),
	}
	if r.SortOrder == pb.RangeRequest_NONE && r.Limit > 0 {
		r.SortTarget = pb.RangeRequest_KEY // or etcd would cut first, and sort what is left
	}
	return r
}

func (d *dice) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: d.key(), PrevKv: d.oneIn(2), IgnoreValue: d.oneIn(15), IgnoreLease: d.oneIn(15)}
	if !r.IgnoreValue || d.oneIn(8) {
		r.Value = d.value()
	}
	if d.oneIn(5) {
		r.Lease = d.lease()
	}
	return r
}

func (d *dice) delete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: d.key(), RangeEnd: pick(d, nil, nil, d.end()), PrevKv: d.oneIn(2)}
}

func (d *dice) compare() *pb.Compare {
	c := &pb.Compare{Key: d.key(), RangeEnd: pick(d, nil, d.end()), Result: pb.Compare_CompareResult(d.IntN(4))}
	switch c.Target = pb.Compare_CompareTarget(d.IntN(5)); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: d.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: pick(d, 0, d.recent())}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: pick(d, 0, d.recent())}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: d.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: pick(d, 0, d.lease())}
	}
	if d.oneIn(20) {
		c.Target = pb.Compare_CompareTarget(d.IntN(5))
	}
	return c
}

// A put that keeps the value or the lease of a key that was just deleted crashes etcd. So a
// transaction has deletions or such puts, and not both.
func (d *dice) txn(depth int, deletes bool) *pb.TxnRequest {
	branch := func() (ops []*pb.RequestOp) {
		for range d.IntN(4) {
			op := &pb.RequestOp{}
			switch kind := d.IntN(8); {
			case kind < 3:
				put := d.put()
				put.IgnoreValue, put.IgnoreLease = put.IgnoreValue && !deletes, put.IgnoreLease && !deletes
				op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
			case kind < 5 && deletes:
				op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: d.delete()}
			case kind == 5 && depth < 3:
				op.Request = &pb.RequestOp_RequestTxn{RequestTxn: d.txn(depth+1, deletes)}
			case !d.oneIn(100):
				op.Request = &pb.RequestOp_RequestRange{RequestRange: d.get()}
			}
			ops = append(ops, op)
		}
		return ops
	}
	r := &pb.TxnRequest{Success: branch(), Failure: branch()}
	for range d.IntN(3) {
		r.Compare = append(r.Compare, d.compare())
	}
	return r
}

func (d *dice) watch() *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{Key: d.key(), RangeEnd: d.end(), PrevKv: d.oneIn(2), Fragment: d.oneIn(4)}
	r.StartRevision, r.WatchId = pick(d, 0, d.anyRevision(), d.revision+5), pick(d, 0, 0, 0, d.Int64N(40))
	if r.StartRevision == d.compacted && d.compacted > 0 {
		r.StartRevision++ // etcd 3.4 forgets the deletions of that revision
	}
	if d.oneIn(3) {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_FilterType(d.IntN(2)))
	}
	return r
}
