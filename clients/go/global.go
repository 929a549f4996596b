package stratum

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

// A GlobalIndex is sharded by value, so that [Table.LookUp] need not ask every shard.
type GlobalIndex struct {
	// Columns are in the order of their names.
	Columns []string
	Unique  bool
	// Ready is false while it is being built.
	Ready bool
	// Obstacle is what its build waits for a person to mend, such as two rows with the same value.
	Obstacle string
}

// CreateGlobalIndex starts to index the rows that have all of these columns, while writes go on. It
// does nothing if there is such an index.
func (t *Table) CreateGlobalIndex(ctx context.Context, columns ...string) error {
	return t.createGlobalIndex(ctx, columns, false)
}

// CreateUniqueIndex is like [Table.CreateGlobalIndex], and a write that would give two rows the same
// values fails with [ErrDuplicate].
func (t *Table) CreateUniqueIndex(ctx context.Context, columns ...string) error {
	return t.createGlobalIndex(ctx, columns, true)
}

func (t *Table) createGlobalIndex(ctx context.Context, columns []string, unique bool) error {
	request := &pb.CreateGlobalIndexRequest{Table: t.name, Columns: columns, Unique: unique, IfRevision: new(uint64)}
	return changeTable(ctx, t.client, pb.TableStoreClient.CreateGlobalIndex, request, request.IfRevision)
}

// AwaitGlobalIndex waits until one is built, or ctx ends. It fails with [ErrInvalid] if the build
// meets an obstacle, and that goes on once the obstacle is mended.
func (t *Table) AwaitGlobalIndex(ctx context.Context, columns ...string) error {
	columns = slices.Sorted(slices.Values(columns))
	for {
		described, err := t.Describe(ctx)
		if err != nil {
			return err
		}
		indexes := described.GlobalIndexes
		at := slices.IndexFunc(indexes, func(it GlobalIndex) bool { return slices.Equal(it.Columns, columns) })
		switch {
		case at < 0:
			return fmt.Errorf("%w: the table has no global index on %q", ErrInvalid, columns)
		case indexes[at].Ready:
			return nil
		case indexes[at].Obstacle != "":
			return fmt.Errorf("%w: the index waits, since %s", ErrInvalid, indexes[at].Obstacle)
		}
		select {
		case <-time.After(indexPollPause):
		case <-ctx.Done():
		}
	}
}

// DropGlobalIndex does nothing if there is none.
func (t *Table) DropGlobalIndex(ctx context.Context, columns ...string) error {
	request := &pb.DropGlobalIndexRequest{Table: t.name, Columns: columns, IfRevision: new(uint64)}
	return changeTable(ctx, t.client, pb.TableStoreClient.DropGlobalIndex, request, request.IfRevision)
}

// LookUp yields the rows that have a value in each column of a global index, in no useful order, and
// ends after an error. A row that has the values throughout comes exactly once.
func (t *Table) LookUp(ctx context.Context, values Columns) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		yieldPages(yield, func(next []byte) (*pb.RowsPage, error) { return t.lookUpPage(ctx, values, next, 0) })
	}
}

// LookUpOne reads the row that has these values in a unique index, or any that has them in another.
// It fails with [ErrNoSuchRow] if there is none.
func (t *Table) LookUpOne(ctx context.Context, values Columns) (Row, error) {
	page, err := t.lookUpPage(ctx, values, nil, 1)
	if err != nil {
		return Row{}, err
	} else if len(page.Rows) == 0 {
		return Row{}, ErrNoSuchRow
	}
	return rowOf(page.Rows[0]), nil
}

func (t *Table) lookUpPage(ctx context.Context, values Columns, page []byte, limit uint32) (*pb.RowsPage, error) {
	request := &pb.LookUpRequest{Table: t.name, Values: map[string]*pb.Value{}, Page: page, Limit: limit}
	var routeKey []byte
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value, err := valueOf(name, values[name])
		if err != nil {
			return nil, err
		}
		request.Values[name] = value
		if routeKey, err = (proto.MarshalOptions{}).MarshalAppend(routeKey, value); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	reply, err := t.read(ctx, routeKey, &pb.Call{Request: &pb.Call_LookUp{LookUp: request}})
	return reply.GetLookUp(), err
}
