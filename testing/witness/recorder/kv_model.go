package main

// A model of etcd, on which the checker replays each request.

import (
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func (o *Op) kvRequest() *pb.RequestOp {
	request := &pb.RequestOp{}
	must(proto.Unmarshal(o.Request, request))
	return request
}

func bit(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

// noteStep adds one step of an etcd answer.
func (o *Op) noteStep(rows []Row, counts ...int64) {
	o.Rows, o.Counts = append(o.Rows, rows...), append(append(o.Counts, counts...), int64(len(rows)))
}

func (o *Op) noteKVAnswer(answer *pb.ResponseOp) {
	switch it := answer.Response.(type) {
	case *pb.ResponseOp_ResponseRange:
		o.noteStep(kvRows(it.ResponseRange.Kvs...), it.ResponseRange.Count, bit(it.ResponseRange.More))
	case *pb.ResponseOp_ResponsePut:
		o.noteStep(kvRows(it.ResponsePut.PrevKv))
	case *pb.ResponseOp_ResponseDeleteRange:
		o.noteStep(kvRows(it.ResponseDeleteRange.PrevKvs...), it.ResponseDeleteRange.Deleted)
	case *pb.ResponseOp_ResponseTxn:
		o.noteStep(nil, bit(it.ResponseTxn.Succeeded))
		for _, step := range it.ResponseTxn.Responses {
			o.noteKVAnswer(step)
		}
	}
}

func kvRows(found ...*mvccpb.KeyValue) (rows []Row) {
	for _, it := range found {
		if it != nil {
			rows = append(rows, kvRow(it))
		}
	}
	return rows
}

// isInSpan takes an empty end for one key alone.
func isInSpan(key string, from, end []byte) bool {
	return key == string(from) || key > string(from) && key < string(end)
}

// kvReplay is one call under way. Comparisons see the old state, and all else the new.
type kvReplay struct {
	old, state map[string]Row
	writer     int64
	revision   uint64
	answer     Op
}

// gives says whether the call, made on `old`, leaves `state`, and gets the answer that it got.
func (o *Op) gives(old, state map[string]Row, revision uint64) bool {
	r := &kvReplay{old: old, state: maps.Clone(old), writer: o.ID, revision: revision}
	r.apply(o.kvRequest())
	return maps.Equal(r.state, state) && (o.Outcome != OK || slices.Equal(r.answer.Rows, o.Rows) && slices.Equal(r.answer.Counts, o.Counts))
}

func (r *kvReplay) rowsIn(from, end []byte) (rows []Row) {
	for key, row := range r.state {
		if isInSpan(key, from, end) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Key, b.Key) })
	return rows
}

func onlyIf(isWanted bool, rows []Row) []Row {
	if isWanted {
		return rows
	}
	return nil
}

func (r *kvReplay) apply(request *pb.RequestOp) {
	switch it := request.Request.(type) {
	case *pb.RequestOp_RequestRange:
		r.read(it.RequestRange)
	case *pb.RequestOp_RequestPut:
		put, key := it.RequestPut, string(it.RequestPut.Key)
		r.answer.noteStep(onlyIf(put.PrevKv, r.rowsIn(put.Key, nil)))
		was := r.state[key]
		r.state[key] = Row{Partition: "kv", Key: key, Writer: r.writer, Created: cmp.Or(was.Created, int64(r.revision)), Puts: was.Puts + 1, Version: r.revision, Lease: put.Lease}
	case *pb.RequestOp_RequestDeleteRange:
		rows := r.rowsIn(it.RequestDeleteRange.Key, it.RequestDeleteRange.RangeEnd)
		r.answer.noteStep(onlyIf(it.RequestDeleteRange.PrevKv, rows), int64(len(rows)))
		for _, row := range rows {
			delete(r.state, row.Key)
		}
	case *pb.RequestOp_RequestTxn:
		steps, fails := it.RequestTxn.Success, slices.ContainsFunc(it.RequestTxn.Compare, r.fails)
		if r.answer.noteStep(nil, bit(!fails)); fails {
			steps = it.RequestTxn.Failure
		}
		for _, step := range steps {
			r.apply(step)
		}
	}
}

func (r *kvReplay) read(request *pb.RangeRequest) {
	rows, hasMore := r.rowsIn(request.Key, request.RangeEnd), false
	count := int64(len(rows))
	if request.SortOrder == pb.RangeRequest_DESCEND {
		slices.Reverse(rows)
	}
	if request.CountOnly {
		rows = nil
	} else if hasMore = request.Limit > 0 && count > request.Limit; hasMore {
		rows = rows[:request.Limit]
	}
	for i := range onlyIf(request.KeysOnly, rows) {
		rows[i].Writer = 0
	}
	r.answer.noteStep(rows, count, bit(hasMore))
}

func (r *kvReplay) fails(test *pb.Compare) bool {
	row := r.old[string(test.Key)]
	order := cmp.Compare(row.Puts, test.GetVersion())
	if test.Target == pb.Compare_MOD {
		order = cmp.Compare(int64(row.Version), test.GetModRevision())
	}
	inProtoOrder := []bool{order == 0, order > 0, order < 0, order != 0}
	return !inProtoOrder[test.Result]
}
