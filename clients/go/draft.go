package stratum

import (
	"cmp"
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
	ctx    context.Context
	client *Client
	read   map[rowName]Row
	// checks has a mutation for each row that was read, which holds if the row is still so.
	checks, writes Transaction
	// failedGets counts those that met, say, a missing table. The body has seen that, too.
	failedGets int
}

// A get under another fence is made anew, since it is the check that bears the fence.
type rowName struct {
	table string
	Key
	lock  string
	token uint64
}

// Get is like [Table.Get]. It does not show this run's own writes. Rows may be from different instants,
// but then the run does not count.
func (d *Draft) Get(table *Table, partition, sort string) (Row, error) {
	if err := d.client.checkOwns(table); err != nil {
		return Row{}, err
	}
	name := rowName{table.name, Key{partition, sort}, table.fence.GetLock(), table.fence.GetToken()}
	row, wasRead := d.read[name]
	if !wasRead {
		var err error
		if row, err = table.Get(d.ctx, partition, sort); err != nil && !errors.Is(err, ErrNoSuchRow) {
			d.failedGets++
			return Row{}, err
		}
		d.read[name] = row
		d.checks.Write(table, partition, Check(sort, row.Version))
	}
	if row.Version == 0 {
		return Row{}, ErrNoSuchRow
	}
	row.Columns = row.Columns.copied()
	return row, nil
}

// Write is sent once the body has returned.
func (d *Draft) Write(table *Table, partition string, mutations ...Mutation) {
	d.writes.Write(table, partition, mutations...)
}

// Transaction runs body, and makes its writes if all that it read is still so. Otherwise it runs it again,
// until the deadline. A failure of the writes, or an error or a panic of the body's, counts only if it too
// rests on rows of one instant.
func (c *Client) Transaction(ctx context.Context, body func(*Draft) error) error {
	deadline := c.retry(ctx, reads, callPatience).deadline
	for pause := pauseMin; ; pause = min(2*pause, conflictPauseMax) {
		draft := &Draft{ctx: ctx, client: c, read: map[rowName]Row{}}
		if isStale, err := draft.run(body); !isStale {
			return err
		}
		if time.Until(deadline) <= pause {
			return fmt.Errorf("%w: %w: the transaction's rows kept changing", ErrRefused, context.DeadlineExceeded)
		}
		time.Sleep(rand.N(pause))
	}
}

func (d *Draft) run(body func(*Draft) error) (isStale bool, err error) {
	hasReturned := false
	defer func() {
		// A panic that counts goes on, with its stack.
		if !hasReturned {
			if isStale, _ = d.isTorn(); isStale {
				_ = recover()
			}
		}
	}()
	returned := body(d)
	hasReturned = true
	if returned == nil && len(d.writes.steps) > 0 {
		return d.commit()
	}
	isStale, err = d.isTorn()
	return isStale, cmp.Or(err, returned)
}

func (d *Draft) commit() (isStale bool, err error) {
	_, failure := d.client.Transact(d.ctx, &Transaction{steps: slices.Concat(d.checks.steps, d.writes.steps)})
	if failure == nil || errors.Is(failure, ErrOutcomeUnknown) || errors.Is(failure, ErrRefused) || errors.Is(failure, ErrOverloaded) {
		return false, failure
	}
	if unmet, isUnmet := errors.AsType[*ConditionError](failure); isUnmet {
		if unmet.Mutation -= len(d.checks.steps); unmet.Mutation < 0 {
			return true, nil
		}
		if own := d.writes.steps[unmet.Mutation]; unmet.Row != nil && own.onlyChecksAbsence() && slices.ContainsFunc(d.checks.steps, step.onlyChecksAbsence) {
			return d.failIfPresent(own, unmet)
		}
	}
	// The writes may have been made from a row that had changed by then.
	isStale, err = d.hasChanged()
	return isStale, cmp.Or(err, failure)
}

// failIfPresent reads the row of the body's own check of absence, at an instant at which all reads hold. A node takes
// that check for one of a read, and may name either if both fail.
func (d *Draft) failIfPresent(own step, unmet *ConditionError) (isStale bool, err error) {
	committed, err := d.client.Transact(d.ctx, d.checks.Get(own.table, own.partition, own.mutation.sort))
	if err != nil {
		return errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrNoSuchTable), err
	}
	unmet.Row = committed.Found[0]
	return unmet.Row == nil, unmet
}

func (s step) onlyChecksAbsence() bool {
	return s.mutation.change == checkOnly && s.mutation.ifVersion != nil && *s.mutation.ifVersion == 0
}

// isTorn says whether the body saw several instants. One get is from one by itself.
func (d *Draft) isTorn() (bool, error) {
	if len(d.checks.steps)+d.failedGets < 2 {
		return false, nil
	}
	return d.hasChanged()
}

func (d *Draft) hasChanged() (bool, error) {
	_, err := d.client.Transact(d.ctx, &d.checks)
	return errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrNoSuchTable), err
}
