package stratum

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestValuesKeepTheirTypes(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	columns := Columns{
		"blob": []byte{0, 255}, "empty": "", "flag": false, "least": int64(math.MinInt64), "real": math.Inf(1), "whole": 2.0,
		"large": strings.Repeat("x", 900_000),
	}
	version := must(table.Put(ctx, "\xff", "é", columns))
	expect(t, must(table.Get(ctx, "\xff", "é")), Row{Key: Key{"\xff", "é"}, Columns: columns, Version: version})
	ok(table.Delete(ctx, "\xff", "é"))
	expectError(t, errorOf(table.Get(ctx, "\xff", "é")), ErrNoSuchRow)
}

func TestAWriteIsAllOrNothing(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	version := must(table.Write(ctx, "p", Put("a", Columns{"n": 1, "old": true}).TTL(time.Hour).IfVersion(0))).Version
	mutations := []Mutation{Update("a", Columns{"old": nil}), Add("c", "n", 5), Delete("d")}
	expectError(t, errorOf(table.Write(ctx, "p", append(mutations, Check("a", 0))...)), ErrVersionDiffers)
	expect(t, numbers(table.Scan(ctx, Scan{Partition: "p"})), []int64{1})
	written := must(table.Write(ctx, "p", append(mutations, Check("a", version))...))
	expect(t, written.Rows, []Row{{Key: Key{"p", "c"}, Columns: Columns{"n": int64(5)}, Version: written.Version}})

	must(table.Update(ctx, "p", "a", Columns{"new": "yes"}))
	kept := must(table.Get(ctx, "p", "a"))
	expect(t, kept.Columns, Columns{"n": int64(1), "new": "yes"})
	expect(t, kept.ExpiresAt.After(time.Now()), true)
	must(table.Write(ctx, "p", Update("a", nil).TTL(0)))
	expect(t, must(table.Get(ctx, "p", "a")).ExpiresAt, time.Time{})
}

func TestAConditionGuardsAWriteAndItsFailureHasTheRow(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	debit := []Mutation{Require("lock", Absent("owner")), Add("quota", "left", -1).If(AtLeast("left", 1), Less("left", 2.5))}
	failure, _ := errors.AsType[*ConditionError](errorOf(table.Write(ctx, "p", debit...)))
	expect(t, failure, &ConditionError{Mutation: 1})
	must(table.Put(ctx, "p", "quota", Columns{"left": 1}))
	written := must(table.Write(ctx, "p", debit...))
	failure, _ = errors.AsType[*ConditionError](errorOf(table.Write(ctx, "p", debit...)))
	expect(t, failure, &ConditionError{Mutation: 1, Row: &written.Rows[0]})
	expectError(t, failure, ErrConditionFailed)
	expectError(t, errorOf(table.Write(ctx, "p", Require("quota", Equal("left", nil)))), ErrInvalid)
}

func TestPagesFollowOneAnother(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	all, puts, keys := []int64{}, []Mutation{}, []Key{{"p", "missing"}}
	for n := range int64(1500) {
		sort := fmt.Sprintf("%04d", n)
		all, puts, keys = append(all, n), append(puts, Put(sort, Columns{"n": n})), append(keys, Key{"p", sort})
	}
	must(table.Write(ctx, "p", puts...))
	ok(table.CreateIndex(ctx, "n"))
	ok(table.AwaitIndex(ctx, "n"))
	expect(t, numbers(table.Scan(ctx, Scan{Partition: "p"})), all)
	expect(t, numbers(table.Scan(ctx, Scan{Partition: "p", From: "0002", Before: "0007", PageRows: 2})), all[2:7])
	expect(t, numbers(table.Scan(ctx, Scan{Partition: "p", Before: "0005", Backward: true, PageRows: 2})), []int64{4, 3, 2, 1, 0})
	expect(t, numbers(table.ScanAll(ctx)), all)
	expect(t, numbers(table.Query(ctx, Query{Column: "n", From: 0, Before: 5, PageRows: 2})), all[:5])
	expect(t, numbers(table.Query(ctx, Query{Column: "n", Equals: 0})), all[:1])
	found := must(table.GetMany(ctx, keys...))
	expect(t, len(found), 1500)
	expect(t, found[Key{"p", "1499"}].Columns, Columns{"n": int64(1499)})
}

func TestAScanDoesNotGoOnInALaterTableOfItsName(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	must(table.Write(ctx, "p", Put("a", nil), Put("b", nil)))
	next, stop := iter.Pull2(table.Scan(ctx, Scan{Partition: "p", PageRows: 1}))
	defer stop()
	_, err, _ := next()
	ok(err)
	ok(table.client.DropTable(ctx, table.name))
	must(table.client.CreateTable(ctx, table.name, 1))
	_, err, _ = next()
	expectError(t, err, ErrInvalid)
}

func TestTablesAreDescribedAndDropped(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	ok(table.CreateIndex(ctx, "n"))
	ok(table.AwaitIndex(ctx, "n"))
	ok(table.ConfigureFeed(ctx, time.Minute))
	it := must(table.Describe(ctx))
	expect(t, it, Description{it.ID, 2, map[string]bool{"n": true}, time.Minute, nil})
	ok(table.DropIndex(ctx, "n"))
	ok(table.ConfigureFeed(ctx, 0))
	expect(t, must(table.Describe(ctx)), Description{it.ID, 2, map[string]bool{}, 0, nil})
	expectError(t, table.AwaitIndex(ctx, "n"), ErrInvalid)

	must(table.Add(ctx, "p", "s", "n", 1))
	for _, isListed := range []bool{true, false} {
		expect(t, slices.Contains(must(table.client.ListTables(ctx)), table.name), isListed)
		ok(table.client.DropTable(ctx, table.name))
	}
	expectError(t, errorOf(table.Get(ctx, "p", "s")), ErrNoSuchTable)
	// The new table refuses the old session.
	must(table.client.CreateTable(ctx, table.name, 1))
	ok(settled(func() error { return errorOf(table.Put(ctx, "p", "s", nil)) }))
	expect(t, must(table.Add(ctx, "p", "s", "n", 1)), 1)
}

func TestAWatchResumesFromACursorAndEndsWithItsContext(t *testing.T) {
	table := newTable(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ok(table.ConfigureFeed(ctx, time.Hour))
	must(table.Put(ctx, "p", "first", nil))
	var kinds []ChangeKind
	var cursor []byte
	// It cancels the context once it has had so many changes.
	follow := func(watch Watch, count int) error {
		for batch, err := range table.Watch(ctx, watch) {
			if err != nil {
				return err
			}
			for _, change := range batch.Changes {
				kinds = append(kinds, change.Kind)
			}
			if cursor = batch.Cursor; watch.WithRows && batch.Synced {
				break
			} else if len(kinds) == count {
				cancel()
			}
		}
		return nil
	}
	ok(follow(Watch{Partition: "p", WithRows: true}, 3))
	must(table.Write(ctx, "p", Put("brief", nil).TTL(time.Nanosecond)))
	expectError(t, follow(Watch{Partition: "p", Cursor: cursor}, 3), context.Canceled)
	expect(t, kinds, []ChangeKind{RowExisting, RowWritten, RowExpired})

	ctx = t.Context()
	ok(table.client.DropTable(ctx, table.name))
	ok(must(table.client.CreateTable(ctx, table.name, 1)).ConfigureFeed(ctx, time.Hour))
	expectError(t, follow(Watch{Partition: "p", Cursor: cursor}, 0), ErrCursorTooOld)
}

func TestBadInputIsRefusedAndHarmsNoOtherCall(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	for _, mutation := range []Mutation{
		Put("s", Columns{"n": uint64(1)}), Put("s", Columns{"text": "\xff"}), Put("s", Columns{"": 1}), Delete("s").TTL(time.Second),
		Put("s", Columns{"blob": make([]byte, 40<<20)}),
	} {
		expectError(t, settled(func() error { return errorOf(table.Write(ctx, "p", mutation)) }), ErrInvalid)
	}
	expectError(t, errorOf(table.Get(ctx, "", "")), ErrInvalid)
	expectError(t, errorOf(table.client.CreateTable(ctx, "\xff", 1)), ErrInvalid)
	expectError(t, errorOf(New(Config{Nodes: []string{"localhost"}})), ErrInvalid)
	ended, cancel := context.WithCancel(ctx)
	cancel()
	err := errorOf(table.Put(ended, "p", "s", nil))
	expectError(t, err, ErrRefused)
	expectError(t, err, context.Canceled)
	expectError(t, errorOf(table.Get(ctx, "p", "s")), ErrNoSuchRow)
}
