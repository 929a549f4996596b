package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	election "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lock "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two servers that are sent the same requests: ours, and then etcd.
type twins struct {
	*dice
	sides [2]*side
	// How often each error was met.
	errors map[string]int
	events int
}

type side struct {
	conn     *grpc.ClientConn
	watching pb.Watch_WatchClient
	// What each watch was told and has not been compared yet.
	told map[int64][]proto.Message
}

func differential(ours, theirs string, seed, calls int) {
	t := &twins{dice: &dice{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), revision: 1}, errors: map[string]int{}}
	for i, address := range []string{ours, theirs} {
		client := connect([]string{address}, againIfRefused)
		retry(func(ctx context.Context) (any, error) { return client.Get(ctx, "ready") })
		conn := client.ActiveConnection()
		t.sides[i] = &side{conn, must(pb.NewWatchClient(conn).Watch(ctx)), map[int64][]proto.Message{}}
	}
	var watches []int64
	for range calls {
		switch roll := t.IntN(200); {
		case roll < 50:
			t.call("/etcdserverpb.KV/Range", t.get(), &pb.RangeResponse{})
		case roll < 100:
			t.call("/etcdserverpb.KV/Put", t.put(), &pb.PutResponse{})
		case roll < 110:
			t.call("/etcdserverpb.KV/DeleteRange", t.delete(), &pb.DeleteRangeResponse{})
		case roll < 175:
			t.call("/etcdserverpb.KV/Txn", t.txn(0, t.oneIn(2)), &pb.TxnResponse{})
		case roll < 181:
			t.call("/etcdserverpb.Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: t.lease(), TTL: 3600}, &pb.LeaseGrantResponse{})
		case roll < 183:
			t.call("/etcdserverpb.Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: t.lease()}, &pb.LeaseRevokeResponse{})
		case roll < 186:
			t.call("/etcdserverpb.Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: t.lease()}, &pb.LeaseKeepAliveResponse{})
			t.call("/etcdserverpb.Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: t.lease(), Keys: t.oneIn(2)}, &pb.LeaseTimeToLiveResponse{})
			t.call("/etcdserverpb.Lease/LeaseLeases", &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{})
		case roll < 199:
			if id, isOpen := t.watch(t.dice.watch()); isOpen {
				watches = append(watches, id)
			}
		default:
			t.closeAll(watches)
			watches = nil
			revision := t.anyRevision()
			if t.call("/etcdserverpb.KV/Compact", &pb.CompactionRequest{Revision: revision, Physical: true}, &pb.CompactionResponse{}) != nil {
				t.compacted = revision
			}
		}
	}
	t.closeAll(watches)
	t.badInput()
	t.locksAndElections()
	fmt.Printf("the same up to revision %d, with %d events, and these errors: %v\n", t.revision, t.events, t.errors)
	expect(len(t.errors) >= 15 && t.events > calls/4, "too little was tried")
}

// Returns the answer, or nil for an error.
func (t *twins) call(method string, request, empty proto.Message) proto.Message {
	var answers [2]proto.Message
	var errors [2]error
	for i, side := range t.sides {
		answers[i] = proto.Clone(empty)
		errors[i] = side.conn.Invoke(ctx, method, request, answers[i])
		normalize(answers[i].ProtoReflect())
	}
	expect(fmt.Sprint(errors[0]) == fmt.Sprint(errors[1]) && proto.Equal(answers[0], answers[1]),
		"%s %v\nwe say    %v %v\netcd says %v %v", method, request, answers[0], errors[0], answers[1], errors[1])
	if errors[0] != nil {
		t.errors[status.Convert(errors[0]).Message()]++
		return nil
	}
	t.revision = answers[0].(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetRevision()
	return answers[0]
}

// Takes out what may differ: whose answer it is, the time, and orders that are not promised.
func normalize(message protoreflect.Message) {
	switch it := message.Interface().(type) {
	case *pb.ResponseHeader:
		it.ClusterId, it.MemberId, it.RaftTerm = 0, 0, 0
	case *pb.LeaseTimeToLiveResponse:
		it.TTL = min(it.TTL, 1)
		slices.SortFunc(it.Keys, bytes.Compare)
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(it.Leases, func(a, b *pb.LeaseStatus) int { return int(a.ID - b.ID) })
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for i := range value.List().Len() {
				normalize(value.List().Get(i).Message())
			}
		} else if field.Message() != nil {
			normalize(value.Message())
		}
		return true
	})
}

// Takes in one response, and returns it unless it has events. Those may be batched in any way.
func (s *side) hear() *pb.WatchResponse {
	response := must(s.watching.Recv())
	for _, event := range response.Events {
		s.told[response.WatchId] = append(s.told[response.WatchId], event)
	}
	if normalize(response.ProtoReflect()); len(response.Events) > 0 {
		return nil
	}
	return response
}

// Sends a request, if there is one, and compares the next answers that have no events.
func (t *twins) ask(request *pb.WatchRequest) *pb.WatchResponse {
	var answers [2]*pb.WatchResponse
	for i, side := range t.sides {
		expect(request == nil || side.watching.Send(request) == nil, "the watch stream broke")
		for answers[i] == nil {
			answers[i] = side.hear()
		}
		if answers[i].CompactRevision != 0 {
			answers[i].Header = nil // etcd's is at revision 0
		}
	}
	expect(proto.Equal(answers[0], answers[1]), "%v\nwe say    %v\netcd says %v", request, answers[0], answers[1])
	return answers[0]
}

func (t *twins) watch(create *pb.WatchCreateRequest) (id int64, isOpen bool) {
	isCompacted := create.StartRevision != 0 && create.StartRevision < t.compacted
	if isCompacted {
		create.WatchId = 1000 + t.Int64()>>1 // etcd keeps the ID of such a watch, and we do not
	}
	created := t.ask(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	if isCompacted && !created.Canceled {
		expect(t.ask(nil).CompactRevision == t.compacted, "the watch was not told of the compaction")
	}
	return created.WatchId, !created.Canceled && !isCompacted
}

// Compares all that the watches were told, and cancels them.
func (t *twins) closeAll(watches []int64) {
	ours, theirs := t.sides[0], t.sides[1]
	// Our answer to a progress request comes after all earlier events, once no watch is for the future.
	for range 5 {
		t.call("/etcdserverpb.KV/Put", &pb.PutRequest{Key: []byte("c")}, &pb.PutResponse{})
	}
	expect(ours.watching.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil, "the watch stream broke")
	var progress *pb.WatchResponse
	for progress == nil {
		progress = ours.hear()
	}
	expect(progress.WatchId == -1 && progress.Header.Revision == t.revision, "at %d, progress is %v", t.revision, progress)
	time.Sleep(150 * time.Millisecond) // for any event that only etcd has: it catches up every 100 ms
	for _, id := range watches {
		for len(theirs.told[id]) < len(ours.told[id]) {
			expect(theirs.hear() == nil, "etcd ended a watch")
		}
	}
	for _, id := range watches {
		t.ask(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	}
	for _, id := range watches {
		expect(len(ours.told[id]) == len(theirs.told[id]), "watch %d\nwe tell    %v\netcd tells %v", id, ours.told[id], theirs.told[id])
		for i, event := range ours.told[id] {
			expect(proto.Equal(event.(*mvccpb.Event), theirs.told[id][i]), "watch %d\nwe tell    %v\netcd tells %v", id, event, theirs.told[id][i])
		}
		t.events += len(ours.told[id])
	}
	clear(ours.told)
	clear(theirs.told)
}

func (t *twins) badInput() {
	large := &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1600<<10)}
	t.call("/etcdserverpb.KV/Put", large, &pb.PutResponse{})
	large.Value = make([]byte, 3<<20)
	for _, side := range t.sides {
		err := side.conn.Invoke(ctx, "/etcdserverpb.KV/Put", large, &pb.PutResponse{}, grpc.MaxCallSendMsgSize(4<<20))
		expect(status.Code(err).String() == "ResourceExhausted", "a huge put gets %v", err)
		garbage := &pb.RangeRequest{}
		garbage.ProtoReflect().SetUnknown([]byte{0x0a, 0x7f})
		err = side.conn.Invoke(ctx, "/etcdserverpb.KV/Range", garbage, &pb.RangeResponse{})
		expect(status.Code(err).String() == "Internal", "garbage gets %v", err)
		err = side.conn.Invoke(ctx, "/etcdserverpb.KV/Nothing", garbage, &pb.RangeResponse{})
		expect(status.Code(err).String() == "Unimplemented", "an unknown method gets %v", err)
	}
	for _, count := range []int{128, 129} {
		compares := slices.Repeat([]*pb.Compare{{Key: []byte("a")}}, count)
		t.call("/etcdserverpb.KV/Txn", &pb.TxnRequest{Compare: compares}, &pb.TxnResponse{})
	}
	t.call("/etcdserverpb.Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: 7, TTL: 9_000_000_001}, &pb.LeaseGrantResponse{})
	t.call("/etcdserverpb.Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: 7, TTL: 9_000_000_000}, &pb.LeaseGrantResponse{})
	t.call("/etcdserverpb.KV/Range", &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, &pb.RangeResponse{})
}

func (t *twins) locksAndElections() {
	name, everything := []byte("name"), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	t.call("/v3lockpb.Lock/Lock", &lock.LockRequest{Name: name, Lease: 99}, &lock.LockResponse{})
	held := t.call("/v3lockpb.Lock/Lock", &lock.LockRequest{Name: name, Lease: 7}, &lock.LockResponse{})
	t.call("/etcdserverpb.KV/Range", everything, &pb.RangeResponse{})
	t.call("/v3lockpb.Lock/Unlock", &lock.UnlockRequest{Key: held.(*lock.LockResponse).Key}, &lock.UnlockResponse{})

	const service = "/v3electionpb.Election/"
	t.call(service+"Leader", &election.LeaderRequest{Name: name}, &election.LeaderResponse{})
	won := t.call(service+"Campaign", &election.CampaignRequest{Name: name, Lease: 7, Value: []byte("x")}, &election.CampaignResponse{})
	leader := won.(*election.CampaignResponse).Leader
	for _, leader := range []*election.LeaderKey{nil, leader, leader} {
		t.call(service+"Proclaim", &election.ProclaimRequest{Leader: leader, Value: []byte("y")}, &election.ProclaimResponse{})
		t.call(service+"Leader", &election.LeaderRequest{Name: name}, &election.LeaderResponse{})
		t.call(service+"Resign", &election.ResignRequest{Leader: leader}, &election.ResignResponse{})
	}
	t.call("/etcdserverpb.KV/Range", everything, &pb.RangeResponse{})
}
