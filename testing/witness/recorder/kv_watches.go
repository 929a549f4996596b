package main

// Watchers of the etcd store.

import (
	"context"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func kvEvents(events []*mvccpb.Event) (rows []Row) {
	for _, event := range events {
		row := kvRow(event.Kv)
		row.Change = RowChange(event.Type)
		rows = append(rows, row)
	}
	return rows
}

func drawKVWatch() *Watch {
	w := &Watch{DB: "kv", Start: now(), WithRows: oneIn(2), From: oneOf(0, 0, recentRevision(), lastRevision.Load()+1+rand.Int64N(20))}
	if w.Key, w.End = drawSpan(0, kvKeys, 10); oneIn(2) {
		w.Key, w.End = kvKey(0), kvKey(kvKeysEnd)
	}
	return w
}

func (w *Watch) hear(revision int64, events []*mvccpb.Event, isProgress bool) {
	batch := Batch{At: now(), Revision: revision, IsSynced: isProgress, Rows: kvEvents(events)}
	for _, event := range events {
		if w.WithRows {
			batch.Previous = append(batch.Previous, append(kvRows(event.PrevKv), Row{})[0])
		}
	}
	w.Batches = append(w.Batches, batch)
}

// kvWatchBriefly uses etcd's client, which resumes by itself.
func kvWatchBriefly(client *clientv3.Client) {
	w := drawKVWatch()
	w.Via, w.WithRows, w.Key, w.End = "go", false, kvKey(0), kvKey(kvKeysEnd)
	w.From = min(w.From, recentRevision())
	ctx, cancel := context.WithCancel(within(500 + rand.IntN(12000)))
	go func() {
		for ; ctx.Err() == nil && !isStopping.Load(); nap(300) {
			client.RequestProgress(ctx)
		}
		cancel()
	}()
	for response := range client.Watch(ctx, string(w.Key), clientv3.WithRange(string(w.End)), clientv3.WithRev(w.From), clientv3.WithProgressNotify(), clientv3.WithCreatedNotify()) {
		if response.Err() != nil {
			expect("kv-watches", response.CompactRevision != 0 || ctx.Err() != nil, "an etcd watch was ended", response.Err())
			break
		}
		w.hear(response.Header.Revision, response.Events, response.IsProgressNotify())
	}
	keep(w)
}

// kvStream has several watches, which come and go, and never resumes.
type kvStream struct {
	pb.Watch_WatchClient
	via     string
	watches []*Watch         // A watch's ID is one more than its index.
	open    map[int64]*Watch // Those that were created, and are not yet cancelled.
}

func (s *kvStream) add() {
	w := drawKVWatch()
	w.Via, s.watches = s.via, append(s.watches, w)
	request := &pb.WatchCreateRequest{Key: w.Key, RangeEnd: w.End, StartRevision: w.From, PrevKv: w.WithRows, WatchId: int64(len(s.watches)), ProgressNotify: oneIn(2)}
	if oneIn(4) {
		w.Omits = []RowChange{oneOf(Written, Deleted)}
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(w.Omits[0])}
	}
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *kvStream) take(response *pb.WatchResponse) {
	const allWatches = -1
	id, revision := response.WatchId, response.Header.GetRevision()
	switch {
	case response.Canceled:
		delete(s.open, id)
	case response.Created:
		s.open[id] = s.watches[id-1]
		s.open[id].hear(revision, nil, false)
	case id == allWatches:
		for _, w := range s.open {
			w.hear(revision, nil, true)
		}
	case expect("kv-watches", s.open[id] != nil, "an event comes outside its watch's life", s.via, response):
		s.open[id].hear(revision, response.Events, len(response.Events) == 0)
	}
}

func kvWatchOnOneStream() {
	n := pick(gatewayNodes, nil)
	stream, err := pb.NewWatchClient(n.etcdConn).Watch(within(oneOf(500, 3000, 12000)))
	if err != nil {
		return
	}
	s := &kvStream{Watch_WatchClient: stream, via: n.ID, open: map[int64]*Watch{}}
	s.add()
	for response, err := s.Recv(); err == nil && !isStopping.Load(); response, err = s.Recv() {
		switch s.take(response); {
		case len(s.watches) < 2 || len(s.watches) < 8 && oneIn(60):
			s.add()
		case oneIn(15):
			s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		case oneIn(200):
			s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1 + rand.Int64N(int64(len(s.watches)))}}})
		}
	}
	for _, w := range s.watches {
		keep(w)
	}
}

// kvHistory watches all keys, so that no revision may be missing, and returns the changes of those that the record knows.
func kvHistory(ctx context.Context) (history []Row) {
	for response := range etcdClient().Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(followedRevision.Load()+1)) {
		expect("kv-watches", response.Err() == nil || ctx.Err() != nil, "an etcd watch was ended", response.Err())
		for i, row := range kvEvents(response.Events) {
			gap := int64(row.Version) - followedRevision.Swap(int64(row.Version))
			if expect("kv-watches", gap == 1 || gap == 0 && i > 0, "a watch of all keys skips, repeats or parts a revision", row, gap); row.Key[0] == 'k' {
				history = append(history, row)
			}
		}
	}
	return history
}
