package main

import "testing"

func TestARestoreMayChangeOnlySomeRows(t *testing.T) {
	const writtenMs, ttlMs, readMs, hourMs = 100_000, 1000, 200_000, 3_600_000
	const endMs, renewedMs, oldVersion, newVersion = writtenMs + ttlMs, readMs + ttlMs, 5, 9
	for name, it := range map[string]struct {
		isOfTable, isTransaction bool
		momentMs                 int64
		version                  uint64
		expiresMs                int64
		isRight                  bool
	}{
		"a row as it was":                         {false, false, writtenMs, oldVersion, endMs, true},
		"a plain write with a new version":        {false, false, writtenMs, newVersion, endMs, false},
		"a plain write that ends later":           {false, false, writtenMs, oldVersion, endMs + 1, false},
		"a transaction under way":                 {false, true, writtenMs, newVersion, renewedMs, true},
		"a transaction under way, an hour later":  {false, true, writtenMs, newVersion, renewedMs + hourMs, false},
		"a transaction under way, a used version": {false, true, writtenMs, oldVersion - 1, endMs, false},
		"a transaction that had ended":            {false, true, writtenMs + 5000, newVersion, endMs, false},
		"a table's row after a slow load":         {true, false, writtenMs, newVersion, endMs + 500, true},
		"a table's row that ends an hour later":   {true, false, writtenMs, newVersion, endMs + hourMs, false},
		"a table's row that ends sooner":          {true, false, writtenMs, newVersion, endMs - 1, false},
	} {
		old := Row{Partition: "p", Key: "s", Version: oldVersion, Writer: 1, ExpiresMs: endMs}
		change, restored := old, old
		change.TimeMs, restored.Version, restored.ExpiresMs = writtenMs, it.version, it.expiresMs
		write := &Op{ID: 1, Start: writtenMs * 1000, End: writtenMs * 1000, Mutations: []Mutation{{Key: "s", Kind: "put", TTLMs: ttlMs}}}
		original := &Record{Ops: []*Op{write}, TableHistory: []Row{change}}
		if it.isTransaction {
			original.Ops = append(original.Ops, &Op{ID: 2, PartOf: 1})
		}
		read := &Op{DB: "table", End: readMs * 1000, Rows: []Row{restored}}
		if restoreOf(original, it.momentMs, it.isOfTable).takeOldRows([]*Op{read}); (read.Rows[0] == old) != it.isRight {
			t.Errorf("%s: the checker is given %+v", name, read.Rows[0])
		}
	}
}
