package stratum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "stratum.example/stratum/tablepb"
)

const (
	writeBytesMax = 4 << 20
	// smallBytesMax is the size beyond which a write takes a node's link for large calls.
	smallBytesMax = 32 << 10
	// foreignSession is what a cluster says of a session from before its secret was changed, or
	// before it was restored.
	foreignSession = "did not issue that session"
	// unknownCall is what a node says of a kind of call that came after its release.
	unknownCall = "the call is empty"
	wrongKind   = "a node's reply does not fit the request; check that it runs Stratum"
)

// errSessionExpired means that no attempt of a write had any effect, and that it needs a new session.
var errSessionExpired = errors.New("the session has expired")

// A Table is cheap to make, and safe for concurrent use.
type Table struct {
	client *Client
	name   string
	routes *routes
	fence  *pb.Fence
}

// Written is the result of a write.
type Written struct {
	// Version is that of every row that was written.
	Version uint64
	// Rows has the row that each [Add] produced, in order.
	Rows []Row
}

// Fenced gives the same table, for the holder of a lock. Its writes fail with [ErrFenced] once the
// table has had a write with a higher token for that lock.
func (t *Table) Fenced(lock string, token uint64) *Table {
	fenced := *t
	fenced.fence = &pb.Fence{Lock: lock, Token: token}
	return &fenced
}

// Get reads a row, or fails with [ErrNoSuchRow].
func (t *Table) Get(ctx context.Context, partition, sort string) (Row, error) {
	get := &pb.GetRequest{Table: t.name, Key: Key{partition, sort}.message()}
	reply, err := t.read(ctx, get.Key.Partition, &pb.Call{Request: &pb.Call_Get{Get: get}})
	if err != nil {
		return Row{}, err
	}
	if reply.GetGet().Row == nil {
		return Row{}, ErrNoSuchRow
	}
	return rowOf(reply.GetGet().Row), nil
}

// Put replaces a whole row, and returns its version.
func (t *Table) Put(ctx context.Context, partition, sort string, columns Columns) (uint64, error) {
	written, err := t.Write(ctx, partition, Put(sort, columns))
	return written.Version, err
}

// Update sets some columns of a row, removes those that are nil, and returns its version.
func (t *Table) Update(ctx context.Context, partition, sort string, columns Columns) (uint64, error) {
	written, err := t.Write(ctx, partition, Update(sort, columns))
	return written.Version, err
}

// Add adds to an integer column, and returns the sum. A missing row or column counts as zero.
func (t *Table) Add(ctx context.Context, partition, sort, column string, amount int64) (int64, error) {
	written, err := t.Write(ctx, partition, Add(sort, column, amount))
	if err != nil {
		return 0, err
	}
	for _, row := range written.Rows {
		if sum, isInteger := row.Columns[column].(int64); isInteger {
			return sum, nil
		}
	}
	return 0, fmt.Errorf("%w: %s", ErrOutcomeUnknown, wrongKind)
}

// Delete removes a row. It is no error if there is none.
func (t *Table) Delete(ctx context.Context, partition, sort string) error {
	_, err := t.Write(ctx, partition, Delete(sort))
	return err
}

// Write makes all of the mutations or none.
func (t *Table) Write(ctx context.Context, partition string, mutations ...Mutation) (Written, error) {
	write, key := &pb.WriteRequest{Table: t.name, Fence: t.fence}, []byte(partition)
	for _, mutation := range mutations {
		message, err := mutation.message(key)
		if err != nil {
			return Written{}, err
		}
		write.Mutations = append(write.Mutations, message)
	}
	r := t.client.retry(ctx, changes, callPatience)
	defer r.end()
	request := &pb.Call{Request: &pb.Call_Write{Write: write}}
	if slices.ContainsFunc(write.Mutations, func(it *pb.Mutation) bool { return len(it.Conditions) > 0 }) {
		request.Request = &pb.Call_ConditionalWrite{ConditionalWrite: write}
	}
	reply, err := t.callOnce(&r, key, request, &write.Id)
	response := reply.GetWrite()
	if err != nil {
		return Written{}, err
	}
	if response.Unmet != nil {
		return Written{}, conditionErrorOf(response.Unmet)
	}
	if !response.Applied {
		return Written{}, ErrVersionDiffers
	}
	written := Written{Version: response.Version}
	for _, row := range response.Rows {
		written.Rows = append(written.Rows, rowOf(row))
	}
	return written, nil
}

// callOnce sets id, which is the request's. It takes a new session if no attempt has had any effect.
func (t *Table) callOnce(r *retry, partition []byte, request *pb.Call, id **pb.WriteId) (*pb.Reply, error) {
	reply, err := t.callInSession(r, partition, request, id)
	for err == errSessionExpired {
		reply, err = t.callInSession(r, partition, request, id)
	}
	return reply, err
}

// callInSession gives every attempt the same ID.
func (t *Table) callInSession(r *retry, partition []byte, request *pb.Call, id **pb.WriteId) (*pb.Reply, error) {
	session, err := t.client.liveSession(r.ctx, r.deadline)
	if err != nil {
		return nil, err
	}
	*id = session.begin()
	defer session.settle((*id).Request)
	return t.call(r, partition, request, session)
}

// retryAnywhere begins a read that no route places. The routes still name the nodes to turn to.
func (t *Table) retryAnywhere(ctx context.Context, patience time.Duration) retry {
	t.routes.refresh(nodesAgeMax, false)
	return t.client.retry(ctx, reads, patience)
}

func (t *Table) read(ctx context.Context, partition []byte, request *pb.Call) (*pb.Reply, error) {
	r := t.client.retry(ctx, reads, callPatience)
	defer r.end()
	return t.call(&r, partition, request, nil)
}

// call sends a request down one node's pipeline after another. The reply is of the request's kind.
func (t *Table) call(r *retry, partition []byte, request *pb.Call, session *session) (*pb.Reply, error) {
	if err := r.check(); err != nil {
		return nil, err
	}
	encoded, err := encode(request)
	if err != nil {
		return nil, err
	}
	r.requestBytes = len(encoded)
	for {
		node := t.routes.pick(partition, r.effect, r.tried)
		link := node.small
		if request.GetScan() != nil || len(encoded) > smallBytesMax {
			link = node.large
		}
		// Haste once is enough: the call may be what keeps the node quiet.
		attempt := &call{request: encoded, deadline: r.attemptDeadline(), isHasty: r.unanswered == 0}
		reply, failure := link.do(r.ctx, attempt)
		if failure == nil && fits(request, reply) {
			t.client.noteSuccess()
			return reply, nil
		} else if failure == nil {
			failure = lost(true, wrongKind)
		}
		if failure.Code == pb.Code_CODE_INVALID && strings.Contains(failure.Message, foreignSession) {
			failure.Code = pb.Code_CODE_SESSION_EXPIRED
		}
		if failure.Code == pb.Code_CODE_INVALID && strings.HasPrefix(failure.Message, unknownCall) {
			failure = lost(false, "the node is too old for this call; upgrade it")
		}
		hasExpired := session != nil && failure.Code == pb.Code_CODE_SESSION_EXPIRED
		if hasExpired {
			t.client.opener.Store(node)
			t.client.session.CompareAndSwap(session, nil)
		}
		if err := r.after(node, failure); err != nil {
			return nil, err
		} else if hasExpired {
			return nil, errSessionExpired
		}
		// Only the first part's shard would know that an earlier attempt took effect.
		if request.GetTransact().GetMayReorder() && r.mayHaveChanged() {
			request.GetTransact().MayReorder = false
			return t.call(r, partition, request, session)
		}
	}
}

func fits(request *pb.Call, reply *pb.Reply) bool {
	return request.GetGet() != nil && reply.GetGet() != nil ||
		request.GetScan() != nil && reply.GetScan() != nil ||
		request.GetLookUp() != nil && reply.GetLookUp() != nil ||
		request.GetTransact() != nil && reply.GetTransact() != nil ||
		(request.GetWrite() != nil || request.GetConditionalWrite() != nil) && reply.GetWrite() != nil
}
