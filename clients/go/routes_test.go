package stratum

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "stratum.example/stratum/tablepb"
)

func TestRoutesThatHaveNotChangedAreNotSentAgain(t *testing.T) {
	routes := newTable(t).routes
	known := must(routes.fetch(t.Context(), nil))
	// A new table's routes may still change.
	for range 1200 {
		again := must(routes.fetch(t.Context(), known))
		if len(again) == 2 && len(known) == 2 && again[0].Route == known[0].Route && again[1].Route == known[1].Route {
			return
		}
		known = again
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatalf("the node keeps sending %v", known)
}

func TestACallGoesToItsShardsBestNodeThatHasNotFailed(t *testing.T) {
	client := must(New(Config{Nodes: []string{"given.invalid:1"}}))
	defer client.Close()
	r := client.Table("t").routes
	n := r.resolve([]string{"a.invalid:1", "b.invalid:1", "c.invalid:1", "d.invalid:1"})
	// This is XXH3-64 of no bytes.
	const hash = 0x2d06800538d394c2
	r.isFetching.Store(true)
	r.current.Store(&routeSet{routes: []route{
		{Route: &pb.Route{LastHash: hash - 1}, writers: n[3:]},
		{Route: &pb.Route{FirstHash: hash, LastHash: hash}, readers: n[2:3], writers: n[:3]},
	}})
	expect(t, r.pick(nil, reads, nil).address, n[2].address)
	expect(t, r.pick(nil, changes, nil).address, n[0].address)
	expect(t, r.pick(nil, changes, n[:1]).address, n[1].address)
	expect(t, slices.Contains(n[:3], r.pick(nil, changes, n[:3])), true)
	client.nodes.troubleBegan, client.nodes.troubleSeen = time.Now().Add(-failoverTime), time.Now().Add(time.Hour)
	expect(t, r.pick(nil, changes, n[:3]).address, "given.invalid:1")
}

func TestOnlyTheSecondReplicaOfALostLeaderNeedsNoDetour(t *testing.T) {
	client := must(New(Config{Nodes: []string{"given.invalid:1"}}))
	defer client.Close()
	r := client.Table("t").routes
	n := r.resolve([]string{"lost.invalid:1", "second.invalid:1", "third.invalid:1"})
	r.isFetching.Store(true)
	r.current.Store(&routeSet{routes: []route{{Route: &pb.Route{LastHash: math.MaxUint64}, writers: n}}})
	expect(t, r.pick(nil, changes, nil).address, n[0].address)
	n[0].small.suspect.Store(true)
	client.nodes.detoursPaid = time.Now().Add(time.Hour)
	expect(t, r.pick(nil, changes, nil).address, n[1].address)
	expect(t, r.pick(nil, changes, n[1:2]).address, n[1].address)
}

func TestCallsThatFailEverywhereDoNotSpreadOverTheCluster(t *testing.T) {
	var addresses []string
	for index := range 200 {
		addresses = append(addresses, fmt.Sprintf("n%d.invalid:1", index))
	}
	// No node is dialled, since none is called.
	all, began := must(newNodes(t.Context(), addresses, nil)), time.Now()
	var tried []*node
	called := map[*node]bool{}
	for range 1000 {
		picked := all.pick(nil, tried)
		tried, called[picked] = append(tried, picked), true
	}
	if most := detoursAtOnce + int(time.Since(began)/detourGap); len(called) < detoursAtOnce || len(called) > most {
		t.Fatalf("%d nodes were called", len(called))
	}
}

func TestTheGeneratedCodeIsThatOfTheServersProto(t *testing.T) {
	nodes := connect(t, "root").nodes
	connection := must(nodes.dial(t.Context(), nodes.known[0].address))
	questions := must(reflection.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context()))
	symbol := &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: pb.TableStore_ServiceDesc.ServiceName}
	ok(questions.Send(&reflection.ServerReflectionRequest{MessageRequest: symbol}))
	theirs, ours := new(descriptorpb.FileDescriptorProto), protodesc.ToFileDescriptorProto(pb.File_stratum_table_proto)
	ok(proto.Unmarshal(must(questions.Recv()).GetFileDescriptorResponse().GetFileDescriptorProto()[0], theirs))
	theirs.Name, theirs.SourceCodeInfo = ours.Name, nil
	if !proto.Equal(ours, theirs) {
		t.Fatal("table.proto has changed; run clients/go/tablepb/generate")
	}
}
