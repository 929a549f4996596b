package stratum

import (
	"errors"
	"fmt"
	"sync"
	"testing"
)

func TestATransactionIsAllOrNothingAndHappensOnce(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	must(table.Put(ctx, "ada", "", Columns{"n": 5}))
	transfer := func() *Transaction {
		all := new(Transaction).Write(table, "grace", Add("", "n", 5)).Write(table, "ada", Add("", "n", -5).If(AtLeast("n", 5)))
		return all.Get(table, "nobody", "").Get(table, "ada", "")
	}
	session := must(table.client.NewSession(ctx))
	for range 2 {
		committed := must(table.client.Transact(ctx, transfer().Once(session, 1)))
		expect(t, []any{committed.Found[0] == nil, committed.Found[1].Columns["n"]}, []any{true, int64(5)})
		expect(t, []any{committed.Added[0].Columns["n"], committed.Added[1].Columns["n"]}, []any{int64(5), int64(0)})
	}
	failure, _ := errors.AsType[*ConditionError](errorOf(table.client.Transact(ctx, transfer())))
	expect(t, failure, &ConditionError{Mutation: 1, Row: new(must(table.Get(ctx, "ada", "")))})
	expect(t, must(table.Get(ctx, "grace", "")).Columns["n"], any(int64(5)))
}

func TestABodyRunsAgainUntilWhatItReadIsStillSo(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	must(table.Put(ctx, "next", "", Columns{"n": 0}))
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 3 {
				ok(table.client.Transaction(ctx, func(d *Draft) error {
					row, err := d.Get(table, "next", "")
					number, _ := row.Columns["n"].(int64)
					d.Write(table, "taken", Put(fmt.Sprintf("%02d", number), Columns{"n": number}).IfVersion(0))
					d.Write(table, "next", Put("", Columns{"n": number + 1}))
					return err
				}))
			}
		})
	}
	callers.Wait()
	expect(t, numbers(table.Scan(ctx, Scan{Partition: "taken"})), []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
}
