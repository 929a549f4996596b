package stratum

import (
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "stratum.example/stratum/tablepb"
)

// watchPatience is twice the time after which a node responds even if nothing has changed.
const watchPatience = 4 * time.Second

// Watch says what to watch, and from where.
type Watch struct {
	// Partition is empty for the whole table.
	Partition string
	// WithRows begins with the rows that there are. Whoever applies every change in order has an
	// exact copy from the first batch that is synced.
	WithRows bool
	// Cursor is that of a batch from an earlier watch of the same thing, to go on after it.
	Cursor []byte
}

// A Batch has some changes, or none. Those of one partition are in order, and those of one write
// are never parted.
type Batch struct {
	Changes []Change
	// Cursor resumes after this batch. Save it together with what was made of the changes.
	Cursor []byte
	// Synced says that everything that was written before the watch began has come.
	Synced bool
}

// A Change is what happened to one row.
type Change struct {
	Kind ChangeKind
	// Row has, if the row is gone, only its key and the version of its removal.
	Row Row
	// Time is by its shard's log. It is zero for an existing row.
	Time time.Time
	// Transaction is a random ID that all changes of one transaction share, in any table. Others have zero.
	Transaction uint64
}

// ChangeKind says how a row changed.
type ChangeKind int32

// RowExisting is for the first copy of [Watch.WithRows]. RowDeleted comes even if there was no such row.
const (
	RowWritten  = ChangeKind(pb.RowChange_KIND_WRITTEN)
	RowDeleted  = ChangeKind(pb.RowChange_KIND_DELETED)
	RowExpired  = ChangeKind(pb.RowChange_KIND_EXPIRED)
	RowExisting = ChangeKind(pb.RowChange_KIND_EXISTING)
)

// Removes says whether the row is gone.
func (c Change) Removes() bool {
	return c.Kind == RowDeleted || c.Kind == RowExpired
}

// Watch yields a batch at least every few seconds, and ends after an error. It moves to another node
// by itself, and misses and repeats nothing. After [ErrRefused], watch again from the last cursor.
//
// The table needs a feed. With neither rows nor a cursor, the changes are those after the first batch.
func (t *Table) Watch(ctx context.Context, watch Watch) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		w := watcher{table: t, request: &pb.WatchRequest{
			Table: t.name, Partition: []byte(watch.Partition), WithRows: watch.WithRows, Cursor: watch.Cursor,
		}}
		defer w.hangUp()
		for isSynced := false; ; {
			response, err := w.next(ctx)
			if err != nil {
				yield(Batch{}, err)
				return
			}
			isSynced = isSynced || response.Synced
			batch := Batch{Cursor: slices.Clone(response.Cursor), Synced: isSynced}
			for _, it := range response.Changes {
				batch.Changes = append(batch.Changes, Change{ChangeKind(it.Kind), rowOf(it.Row), timeOf(it.TimeMs), it.Transaction})
			}
			if !yield(batch, nil) {
				return
			}
		}
	}
}

type watcher struct {
	table *Table
	// request has the last cursor.
	request *pb.WatchRequest
	// These are nil between streams.
	node      *node
	responses grpc.ServerStreamingClient[pb.WatchResponse]
	cancel    context.CancelFunc
}

func (w *watcher) next(ctx context.Context) (*pb.WatchResponse, error) {
	r := w.table.retryAnywhere(ctx, watchPatience)
	defer r.end()
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		// A quiet feed is no failure, however short the client's timeout.
		r.deadline = r.deadline.Add(watchPatience)
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	for {
		response, err := w.receive(&r)
		if err == nil {
			w.request.Cursor = response.Cursor
			return response, nil
		}
		node := w.node
		w.hangUp()
		node.small.probe()
		if err := r.after(node, failureOf(err)); err != nil {
			return nil, err
		}
	}
}

func (w *watcher) receive(r *retry) (response *pb.WatchResponse, err error) {
	ctx := r.ctx
	if w.node == nil {
		w.node = w.table.client.nodes.pick(nil, r.tried)
		ctx, w.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(time.Until(r.attemptDeadline()), w.cancel).Stop()
	if w.responses == nil {
		if w.responses, err = w.node.watches.Watch(ctx, w.request); err != nil {
			return nil, err
		}
	}
	return w.responses.Recv()
}

func (w *watcher) hangUp() {
	if w.node != nil {
		w.cancel()
		w.node, w.responses, w.cancel = nil, nil, nil
	}
}
