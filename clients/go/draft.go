package stratum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const conflictPauseMax = 250 * time.Millisecond

// A Draft is one run of the body of [Client.Transaction]. It is not safe for concurrent use.
type Draft struct {
	ctx  context.Context
	read map[rowName]Row
	// checks has a mutation for each row that was read, which holds if the row is still so.
	checks, writes Transaction
}

type rowName struct {
	table string
	Key
}

// Get is like [Table.Get]. It does not show this run's own writes. Rows may be from different instants,
// but then the run does not count.
func (d *Draft) Get(table *Table, partition, sort string) (Row, error) {
	name := rowName{table.name, Key{partition, sort}}
	row, wasRead := d.read[name]
	if !wasRead {
		var err error
		if row, err = table.Get(d.ctx, partition, sort); err != nil && !errors.Is(err, ErrNoSuchRow) {
			return Row{}, err
		}
		d.read[name] = row
		d.checks.Write(table, partition, Check(sort, row.Version))
	}
	if row.Version == 0 {
		return Row{}, ErrNoSuchRow
	}
	return row, nil
}

// Write is sent once the body has returned.
func (d *Draft) Write(table *Table, partition string, mutations ...Mutation) {
	d.writes.Write(table, partition, mutations...)
}

// Transaction runs body, and makes its writes if all that it read is still so. Otherwise it runs it again,
// until the deadline. An error of the body's is returned only if it too rests on rows of one instant.
func (c *Client) Transaction(ctx context.Context, body func(*Draft) error) error {
	deadline := c.retry(ctx, reads, callPatience).deadline
	for pause := pauseMin; ; pause = min(2*pause, conflictPauseMax) {
		draft := &Draft{ctx: ctx, read: map[rowName]Row{}}
		if isStale, err := c.commit(ctx, draft, body(draft)); !isStale {
			return err
		}
		if time.Until(deadline) <= pause {
			return fmt.Errorf("%w: %w: the transaction's rows kept changing", ErrRefused, context.DeadlineExceeded)
		}
		time.Sleep(rand.N(pause))
	}
}

func (c *Client) commit(ctx context.Context, draft *Draft, returned error) (isStale bool, err error) {
	count := len(draft.checks.writes)
	if returned == nil && len(draft.writes.writes) > 0 {
		_, err := c.Transact(ctx, &Transaction{writes: slices.Concat(draft.checks.writes, draft.writes.writes)})
		unmet, isUnmet := errors.AsType[*ConditionError](err)
		if !isUnmet || unmet.Mutation < count {
			return isUnmet, err
		}
		// The body's own condition may come from a row that has changed too.
		returned = &ConditionError{Mutation: unmet.Mutation - count, Row: unmet.Row}
	} else if count < 2 {
		return false, returned // One get is from one instant by itself.
	}
	if _, err := c.Transact(ctx, &draft.checks); err != nil {
		return errors.Is(err, ErrConditionFailed), err
	}
	return false, returned
}
