package main

// Clients of one table, with versions, TTLs, fencing tokens, an index and a feed. They use gRPC and the Go client.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"stratum.example/stratum"
	pb "stratum.example/stratum/tablepb"
)

const partitions, sortKeys, indexedValues = 24, 4, 4

var fencingToken atomic.Uint64

func tableName() string            { return "t" + *suffix }
func partitionName(n int) string   { return fmt.Sprint("p", n) }
func sortKey(n int64) string       { return fmt.Sprint("s", n) }
func anyPartition() string         { return partitionName(min(rand.IntN(partitions), rand.IntN(partitions*2))) }
func integer(n int64) *pb.Value    { return &pb.Value{Kind: &pb.Value_Integer{Integer: n}} }
func keyOf(p, sort string) *pb.Key { return &pb.Key{Partition: []byte(p), Sort: []byte(sort)} }

func anyTables(o *Op) pb.TableStoreClient {
	n := pick(nodes, o)
	return pb.NewTableStoreClient(oneOf[grpc.ClientConnInterface](n.tableConn, n.pipeline))
}

func tableRow(r *pb.Row) Row {
	column := func(name string) int64 { return r.Columns[name].GetInteger() }
	return Row{Partition: string(r.Key.Partition), Key: string(r.Key.Sort), Version: r.Version, ExpiresMs: int64(r.ExpiresAtMs),
		Writer: column("writer"), Updater: column("updater"), Indexed: column("indexed"), Sum: column("sum")}
}

func tableRows(found ...*pb.Row) (rows []Row) {
	for _, it := range found {
		if it != nil {
			row := tableRow(it)
			rows = append(rows, row)
			lastVersions.Store(row.Partition+row.Key, int64(row.Version))
		}
	}
	return rows
}

// protoRow takes a row of the Go client whose columns are all integers.
func protoRow(r *stratum.Row) *pb.Row {
	if r == nil {
		return nil
	}
	row := &pb.Row{Key: keyOf(r.Partition, r.Sort), Version: r.Version, Columns: map[string]*pb.Value{}}
	for name, value := range r.Columns {
		row.Columns[name] = integer(value.(int64))
	}
	if !r.ExpiresAt.IsZero() {
		row.ExpiresAtMs = uint64(r.ExpiresAt.UnixMilli())
	}
	return row
}

func drawWrite() *Op {
	o := begin("table", "write")
	o.Partition = anyPartition()
	for i, key := range rand.Perm(sortKeys)[:oneOf(1, 1, 1, 1, 2, 3)] {
		m := Mutation{Key: sortKey(int64(key)), IfVersion: none, Indexed: 1 + rand.Int64N(indexedValues)}
		if m.Kind = oneOf("put", "put", "put", "update", "update", "add", "delete"); i > 0 && oneIn(8) {
			m.Kind = "check"
		}
		if (m.Kind == "put" || m.Kind == "update") && oneIn(4) {
			m.TTLMs = 50 + rand.Int64N(1500)
		}
		if m.Kind == "check" || oneIn(6) {
			m.IfVersion = 0
			if version, ok := lastVersions.Load(o.Partition + m.Key); ok && !oneIn(5) {
				m.IfVersion = version.(int64)
			}
		}
		o.Mutations = append(o.Mutations, m)
	}
	if oneIn(8) {
		if o.Token = fencingToken.Load() - oneOf[uint64](0, 0, 1); oneIn(30) {
			o.Token = fencingToken.Add(1)
		}
	}
	return o
}

func writeRequest(o *Op) *pb.WriteRequest {
	request := &pb.WriteRequest{Table: tableName()}
	for _, m := range o.Mutations {
		it := &pb.Mutation{Key: keyOf(o.Partition, m.Key)}
		if m.IfVersion != none {
			it.IfVersion = new(uint64(m.IfVersion))
		}
		switch m.Kind {
		case "put":
			columns := map[string]*pb.Value{"writer": integer(o.ID), "indexed": integer(m.Indexed)}
			it.Change = &pb.Mutation_Put_{Put: &pb.Mutation_Put{Columns: columns, TtlMs: uint64(m.TTLMs)}}
		case "update":
			update := &pb.Mutation_Update{Columns: map[string]*pb.Value{"updater": integer(o.ID), "indexed": integer(m.Indexed)}}
			if m.TTLMs > 0 {
				update.TtlMs = new(uint64(m.TTLMs))
			}
			it.Change = &pb.Mutation_Update_{Update: update}
		case "add":
			it.Change = &pb.Mutation_Add_{Add: &pb.Mutation_Add{Column: "sum", Amount: o.ID}}
		case "delete":
			it.Change = &pb.Mutation_Delete_{Delete: &pb.Mutation_Delete{}}
		}
		request.Mutations = append(request.Mutations, it)
	}
	if o.Token > 0 {
		request.Fence = &pb.Fence{Lock: "lock", Token: o.Token}
	}
	return request
}

// grpcWriter now and then sends an answered write again, much later.
func grpcWriter() func() {
	const window = 300
	type sent struct {
		id      int64
		request *pb.WriteRequest
	}
	var s session
	var earlier []sent
	write := func(o *Op, request *pb.WriteRequest, tries int) {
		s.send(o, tries, func(o *Op) error {
			answer, err := anyTables(o).Write(anyDeadline(), request)
			if err == nil {
				if o.Outcome, o.Version, o.Rows = OK, answer.Version, tableRows(answer.Rows...); !answer.Applied {
					o.Outcome = Unmet
				}
			}
			return err
		})
	}
	return func() {
		if s.token == nil {
			earlier = nil
		}
		if len(earlier) > 0 && oneIn(10) {
			first, o := oneOf(earlier...), begin("table", "retry")
			o.RetryOf = first.id
			write(o, first.request, 1)
			return
		}
		var id *pb.WriteId
		tries := 1
		if !oneIn(5) {
			if id, tries = s.nextID(window), 5; id == nil {
				return
			}
		}
		o := drawWrite()
		request := writeRequest(o)
		request.Id = id
		if write(o, request, tries); id != nil && o.isAnswered() {
			earlier = append(earlier[max(0, len(earlier)-window*2/3):], sent{o.ID, request})
		}
	}
}

// transactRows joins two writes in one transaction. Each is recorded by itself, and has a put that names it.
func transactRows(s *session) {
	id, parts := s.nextID(0), []*Op{drawWrite(), drawWrite()}
	first, other := parts[0], parts[1]
	if id == nil || first.Partition == other.Partition {
		return
	}
	other.PartOf, other.Token = first.ID, first.Token
	request := &pb.TransactRequest{Id: id, Fence: writeRequest(first).Fence}
	for _, o := range parts {
		o.Mutations[0].Kind = "put"
		request.Parts = append(request.Parts, &pb.Part{Table: tableName(), Mutations: writeRequest(o).Mutations})
	}
	whole := begin("table", "transaction")
	whole.Token = first.Token
	s.send(whole, oneOf(1, 5), func(o *Op) error {
		answer, err := anyTables(o).Transact(anyDeadline(), request)
		if err == nil && !answer.Applied {
			o.Outcome, o.Failed = Unmet, int(answer.FailedPart)
		} else if err == nil {
			o.Outcome, o.Versions = OK, []uint64{answer.Results[0].Version, answer.Results[1].Version}
		}
		return err
	})
	for i, o := range parts {
		if o.End, o.Via, o.Outcome = whole.End, whole.Via, whole.Outcome; o.Outcome == OK {
			o.Version = whole.Versions[i]
		} else if o.Outcome == Unmet && i != whole.Failed {
			o.Outcome = Refused
		}
		done(o)
	}
}

func goClientWrite(t *stratum.Table) {
	o := drawWrite()
	o.Via = "go"
	var mutations []stratum.Mutation
	for _, m := range o.Mutations {
		it := map[string]stratum.Mutation{
			"put":    stratum.Put(m.Key, stratum.Columns{"writer": o.ID, "indexed": m.Indexed}),
			"update": stratum.Update(m.Key, stratum.Columns{"updater": o.ID, "indexed": m.Indexed}),
			"add":    stratum.Add(m.Key, "sum", o.ID),
			"delete": stratum.Delete(m.Key),
			"check":  stratum.Check(m.Key, uint64(m.IfVersion)),
		}[m.Kind]
		if m.TTLMs > 0 {
			it = it.TTL(time.Duration(m.TTLMs) * time.Millisecond)
		}
		if m.IfVersion != none {
			it = it.IfVersion(uint64(m.IfVersion))
		}
		mutations = append(mutations, it)
	}
	if o.Token > 0 {
		t = t.Fenced("lock", o.Token)
	}
	written, err := t.Write(anyDeadline(), o.Partition, mutations...)
	switch {
	case err == nil:
		o.Outcome, o.Version = OK, written.Version
	case errors.Is(err, stratum.ErrVersionDiffers):
		o.Outcome = Unmet
	case !errors.Is(err, stratum.ErrOutcomeUnknown):
		o.Outcome, o.Err = Refused, err.Error()
	}
	done(o)
}

func drawGet() *Op {
	o := begin("table", "scan")
	o.Partition, o.From = anyPartition(), rand.Int64N(sortKeys)
	o.To = o.From + 1
	return o
}

func getBatch() {
	gets, request := []*Op{drawGet(), drawGet(), drawGet(), drawGet()}, &pb.BatchGetRequest{Table: tableName()}
	for _, o := range gets {
		request.Keys = append(request.Keys, keyOf(o.Partition, sortKey(o.From)))
	}
	answer, _ := anyTables(gets[0]).BatchGet(anyDeadline(), request)
	for i, result := range answer.GetResults() {
		gets[i].Rows = tableRows(result.Row)
		doneReading(gets[i], nil)
	}
}

func getRow(t *stratum.Table) {
	o := drawGet()
	if !oneIn(3) {
		answer, err := anyTables(o).Get(anyDeadline(), &pb.GetRequest{Table: tableName(), Key: keyOf(o.Partition, sortKey(o.From))})
		o.Rows = tableRows(answer.GetRow())
		doneReading(o, err)
		return
	}
	o.Via = "go"
	row, err := t.Get(anyDeadline(), o.Partition, sortKey(o.From))
	if err == nil {
		o.Rows = tableRows(protoRow(&row))
	} else if errors.Is(err, stratum.ErrNoSuchRow) {
		err = nil
	}
	doneReading(o, err)
}

func scanPartition(partition string) error {
	o := begin("table", "scan")
	o.Partition, o.To = partition, sortKeys
	page, err := anyTables(o).Scan(anyDeadline(), &pb.ScanRequest{Table: tableName(), Partition: []byte(partition), Backward: oneIn(2)})
	if o.Rows = tableRows(page.GetRows()...); err == nil && page.Next != nil {
		err = errors.New("more pages")
	}
	return doneReading(o, err)
}

// allPages asks another node for each.
func allPages(fetch func(page []byte, limit uint32) (*pb.RowsPage, error)) (rows []*pb.Row, err error) {
	const failuresMax = 10
	var page []byte
	for limit, failures := oneOf[uint32](0, 1, 3, 10, 30), 0; failures < failuresMax; {
		var answer *pb.RowsPage
		if answer, err = fetch(page, limit); err != nil {
			failures++
			continue
		}
		if rows, page = append(rows, answer.Rows...), answer.Next; page == nil {
			return rows, nil
		}
	}
	return nil, err
}

func scanTable() (rows []Row, err error) {
	o := begin("table", "scan all")
	found, err := allPages(func(page []byte, limit uint32) (*pb.RowsPage, error) {
		return anyTables(nil).ScanTable(within(2000), &pb.ScanTableRequest{Table: tableName(), Page: page, Limit: limit})
	})
	o.Rows = tableRows(found...)
	return o.Rows, doneReading(o, err)
}

func queryIndex(from, to int64) error {
	o := begin("table", "query")
	o.From, o.To = from, to
	found, err := allPages(func(page []byte, limit uint32) (*pb.RowsPage, error) {
		query := &pb.QueryIndexRequest{Table: tableName(), Column: "indexed", Page: page, Limit: limit, From: integer(from), To: integer(to)}
		if to == from+1 {
			query.From, query.To, query.Equals = nil, nil, integer(from)
		}
		return anyTables(nil).QueryIndex(within(2000), query)
	})
	o.Rows = tableRows(found...)
	return doneReading(o, err)
}

// followFeed goes from node to node, breaking off at random, until `take` has had enough. It leaves the last cursor in the request.
func followFeed(request *pb.WatchRequest, take func(response *pb.WatchResponse, asked int64) (isEnough bool)) {
	for heard := time.Now(); expect("service", time.Since(heard) < hangTime, "a table's watch is stuck", request); nap(20) {
		asked := now()
		stream, err := anyTables(nil).Watch(within(100+rand.IntN(6000)), request)
		for left := 1 + rand.IntN(1+rand.IntN(300)); err == nil && left > 0; left-- {
			var response *pb.WatchResponse
			if response, err = stream.Recv(); err == nil {
				if request.Cursor, heard = response.Cursor, time.Now(); take(response, asked) {
					return
				}
			}
		}
		code := status.Code(err)
		if !expect("feeds", code != codes.OutOfRange && code != codes.InvalidArgument && code != codes.NotFound, "a table's watch is refused", err) {
			return
		}
	}
}

func (w *Watch) follow(cursor []byte, limit uint32, isEnough func(isSynced bool) bool) {
	request := &pb.WatchRequest{Table: tableName(), Partition: []byte(w.Partition), Cursor: cursor, WithRows: w.WithRows, Limit: limit}
	followFeed(request, func(response *pb.WatchResponse, asked int64) bool {
		batch := Batch{Asked: asked, At: now(), IsSynced: response.Synced}
		for _, change := range response.Changes {
			row := tableRow(change.Row)
			row.Change, row.TimeMs = RowChange(change.Kind), int64(change.TimeMs)
			batch.Rows = append(batch.Rows, row)
		}
		w.Batches = append(w.Batches, batch)
		return isEnough(response.Synced)
	})
}

func watchBriefly() {
	w := &Watch{DB: "table", WithRows: !oneIn(3), Start: now(), Partition: oneOf("", anyPartition())}
	end := now() + rand.Int64N(10*second)
	w.follow(nil, oneOf[uint32](0, 1, 5), func(bool) bool { return now() > end || isStopping.Load() })
	keep(w)
}

// watchThroughout keeps a copy with the Go client, which must be exact in the end.
func watchThroughout(ctx context.Context, t *stratum.Table) {
	w := &Watch{DB: "table", Via: "go", WithRows: true, Start: now()}
	var cursor []byte
	for ; ctx.Err() == nil; nap(20) {
		for heard, err := range t.Watch(ctx, stratum.Watch{WithRows: true, Cursor: cursor}) {
			if !expect("feeds", !errors.Is(err, stratum.ErrCursorTooOld), "a table's watch is refused", err) {
				return
			} else if err != nil {
				break
			}
			batch := Batch{Asked: w.Start, At: now(), IsSynced: heard.Synced}
			for _, change := range heard.Changes {
				row := tableRow(protoRow(&change.Row))
				row.Change = RowChange(change.Kind)
				batch.Rows = append(batch.Rows, row)
			}
			w.Batches, cursor = append(w.Batches, batch), heard.Cursor
		}
	}
	w.follow(cursor, 0, func(isSynced bool) bool { return isSynced })
	keep(w)
}

func makeTable(name string) *stratum.Table {
	insist("create a table", func() error { _, err := goClient.CreateTable(within(9000), name, 0); return err })
	return goClient.Table(name)
}

// createTable returns a cursor from before its first write.
func createTable(name string) (*stratum.Table, []byte) {
	t, request := makeTable(name), &pb.WatchRequest{Table: name}
	insist("give it a feed", func() error { return t.ConfigureFeed(within(9000), time.Hour) })
	followFeed(request, func(*pb.WatchResponse, int64) bool { return true })
	return t, request.Cursor
}

func readTable() {
	for n := range partitions {
		insist("scan a partition", func() error { return scanPartition(partitionName(n)) })
	}
	insist("scan the table", func() error { _, err := scanTable(); return err })
	insist("query the index", func() error { return queryIndex(1, indexedValues+1) })
}

func startTable() (readBack func()) {
	fencingToken.Store(5)
	t, firstCursor := createTable(tableName())
	insist("index it", func() error {
		return errors.Join(t.CreateIndex(within(9000), "indexed"), t.AwaitIndex(within(9000), "indexed"))
	})
	for range 8 {
		loop(1, 30, grpcWriter())
	}
	for range 4 {
		s := &session{}
		loop(1, 40, func() { transactRows(s) })
	}
	loop(1, 60, getBatch)
	loop(6, 30, func() { goClientWrite(t) })
	loop(10, 30, func() { getRow(t) })
	loop(6, 30, func() { scanPartition(anyPartition()) })
	loop(2, 150, func() { from := 1 + rand.Int64N(indexedValues); queryIndex(from, from+1+rand.Int64N(2)) })
	loop(1, 200, func() { scanTable() })
	loop(4, 100, watchBriefly)
	ctx, cancel := context.WithCancel(context.Background())
	watched := make(chan struct{})
	go func() { watchThroughout(ctx, t); close(watched) }()
	return func() {
		expect("ttls", eventually(func() bool {
			rows, err := scanTable()
			return err == nil && !slices.ContainsFunc(rows, func(row Row) bool { return row.ExpiresMs != 0 })
		}), "a row never expires")
		readTable()
		cancel()
		<-watched
		history := &Watch{}
		history.follow(firstCursor, 0, func(isSynced bool) bool { return isSynced })
		for _, batch := range history.Batches {
			record.TableHistory = append(record.TableHistory, batch.Rows...)
		}
	}
}

func (r *Record) highestVersion() (highest uint64) {
	for _, row := range r.TableHistory {
		highest = max(highest, row.Version)
	}
	return highest
}

// A restored cluster must take writes in every partition, and give out no version again.
func expectNewVersions(original *Record) {
	highest := original.highestVersion()
	for n := range partitions {
		put := putRequest(tableName(), partitionName(n), nil, 1)
		insist("write after a restore", func() error {
			answer, err := anyTables(nil).Write(within(5000), put)
			if err == nil {
				expect("new-versions", answer.Version > highest, "a restore gives out a version again", n, answer.Version)
			}
			return err
		})
	}
}
