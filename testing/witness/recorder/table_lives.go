package main

// Clients of tables and feeds that come and go. They judge each answer at once.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	pb "stratum.example/stratum/tablepb"
)

func putRequest(table, partition string, id *pb.WriteId, rows int) *pb.WriteRequest {
	o := &Op{ID: ids.Add(1), Partition: partition}
	for n := range int64(rows) {
		o.Mutations = append(o.Mutations, Mutation{Key: sortKey(n), Kind: "put", IfVersion: none, Indexed: o.ID})
	}
	return &pb.WriteRequest{Table: table, Id: id, Mutations: writeRequest(o).Mutations}
}

// namesake makes a table, writes to it and drops it, again and again under one name.
type namesake struct {
	name        string
	lastWrite   *pb.WriteRequest
	lastVersion uint64 // 0 if that write had no answer.
	highest     uint64
}

func (n *namesake) live() {
	makeTable(n.name)
	if n.lastWrite != nil {
		// A node that has not heard of the drop may still give the first answer.
		answer, err := anyTables(nil).Write(within(2000), n.lastWrite)
		expect("namesakes", err != nil || n.lastVersion == 0 || answer.Version == n.lastVersion, "a retry lands in a new table of that name", n.name, answer)
	}
	n.expectEmptyOrGone(false)
	if id := new(session).nextID(0); id != nil {
		n.lastWrite = putRequest(n.name, "p", id, 1)
		answer, err := anyTables(nil).Write(within(2000), n.lastWrite)
		expect("namesakes", status.Code(err) != codes.NotFound && (err != nil || answer.Version > n.highest), "a new table is missing, or gives out a version again", *n, answer, err)
		n.lastVersion, n.highest = answer.GetVersion(), max(n.highest, answer.GetVersion())
	}
	insist("drop a table", func() error { return goClient.DropTable(anyDeadline(), n.name) })
	n.expectEmptyOrGone(true)
}

func (n *namesake) expectEmptyOrGone(isDropped bool) {
	if list, err := anyTables(nil).ListTables(within(1000), &pb.ListTablesRequest{}); err == nil {
		expect("namesakes", slices.Contains(list.Tables, n.name) != isDropped, "a listing of tables is stale", n.name, isDropped)
	}
	for _, it := range nodes {
		got, err := pb.NewTableStoreClient(it.tableConn).Get(within(300), &pb.GetRequest{Table: n.name, Key: keyOf("p", sortKey(0))})
		if isDropped {
			expect("namesakes", err != nil, "a table is read after its drop", n.name, it.ID, got)
		} else {
			expect("namesakes", status.Code(err) != codes.NotFound && got.GetRow() == nil, "a new table is missing, or has an old row", n.name, it.ID, got, err)
		}
	}
}

const counters, shortRetention = 24, 1500 * time.Millisecond

// shortFeed is of rows that count their writes, so a watcher sees any gap at once.
type shortFeed struct {
	stops        atomic.Int64 // It is odd while the feed may be stopped.
	acknowledged [counters]atomic.Int64
}

func (f *shortFeed) count() {
	request, chosen := &pb.TransactRequest{}, rand.Perm(counters)[:oneOf(1, 1, 1, 2)]
	for _, n := range chosen {
		add := &pb.Mutation{Key: keyOf(fmt.Sprint(n), "count"), Change: &pb.Mutation_Add_{Add: &pb.Mutation_Add{Column: "sum", Amount: 1}}}
		request.Parts = append(request.Parts, &pb.Part{Table: "counters", Mutations: []*pb.Mutation{add}})
	}
	answer, _ := anyTables(nil).Transact(within(1000), request)
	for i, result := range answer.GetResults() {
		f.acknowledged[chosen[i]].Store(tableRow(result.Rows[0]).Sum)
	}
}

// dawdle pauses between its streams, so that its cursor is often about as old as the retention.
func (f *shortFeed) dawdle() {
	only := oneOf("", "", fmt.Sprint(rand.IntN(counters)))
	request := &pb.WatchRequest{Table: "counters", Partition: []byte(only), WithRows: true, Limit: oneOf[uint32](0, 0, 2)}
	heard, stopsBefore, caughtUp := map[string]int64{}, f.stops.Load(), now()
	for ; !isStopping.Load(); nap(oneOf(5, 200, 900, 1500)) {
		least := map[string]int64{}
		for n := range counters {
			if partition := fmt.Sprint(n); only == "" || only == partition {
				least[partition] = f.acknowledged[n].Load()
			}
		}
		asked := now()
		stream, err := anyTables(nil).Watch(within(oneOf(100, 1000)), request)
		for left := oneOf(1, 3, 1000); err == nil && left > 0; left-- {
			var response *pb.WatchResponse
			if response, err = stream.Recv(); err != nil {
				break
			} else if !expectCounts(response, heard, least) {
				return
			}
			if request.Cursor = response.Cursor; response.Synced {
				caughtUp = asked
			}
		}
		if age := now() - caughtUp; status.Code(err) == codes.OutOfRange {
			wasStopped := stopsBefore%2 == 1 || f.stops.Load() != stopsBefore
			expect("short-feeds", wasStopped || age > shortRetention.Microseconds()-clockSlackMs*1000, "a young cursor is called too old", age, err)
			return
		}
	}
}

func expectCounts(response *pb.WatchResponse, heard, least map[string]int64) bool {
	for _, change := range response.Changes {
		row := tableRow(change.Row)
		was, isKnown := heard[row.Partition]
		if heard[row.Partition] = row.Sum; !expect("short-feeds", !isKnown || row.Sum == was+1, "a watch has a gap or a repeat, and is not told", was, change) {
			return false
		}
	}
	for partition, count := range least {
		if response.Synced && !expect("short-feeds", heard[partition] >= count, "a synced watch lacks an acknowledged write", partition, heard[partition], count) {
			return false
		}
	}
	return true
}

func startTableLives() {
	for n := range 2 {
		loop(1, 500, (&namesake{name: fmt.Sprint("namesake", n)}).live)
	}
	t, f := makeTable("counters"), &shortFeed{}
	startFeed := func() { insist("start a feed", func() error { return t.ConfigureFeed(within(9000), shortRetention) }) }
	startFeed()
	loop(1, 100, func() {
		if oneIn(120) {
			f.stops.Add(1)
			t.ConfigureFeed(anyDeadline(), 0)
			nap(oneOf(0, 30, 500))
			startFeed()
			f.stops.Add(1)
		}
	})
	loop(4, 30, f.count)
	loop(8, 50, f.dawdle)
}

// startKnownIssues sends the requests that docs/known-issues.md warns of.
func startKnownIssues() {
	t := makeTable("known")
	insist("index it", func() error { return t.CreateIndex(within(9000), "indexed") })
	write := func(id *pb.WriteId, rows int) error {
		_, err := pb.NewTableStoreClient(pick(nodes, nil).tableConn).Write(within(10000), putRequest("known", anyPartition(), id, rows))
		return err
	}
	loop(1, 500, func() {
		if id := new(session).nextID(0); id != nil && write(id, 1) == nil {
			expect("used-ids", write(id, 1) != nil, "another write under a used ID took effect")
		}
	})
	loop(1, 1000, func() {
		err := write(nil, 10_000)
		expect("service", status.Code(err) != codes.InvalidArgument, "a write of 10,000 rows was rejected", err)
	})
}
