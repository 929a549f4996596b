package stratum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

const indexPollPause = 100 * time.Millisecond

// A Description is how a table is set up.
type Description struct {
	// ID differs from that of any earlier table of this name.
	ID     uint32
	Shards int
	// Indexes says, of each indexed column, whether its index is ready.
	Indexes map[string]bool
	// FeedRetention is how long its change feed keeps a change. It is zero if there is none.
	FeedRetention time.Duration
	// GlobalIndexes has those that are sharded by value, unique or not.
	GlobalIndexes []GlobalIndex
}

// CreateTable does nothing if the table is there already. With zero shards, the cluster chooses.
func (c *Client) CreateTable(ctx context.Context, name string, shards uint32) (*Table, error) {
	request := &pb.CreateTableRequest{Table: name, Shards: shards, IfRevision: new(uint64)}
	if err := changeTable(ctx, c, pb.TableStoreClient.CreateTable, request, request.IfRevision); err != nil {
		return nil, err
	}
	return c.Table(name), nil
}

// ListTables names those that this client may read, in order.
func (c *Client) ListTables(ctx context.Context) ([]string, error) {
	listed, err := ask(c.retry(ctx, reads, adminPatience), pb.TableStoreClient.ListTables, &pb.ListTablesRequest{})
	return listed.GetTables(), err
}

// DropTable deletes a table with all of its rows, if there is one.
func (c *Client) DropTable(ctx context.Context, name string) error {
	described, err := c.Table(name).Describe(ctx)
	if errors.Is(err, ErrNoSuchTable) {
		return nil
	} else if err != nil {
		return err
	}
	// With its ID, a retry cannot drop a newer table of the same name.
	request := &pb.DropTableRequest{Table: name, IfId: &described.ID}
	_, err = ask(c.retry(ctx, changes, adminPatience), pb.TableStoreClient.DropTable, request)
	return err
}

// Describe says how the table is set up now.
func (t *Table) Describe(ctx context.Context) (Description, error) {
	request := &pb.DescribeTableRequest{Table: t.name}
	it, err := ask(t.retryAnywhere(ctx, adminPatience), pb.TableStoreClient.DescribeTable, request)
	if err != nil {
		return Description{}, err
	}
	indexes := map[string]bool{}
	for _, index := range it.Indexes {
		indexes[index.Column] = index.Ready
	}
	var global []GlobalIndex
	for _, index := range it.GlobalIndexes {
		global = append(global, GlobalIndex{index.Columns, index.Unique, index.Ready, index.Obstacle})
	}
	retention := time.Duration(min(it.FeedRetentionMs, uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
	return Description{it.Id, int(it.Shards), indexes, retention, global}, nil
}

// CreateIndex starts to index a column, while writes go on. It does nothing if there is an index.
func (t *Table) CreateIndex(ctx context.Context, column string) error {
	request := &pb.CreateIndexRequest{Table: t.name, Column: column, IfRevision: new(uint64)}
	return changeTable(ctx, t.client, pb.TableStoreClient.CreateIndex, request, request.IfRevision)
}

// AwaitIndex waits until a column's index is built, or ctx ends.
func (t *Table) AwaitIndex(ctx context.Context, column string) error {
	for {
		described, err := t.Describe(ctx)
		if err != nil {
			return err
		}
		if isReady, exists := described.Indexes[column]; isReady {
			return nil
		} else if !exists {
			return fmt.Errorf("%w: the table has no index on %q", ErrInvalid, column)
		}
		select {
		case <-time.After(indexPollPause):
		case <-ctx.Done():
		}
	}
}

// DropIndex does nothing if there is none.
func (t *Table) DropIndex(ctx context.Context, column string) error {
	request := &pb.DropIndexRequest{Table: t.name, Column: column, IfRevision: new(uint64)}
	return changeTable(ctx, t.client, pb.TableStoreClient.DropIndex, request, request.IfRevision)
}

// ConfigureFeed keeps each change for this long, so that the table can be watched. Zero stops that.
func (t *Table) ConfigureFeed(ctx context.Context, retention time.Duration) error {
	request := &pb.ConfigureFeedRequest{Table: t.name, RetentionMs: milliseconds(retention), IfRevision: new(uint64)}
	return changeTable(ctx, t.client, pb.TableStoreClient.ConfigureFeed, request, request.IfRevision)
}

type revised interface{ GetOtherRevision() uint64 }

// changeTable sends a request with the revision of its table, so that an attempt that arrives late
// is void. ifRevision points into the request.
func changeTable[Request proto.Message, Response revised](ctx context.Context, c *Client, method unary[Request, Response], request Request, ifRevision *uint64) error {
	r := c.retry(ctx, changes, adminPatience)
	defer r.end()
	for {
		response, err := askWith(&r, method, request)
		if err != nil || response.GetOtherRevision() == 0 {
			return err
		}
		if *ifRevision != 0 && r.mayHaveChanged() {
			return fmt.Errorf("%w: an attempt got no answer, and the table has changed since", ErrOutcomeUnknown)
		}
		*ifRevision, r.unanswered = response.GetOtherRevision(), 0
	}
}
