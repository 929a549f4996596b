package main

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	pb "stratum.example/stratum/tablepb"
)

// A record in which every promise held. ../README.md says how to make another.
func goodRecord(t *testing.T) *Record {
	r, err := load(cmp.Or(os.Getenv("RECORD"), "testdata/record.gob.gz"))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

type forgery func(r *Record)

// forgeOps falsifies the first few calls of a kind, from the middle of the record on, that `change` agrees to.
func forgeOps(db, kind string, outcome Outcome, change func(r *Record, o *Op) bool) forgery {
	return func(r *Record) {
		left := 5
		for _, o := range r.Ops[len(r.Ops)/2:] {
			if left > 0 && o.DB == db && o.Kind == kind && o.Outcome == outcome && !o.isRestored() && change(r, o) {
				left--
			}
		}
	}
}

func forgeAll(db, kind string, change func(o *Op)) forgery {
	return func(r *Record) {
		for _, o := range r.Ops {
			if o.DB == db && o.Kind == kind {
				change(o)
			}
		}
	}
}

func forgeRestored(db, kind string, change func(o *Op)) forgery {
	return forgeAll(db, kind, func(o *Op) {
		if o.isRestored() {
			change(o)
		}
	})
}

// forgeWatches falsifies one response in the midst of each long watch.
func forgeWatches(db string, change func(b *Batch)) forgery {
	return func(r *Record) {
		for _, w := range r.Watches {
			if middle := len(w.Batches) / 2; w.DB == db && middle > 20 {
				change(&w.Batches[middle])
			}
		}
	}
}

// forgeTrees falsifies the long records of one kind of watcher.
func forgeTrees(mode int, change func(heard []Heard) []Heard) forgery {
	return func(r *Record) {
		for _, t := range r.Trees {
			for _, w := range t.Watchers {
				if w.Mode == mode && len(w.Heard) > 20 {
					w.Heard = change(w.Heard)
				}
			}
		}
	}
}

// tellEvents has each event of a kind come so many times, but for those at the very beginning.
func tellEvents(kind, times int) func([]Heard) []Heard {
	return func(heard []Heard) (forged []Heard) {
		for i, it := range heard {
			if i > 10 && it.Event != nil && it.Event.Kind == kind {
				forged = append(forged, slices.Repeat([]Heard{it}, times)...)
			} else {
				forged = append(forged, it)
			}
		}
		return forged
	}
}

// readAgain gives the first answer once more, halfway through.
func readAgain(heard []Heard) []Heard {
	again, middle := heard[slices.IndexFunc(heard, func(it Heard) bool { return it.Read != nil })], len(heard)/2
	again.Sent, again.At = heard[middle].At, heard[middle].At
	return slices.Insert(heard, middle, again)
}

func delay(o *Op)   { o.Start, o.End = o.Start+3*second, o.End+3*second }
func advance(o *Op) { o.Start, o.End = o.Start-3*second, o.End-3*second }

// stale gives the same answer to a call that is made later.
func stale(_ *Record, o *Op) bool {
	if len(o.Rows)+len(o.Found) == 0 {
		return false
	}
	delay(o)
	return true
}

func told(outcome Outcome) func(*Record, *Op) bool {
	return func(_ *Record, o *Op) bool { o.Outcome = outcome; return true }
}

// overQuota adds a twin of the write, which is sent so long after its answer, and which a quota refuses.
func overQuota(after int64) forgery {
	return forgeOps("table", "write", OK, func(r *Record, o *Op) bool {
		r.Ops = append(r.Ops, &Op{ID: o.ID + 1<<40, DB: o.DB, Kind: "retry", RetryOf: o.ID, Start: o.Start, SentAt: o.End + after,
			Outcome: Refused, Err: "code = PermissionDenied", IsOverQuota: true})
		return true
	})
}

// neverApplied adds an acknowledged twin of the write.
func neverApplied(r *Record, o *Op) bool {
	twin := *o
	twin.ID, twin.Found, twin.Version = o.ID+1<<40, nil, 0
	r.Ops = append(r.Ops, &twin)
	return true
}

func when(holds bool, change func()) bool {
	if holds {
		change()
	}
	return holds
}

func isTransfer(o *Op) bool { return len(o.Parts) == 2 && o.Parts[0].Amount != 0 }

// postingOf is the index of what the write did to an account.
func postingOf(r *Record, found Found) int {
	return slices.IndexFunc(r.AccountHistory, func(it Posting) bool { return it.Account == found.Account && it.Count == found.Count })
}

// undo shows an account as it was before its last write.
func undo(r *Record, found *Found) {
	for _, it := range r.AccountHistory {
		if it.Account == found.Account && it.Count.Writes == found.Count.Writes-1 {
			found.Count, found.HasProfile = it.Count, false
			return
		}
	}
}

// By their names. Each has the check that must catch it, and some words of that finding.
var forgeries = map[string]struct {
	check, words string
	forge        forgery
}{
	"table: a stale read":  {"linearizable", "stale", forgeOps("table", "scan", OK, stale)},
	"table: a stale query": {"scans", "false row", forgeOps("table", "query", OK, stale)},
	"table: a torn scan": {"linearizable", "torn", forgeOps("table", "scan", OK, func(_ *Record, o *Op) bool {
		return when(len(o.Rows) > 1, func() { o.Rows[1].Indexed += 9 })
	})},
	"table: a query lacks rows": {"scans", "steady", forgeOps("table", "query", OK, func(_ *Record, o *Op) bool { o.Rows = o.Rows[len(o.Rows)/2:]; return true })},
	"table: a scan repeats rows": {"scans", "steady", forgeOps("table", "scan all", OK, func(_ *Record, o *Op) bool {
		o.Rows = append(o.Rows, o.Rows...)
		return true
	})},
	"table: a refused write": {"refusals", "table", forgeOps("table", "write", OK, told(Refused))},
	"table: a lost write": {"saved", "table", forgeOps("table", "write", OK, func(r *Record, o *Op) bool {
		r.TableHistory = slices.DeleteFunc(r.TableHistory, func(it Row) bool { return it.Partition == o.Partition && it.Version == o.Version })
		return true
	})},
	"table: a write applied twice": {"at-most-once", "table", forgeOps("table", "write", OK, func(r *Record, o *Op) bool {
		m := o.Mutations[0]
		return when(len(o.Mutations) == 1 && m.Kind == "put" && m.TTLMs == 0 && m.IfVersion == none, func() {
			r.TableHistory = append(r.TableHistory, Row{Partition: o.Partition, Key: m.Key, Version: 1<<40 + uint64(o.End), Writer: o.ID, Indexed: m.Indexed})
		})
	})},
	"table: a retry with another answer": {"retries", "another", forgeOps("table", "retry", OK, func(_ *Record, o *Op) bool { o.Version += 100; return true })},
	"table: a quota refuses a late twin": {"retries", "rejected", overQuota(1)},
	"table: a version that held":         {"writes", "held", forgeOps("table", "write", Unmet, func(_ *Record, o *Op) bool { o.Mutations = nil; return true })},
	"table: an old token": {"fencing", "lower", forgeOps("table", "write", OK, func(_ *Record, o *Op) bool {
		return when(o.Token > 0, func() { o.Token = 1 })
	})},
	"table: an early expiry": {"ttls", "early", func(r *Record) {
		for i := range r.TableHistory {
			r.TableHistory[i].TimeMs -= 300
		}
	}},
	"table: half a transaction": {"transactions", "table", forgeOps("table", "write", OK, func(r *Record, o *Op) bool {
		return when(o.PartOf != 0, func() { neverApplied(r, o) })
	})},
	"table: a token that a failed write shut out": {"fencing", "lower", forgeOps("table", "write", Unmet, func(_ *Record, o *Op) bool { o.Token = 1 << 40; return true })},
	"table: a time that is behind":                {"times", "behind", forgeOps("table", "write", OK, func(_ *Record, o *Op) bool { delay(o); return true })},
	"table: a watch's gap":                        {"feeds", "gap", forgeWatches("table", func(b *Batch) { b.Rows = nil })},
	"table: a watch's repeat":                     {"feeds", "repeat", forgeWatches("table", func(b *Batch) { b.Rows = append(b.Rows, b.Rows...) })},
	"table: a quota refuses a delete": {"quotas", "delete", forgeOps("table", "write", OK, func(_ *Record, o *Op) bool {
		return when(len(o.Mutations) == 1 && o.Mutations[0].Kind == "delete", func() { o.IsOverQuota = true })
	})},
	"table: an early restore": {"restores", "table", forgeRestored("table", "scan", delay)},
	"table: a late restore":   {"restores", "table", forgeRestored("table", "scan", advance)},

	"accounts: a stale read":         {"transactions", "began when", forgeOps("accounts", "read", OK, stale)},
	"accounts: a read of the future": {"transactions", "began when", forgeOps("accounts", "read", OK, func(_ *Record, o *Op) bool { advance(o); return true })},
	"accounts: a lost write":         {"saved", "accounts", forgeOps("accounts", "write", OK, neverApplied)},
	"accounts: a refused write":      {"refusals", "accounts", forgeOps("accounts", "write", OK, told(Refused))},
	"accounts: half a transfer": {"transactions", "in part", forgeOps("accounts", "write", OK, func(_ *Record, o *Op) bool {
		return when(isTransfer(o), func() { o.Parts, o.Outcome = append(o.Parts, Part{Account: accounts, IsWrite: true}), Unknown })
	})},
	"accounts: a doubled write": {"at-most-once", "accounts", func(r *Record) {
		last := r.AccountHistory[len(r.AccountHistory)-1]
		o := r.Ops[slices.IndexFunc(r.Ops, func(o *Op) bool { return o.Outcome == OK && o.partFor(last.Account).IsWrite })]
		last.Version, last.Count = last.Version+1, Count{last.Count.Writes + 1, last.Count.Balance + o.partFor(last.Account).Amount, last.Count.IDs + o.ID}
		r.AccountHistory = append(r.AccountHistory, last)
	}},
	// A read that lasts as long as the transfer sees one half of it. Only the cycle shows that.
	"accounts: a torn read": {"transactions", "before the next", forgeOps("accounts", "write", OK, func(r *Record, o *Op) bool {
		return when(isTransfer(o), func() {
			read := &Op{DB: "accounts", Kind: "read", Outcome: OK, End: never, Found: slices.Clone(o.Found)}
			read.Found[0].IsAfterWrite, read.Found[1].IsAfterWrite = false, false
			undo(r, &read.Found[1])
			r.Ops = append(r.Ops, read)
		})
	})},
	"accounts: a wrong sum": {"transactions", "add up", forgeOps("accounts", "read", OK, func(_ *Record, o *Op) bool {
		return when(len(o.Found) == accounts, func() { o.Found[0].Count.Balance++ })
	})},
	"accounts: another transaction's ID": {"feeds", "share an ID", forgeOps("accounts", "write", OK, func(r *Record, o *Op) bool {
		return when(isTransfer(o), func() { r.AccountHistory[postingOf(r, o.Found[0])].Transaction++ })
	})},
	"accounts: an ignored condition": {"conditions", "took effect", forgeOps("accounts", "write", OK, func(_ *Record, o *Op) bool {
		return when(isTransfer(o), func() { o.Parts[0].Test = pb.Condition_TEST_ABSENT })
	})},
	"accounts: a condition that held": {"conditions", "wrongly", forgeOps("accounts", "write", Unmet, func(_ *Record, o *Op) bool {
		o.Parts[o.Failed].Test = pb.Condition_TEST_PRESENT
		return true
	})},
	"accounts: a valid call is rejected":    {"service", "valid", forgeOps("accounts", "write", Unknown, func(_ *Record, o *Op) bool { o.Err = "code = InvalidArgument"; return true })},
	"accounts: a retry with other versions": {"retries", "another", forgeOps("accounts", "retry", OK, func(_ *Record, o *Op) bool { o.Versions = append(o.Versions, 1); return true })},
	"accounts: a retry with another answer": {"retries", "another", forgeOps("accounts", "retry", OK, told(Duplicate))},
	"accounts: a false look-up":             {"global-indexes", "false row", forgeAll("accounts", "email", func(o *Op) { o.From = o.From%emails + 1 })},
	"accounts: a look-up finds nothing":     {"global-indexes", "steady", forgeOps("accounts", "email", OK, func(_ *Record, o *Op) bool { return when(o.Found != nil, func() { o.Found = nil }) })},
	"accounts: a look-up repeats rows": {"global-indexes", "steady", forgeOps("accounts", "team", OK, func(_ *Record, o *Op) bool {
		o.Found = append(o.Found, o.Found...)
		return true
	})},
	"accounts: a false duplicate": {"duplicates", "free", forgeOps("accounts", "write", Duplicate, func(_ *Record, o *Op) bool {
		o.Parts = []Part{{IsWrite: true, Email: emails + 1}}
		return true
	})},
	// Half of the emails are taken for the other half.
	"accounts: an email that two have": {"global-indexes", "two had", func(r *Record) {
		merge := func(email *int64) { when(*email > emails/2, func() { *email -= emails / 2 }) }
		for i := range r.AccountHistory {
			merge(&r.AccountHistory[i].Profile.Email)
		}
		for _, o := range r.Ops {
			for i := range o.Parts {
				if o.Kind == "write" {
					merge(&o.Parts[i].Email)
				}
			}
			o.Found = nil
		}
	}},
	"accounts: an early restore": {"restores", "its moment", forgeRestored("accounts", "read", delay)},
	"accounts: a late restore":   {"restores", "its moment", forgeRestored("accounts", "read", advance)},
	"accounts: a torn restore": {"restores", "in part", func(r *Record) {
		forgeRestored("accounts", "read", func(o *Op) {
			for i := users; i < accounts; i++ {
				undo(r, &o.Found[slices.IndexFunc(o.Found, func(it Found) bool { return it.Account == i })])
			}
		})(r)
	}},
	"accounts: a restored index lacks rows": {"restores", "steady", forgeRestored("accounts", "email", func(o *Op) { o.Found = nil })},

	"kv: a stale range": {"linearizable", "kv: no order", forgeOps("kv", "range", OK, stale)},
	"kv: a range lacks a key": {"linearizable", "its revision", forgeOps("kv", "range", OK, func(_ *Record, o *Op) bool {
		return when(len(o.Rows) > 1, func() { o.Rows = o.Rows[1:] })
	})},
	"kv: a refused write": {"refusals", "kv", forgeOps("kv", "write", OK, told(Refused))},
	"kv: a lost write":    {"saved", "kv", forgeOps("kv", "write", OK, neverApplied)},
	"kv: the wrong branch": {"writes", "kv", forgeOps("kv", "write", OK, func(_ *Record, o *Op) bool {
		return when(o.kvRequest().GetRequestTxn() != nil, func() { o.Counts[0] ^= 1 })
	})},
	"kv: a key outlives its revocation": {"linearizable", "kv: no order", forgeAll("kv", "lease", func(o *Op) { o.AliveUntil, o.ClosedAt = 0, o.Start })},
	"kv: a wrong previous value":        {"kv-watches", "previous", forgeWatches("kv", func(b *Batch) { copy(b.Previous, b.Rows) })},
	"kv: a missing previous value":      {"kv-watches", "previous", forgeWatches("kv", func(b *Batch) { clear(b.Previous) })},
	"kv: an early lease":                {"leases", "early", forgeAll("kv", "lease", func(o *Op) { o.AliveUntil += 5 * second })},
	"kv: a watch's gap":                 {"kv-watches", "gap", forgeWatches("kv", func(b *Batch) { b.Rows, b.IsSynced = nil, false })},
	"kv: early progress":                {"kv-watches", "progress", forgeWatches("kv", func(b *Batch) { b.Rows, b.IsSynced, b.Revision = nil, true, b.Revision+100 })},
	"kv: an early restore":              {"restores", "kv", forgeRestored("kv", "range", delay)},

	"zk: a stale read":    {"linearizable", "zk: no order", forgeOps("zk", "get", OK, stale)},
	"zk: a refused write": {"refusals", "zk", forgeOps("zk", "get", OK, func(r *Record, o *Op) bool { return told(Refused)(r, r.byID()[o.Rows[0].Writer]) })},
	"zk: a lost write":    {"saved", "two values", forgeOps("zk", "write", OK, func(_ *Record, o *Op) bool { o.Rows[0].Version--; return true })},
	"zk: a session out of order": {"zk-order", "earlier request", forgeOps("zk", "write", OK, func(r *Record, o *Op) bool {
		r.Ops = append(r.Ops, o)
		return true
	})},
	"zk: a silent watch": {"zk-watches", "before its watch", forgeOps("zk", "get", OK, func(_ *Record, o *Op) bool { o.WatchedAt = int64(o.Rows[0].Version) - 1; return true })},
	"zk: a lost ephemeral node": {"sessions", "missing", forgeOps("zk", "list", OK, func(_ *Record, o *Op) bool {
		return when(o.Partition == livesPath, func() { o.Rows = nil })
	})},
	"zk: a half-ended session": {"sessions", "half ended", forgeAll("zk", "get", func(o *Op) { o.Children /= 2 })},
	"zk: an early restore":     {"restores", "zk", forgeRestored("zk", "get", delay)},

	"tree: a lost event":                      {"tree-watches", "gap", forgeTrees(recursiveMode, tellEvents(nodeCreated, 0))},
	"tree: a repeated event":                  {"tree-watches", "repeat", forgeTrees(persistentMode, tellEvents(childrenChanged, 2))},
	"tree: a one-time watch that is silent":   {"tree-watches", "before its one-time watch", forgeTrees(oneTimeMode, tellEvents(dataChanged, 0))},
	"tree: a one-time watch that fires twice": {"tree-watches", "no watch", forgeTrees(oneTimeMode, tellEvents(nodeCreated, 2))},
	"tree: a stale read":                      {"tree-watches", "stale", forgeTrees(oneTimeMode, readAgain)},
}

func TestTheGoodRecordPasses(t *testing.T) {
	if _, findings := check(goodRecord(t)); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}

func TestAQuotaMayRefuseAnEarlyTwin(t *testing.T) {
	r := goodRecord(t)
	overQuota(-1)(r)
	if _, findings := check(r); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}

func TestEachForgeryIsCaught(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(forgeries)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, it := goodRecord(t), forgeries[name]
			it.forge(r)
			_, findings := check(r)
			if !slices.ContainsFunc(findings, func(found Finding) bool { return found.Check == it.check && strings.Contains(found.What, it.words) }) {
				t.Errorf("%q did not say %q. There are %d findings: %.300v", it.check, it.words, len(findings), findings[:min(1, len(findings))])
			}
		})
	}
}
