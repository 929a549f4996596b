package stratum

import (
	"errors"
	"slices"
	"testing"
)

func TestGlobalIndexesFindRowsAndRefuseDuplicates(t *testing.T) {
	table, ctx := newTable(t), t.Context()
	ok(table.CreateUniqueIndex(ctx, "n"))
	ok(table.CreateGlobalIndex(ctx, "team", "city"))
	ok(table.AwaitGlobalIndex(ctx, "n"))
	ok(table.AwaitGlobalIndex(ctx, "city", "team"))
	for n, name := range []string{"ada", "grace"} {
		must(table.Put(ctx, name, "", Columns{"n": n, "city": "london", "team": "red"}))
	}
	expect(t, errors.Is(errorOf(table.Put(ctx, "alan", "", Columns{"n": 1})), ErrDuplicate), true)
	expect(t, must(table.LookUpOne(ctx, Columns{"n": 1})), must(table.Get(ctx, "grace", "")))
	expect(t, errors.Is(errorOf(table.LookUpOne(ctx, Columns{"n": 2})), ErrNoSuchRow), true)
	found := numbers(table.LookUp(ctx, Columns{"team": "red", "city": "london"}))
	slices.Sort(found)
	expect(t, found, []int64{0, 1})
	ok(table.DropGlobalIndex(ctx, "city", "team"))
	expect(t, must(table.Describe(ctx)).GlobalIndexes, []GlobalIndex{{Columns: []string{"n"}, Unique: true, Ready: true}})
}
