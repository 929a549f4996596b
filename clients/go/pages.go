package stratum

import (
	"context"
	"errors"
	"fmt"
	"iter"

	pb "stratum.example/stratum/tablepb"
)

// batchKeysMax is the most that one BatchGet may ask for.
const batchKeysMax = 1000

// Scan says which of a partition's rows to read.
type Scan struct {
	Partition string
	// From is the first sort key. Before is the one to stop at, or is empty for no end.
	From, Before string
	// Backward gives the same rows, last first.
	Backward bool
	// PageRows is the most to fetch at once. Zero leaves that to the server.
	PageRows uint32
}

// Query says which rows to find by an index.
type Query struct {
	Column string
	// Set Equals, or either or both of From and Before, or none for every value. A bound matches
	// only values of its own kind.
	Equals, From, Before any
	// PageRows is the most to fetch at once. Zero leaves that to the server.
	PageRows uint32
}

// GetMany reads those of the rows that there are. They are not all from one instant.
func (t *Table) GetMany(ctx context.Context, keys ...Key) (map[Key]Row, error) {
	found := make(map[Key]Row, len(keys))
	for len(keys) > 0 {
		request := &pb.BatchGetRequest{Table: t.name}
		for _, key := range keys[:min(len(keys), batchKeysMax)] {
			request.Keys = append(request.Keys, key.message())
		}
		some, err := ask(t.retryAnywhere(ctx, callPatience), pb.TableStoreClient.BatchGet, request)
		if err != nil {
			return nil, err
		}
		if len(some.Results) == 0 || len(some.Results) > len(keys) {
			return nil, fmt.Errorf("%w: %s", ErrRefused, wrongKind)
		}
		for index, result := range some.Results {
			if result.Row != nil {
				found[keys[index]] = rowOf(result.Row)
			}
		}
		keys = keys[len(some.Results):]
	}
	return found, nil
}

// Scan yields a partition's rows in order, and ends after an error. Each page is from one instant.
// It fails if the table is dropped meanwhile, even if another takes its name.
func (t *Table) Scan(ctx context.Context, scan Scan) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		request := &pb.ScanRequest{
			Table: t.name, Partition: []byte(scan.Partition), From: []byte(scan.From), To: []byte(scan.Before),
			Backward: scan.Backward, Limit: scan.PageRows,
		}
		var tableID uint32
		yieldPages(yield, func(next []byte) (*pb.RowsPage, error) {
			if next != nil && scan.Backward {
				request.To = next
			} else if next != nil {
				request.From = next
			}
			reply, err := t.read(ctx, request.Partition, &pb.Call{Request: &pb.Call_Scan{Scan: request}})
			if err != nil {
				return nil, err
			}
			page := reply.GetScan()
			if tableID == 0 {
				tableID = page.TableId
			} else if page.TableId != 0 && page.TableId != tableID {
				return nil, fmt.Errorf("%w: the table has been dropped and made again; scan it anew", ErrInvalid)
			}
			return &pb.RowsPage{Rows: page.Rows, Next: page.Next}, nil
		})
	}
}

// ScanAll yields every row, in no useful order, and ends after an error. A row that is there
// throughout comes exactly once.
func (t *Table) ScanAll(ctx context.Context) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		yieldPages(yield, func(next []byte) (*pb.RowsPage, error) {
			request := &pb.ScanTableRequest{Table: t.name, Page: next}
			return ask(t.retryAnywhere(ctx, callPatience), pb.TableStoreClient.ScanTable, request)
		})
	}
}

// Query yields rows in the order of their values, and ends after an error. A row whose value changes
// meanwhile may come twice, or not at all.
func (t *Table) Query(ctx context.Context, query Query) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		equals, equalsErr := valueOf(query.Column, query.Equals)
		from, fromErr := valueOf(query.Column, query.From)
		before, beforeErr := valueOf(query.Column, query.Before)
		yieldPages(yield, func(next []byte) (*pb.RowsPage, error) {
			if err := errors.Join(equalsErr, fromErr, beforeErr); err != nil {
				return nil, err
			}
			request := &pb.QueryIndexRequest{
				Table: t.name, Column: query.Column, Equals: equals, From: from, To: before, Page: next, Limit: query.PageRows,
			}
			return ask(t.retryAnywhere(ctx, callPatience), pb.TableStoreClient.QueryIndex, request)
		})
	}
}

// yieldPages gives fetch nil for the first page, and then each page's Next.
func yieldPages(yield func(Row, error) bool, fetch func(next []byte) (*pb.RowsPage, error)) {
	for next := []byte(nil); ; {
		page, err := fetch(next)
		if err != nil {
			yield(Row{}, err)
			return
		}
		for _, row := range page.Rows {
			if !yield(rowOf(row), nil) {
				return
			}
		}
		if next = page.Next; next == nil {
			return
		}
	}
}
