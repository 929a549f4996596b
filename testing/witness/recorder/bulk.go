package main

// Much data, so that it leaves the caches, and work that takes many steps. Each key has one writer, which knows the right answers.

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"stratum.example/stratum"
	pb "stratum.example/stratum/tablepb"
)

func startBulk() {
	t := makeTable("bulk")
	insist("index it", func() error { return t.CreateIndex(within(9000), "a") })
	for worker := range int64(4) {
		b := &bulkTable{table: t, worker: worker + 1, model: map[string]bulkRow{}, versions: map[string]uint64{}}
		loop(1, 15, func() { oneOf(b.write, b.write, b.write, b.get, b.get, b.get, b.scan, b.scan, b.scan, b.query)() })
	}
	loop(1, 3000, func() {
		t.CreateIndex(within(20000), "b")
		nap(3000)
		t.DropIndex(within(20000), "b")
	})
	for worker := range 2 {
		client := etcdClient()
		loop(1, 100, func() { bulkKVRound(client) })
		b := &bulkDirectory{z: &zkSession{}, path: fmt.Sprint("/bulk", worker), model: map[string]string{}}
		zkCreate("", b.path)
		loop(1, 30, b.call)
	}
	startColdTree()
}

// A recursive watch needs the ACLs of a changed node's ancestors. These have more data than the nodes have memory, and nothing else reads them.
func startColdTree() {
	const root, directories, perCall = "/cold", 4000, 100
	leaf := func(n int64) string { return fmt.Sprint(root, "/", n%directories, "/leaf") }
	zkCreate("", root)
	for first := int64(0); first < directories; first += perCall {
		var parents, leaves []string
		for n := first; n < first+perCall; n++ {
			parents, leaves = append(parents, path.Dir(leaf(n))), append(leaves, leaf(n))
		}
		zkCreate(string(padding), parents...)
		zkCreate("", leaves...)
	}
	var next atomic.Int64
	z := &zkSession{}
	loop(1, 10, func() {
		if z.connectOrRenew() {
			z.pipeline(time.Second, zkCall{opSetData, jute{}.text(leaf(next.Add(1))).text("x").int(anyVersion), nil})
		}
	})
	loop(2, 100, func() {
		zkMirror(&zkSession{recursivePaths: []string{root}}, 3, func() []string { return []string{leaf(next.Load()), leaf(next.Load() + 1)} })
	})
}

func expectItems(what string, got, want []string) bool {
	i := 0
	for i < len(got) && i < len(want) && got[i] == want[i] {
		i++
	}
	evidence := fmt.Sprintf("%d items for %d; item %d is %.300q, and should be %.300q", len(got), len(want), i, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
	return expect("bulk", i == len(got) && i == len(want), what+" is wrong", evidence)
}

func keysBetween[V any](model map[string]V, from, to string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return key < from || key >= to })
}

const bulkSortKeys, bulkValues = 1500, 200

type bulkRow struct {
	version  uint64
	a, b     int64
	padBytes int
}

type bulkTable struct {
	table    *stratum.Table
	worker   int64
	model    map[string]bulkRow // by partition, a slash and the sort key
	versions map[string]uint64  // by partition
}

var padding = func() []byte {
	pad := make([]byte, 9000)
	rand.NewChaCha8([32]byte{}).Read(pad)
	return pad
}()

func bulkSortKey(n int) string            { return fmt.Sprintf("%04d", n) + strings.Repeat("x", n%7*n%5*20) }
func (b *bulkTable) anyPartition() string { return fmt.Sprint("w", b.worker, "-", rand.IntN(8)) }
func (b *bulkTable) anyValue() int64      { return b.worker*1000 + rand.Int64N(bulkValues) }

func shownRows(rows ...*pb.Row) (shown []string) {
	for _, r := range rows {
		if r != nil {
			row := bulkRow{r.Version, r.Columns["a"].GetInteger(), r.Columns["b"].GetInteger(), len(r.Columns["pad"].GetBlob())}
			shown = append(shown, fmt.Sprint(string(r.Key.Partition), "/", string(r.Key.Sort), row))
		}
	}
	return shown
}

func (b *bulkTable) modelled(keys ...string) (shown []string) {
	for _, key := range keys {
		if row, ok := b.model[key]; ok {
			shown = append(shown, fmt.Sprint(key, row))
		}
	}
	return shown
}

func (b *bulkTable) write() {
	partition, first, stride, kind := b.anyPartition(), rand.IntN(bulkSortKeys), 1+rand.IntN(3), oneOf("delete", "delete", "update", "put", "put", "put")
	var mutations []stratum.Mutation
	changes := map[string]bulkRow{}
	for i := range oneOf(1, 1, 5, 60) {
		sort, row := bulkSortKey(first+i*stride), bulkRow{0, b.anyValue(), b.anyValue(), oneOf(10, 600, 600, 2000, 6000, len(padding))}
		switch old := b.model[partition+"/"+sort]; kind {
		case "delete":
			mutations = append(mutations, stratum.Delete(sort))
		case "update":
			row.b, row.padBytes = old.b, old.padBytes
			mutations = append(mutations, stratum.Update(sort, stratum.Columns{"a": row.a}))
		default:
			mutations = append(mutations, stratum.Put(sort, stratum.Columns{"a": row.a, "b": row.b, "pad": padding[:row.padBytes]}))
		}
		changes[partition+"/"+sort] = row
	}
	written, err := b.table.Write(within(int(hangTime.Milliseconds())), partition, mutations...)
	if expect("service", !errors.Is(err, stratum.ErrOutcomeUnknown), "a write gets no answer", err); err != nil {
		return
	}
	expect("bulk", written.Version > b.versions[partition], "a partition's versions do not grow", partition, written.Version)
	b.versions[partition] = written.Version
	for key, row := range changes {
		row.version = written.Version
		if b.model[key] = row; kind == "delete" {
			delete(b.model, key)
		}
	}
}

func (b *bulkTable) get() {
	partition, request := b.anyPartition(), &pb.BatchGetRequest{Table: "bulk"}
	for range 10 {
		request.Keys = append(request.Keys, keyOf(partition, bulkSortKey(rand.IntN(bulkSortKeys))))
	}
	answer, _ := anyTables(nil).BatchGet(within(2000), request)
	for i, it := range answer.GetResults() {
		expectItems("a table's get", shownRows(it.Row), b.modelled(partition+"/"+string(request.Keys[i].Sort)))
	}
}

func (b *bulkTable) scan() {
	partition, first := b.anyPartition(), rand.IntN(bulkSortKeys)
	from, to := bulkSortKey(first), bulkSortKey(first+1+rand.IntN(150))
	request := &pb.ScanRequest{Table: "bulk", Partition: []byte(partition), From: []byte(from), To: []byte(to), Backward: oneIn(2), Limit: rand.Uint32N(60)}
	var got []string
	for {
		page, err := anyTables(nil).Scan(within(2000), request)
		if err != nil {
			return
		}
		if got = append(got, shownRows(page.Rows...)...); page.Next == nil {
			break
		} else if request.Backward {
			request.To = page.Next
		} else {
			request.From = page.Next
		}
	}
	if request.Backward {
		slices.Reverse(got)
	}
	expectItems("a table's scan", got, b.modelled(keysBetween(b.model, partition+"/"+from, partition+"/"+to)...))
}

func (b *bulkTable) query() {
	column, from := oneOf("a", "b"), b.anyValue()
	rows, err := allPages(func(page []byte, limit uint32) (*pb.RowsPage, error) {
		return anyTables(nil).QueryIndex(within(2000), &pb.QueryIndexRequest{Table: "bulk", Column: column, From: integer(from), To: integer(from + 5), Page: page, Limit: 3 * limit})
	})
	var want []string
	for key, row := range b.model {
		if value := map[string]int64{"a": row.a, "b": row.b}[column]; value >= from && value < from+5 {
			want = append(want, b.modelled(key)...)
		}
	}
	if err == nil {
		expectItems("a table's query", slices.Sorted(slices.Values(shownRows(rows...))), slices.Sorted(slices.Values(want)))
	}
}

const bulkChildren = 3000

// bulkDirectory has thousands of children that come and go.
type bulkDirectory struct {
	z       *zkSession
	path    string
	model   map[string]string
	inDoubt map[string]string // The changes of a multi with no answer. An empty value deletes.
}

func childName(n int) string { return fmt.Sprint("n", n, strings.Repeat("y", n%9*9)) }

func (b *bulkDirectory) call() {
	if !b.z.connectOrRenew() {
		return
	}
	for name, data := range b.inDoubt {
		b.z.pipeline(3*time.Second, b.get(name, func(found string) { b.settle(found == data) }))
		return
	}
	oneOf(b.write, b.write, b.write, b.write, b.list, b.read, b.read, b.read, b.read, b.read)()
}

func (b *bulkDirectory) settle(tookEffect bool) {
	if tookEffect {
		maps.Copy(b.model, b.inDoubt)
		maps.DeleteFunc(b.model, func(_, data string) bool { return data == "" })
	}
	b.inDoubt = nil
}

func (b *bulkDirectory) get(name string, take func(data string)) zkCall {
	return zkCall{opGetData, jute{}.text(b.path + "/" + name).flag(false), func(code int, reply jute) {
		if code == 0 {
			take(reply.takeText())
		} else if code == errNoNode {
			take("")
		}
	}}
}

func (b *bulkDirectory) write() {
	var steps jute
	first, deletes := rand.IntN(bulkChildren), oneIn(2)
	b.inDoubt = map[string]string{}
	for i := range oneOf(1, 5, 100) {
		name, data := childName(first+i), fmt.Sprint(ids.Add(1), strings.Repeat("d", oneOf(0, 60, 600, 5000)))
		if path := b.path + "/" + name; b.model[name] == "" {
			steps = steps.step(opCreate).create(path, data, persistent)
		} else if deletes {
			steps, data = steps.step(opDelete).text(path).int(anyVersion), ""
		} else {
			steps = steps.step(opSetData).text(path).text(data).int(anyVersion)
		}
		b.inDoubt[name] = data
	}
	b.z.pipeline(3*time.Second, zkCall{opMulti, steps.endMulti(), func(code int, reply jute) {
		code = multiError(code, reply)
		expect("bulk", code == 0 || code == errOverQuota, "a valid multi failed", code)
		b.settle(code == 0)
	}})
}

func (b *bulkDirectory) list() {
	b.z.pipeline(3*time.Second, zkCall{opGetChildren, jute{}.text(b.path).flag(false), func(code int, reply jute) {
		if code != errOverQuota && expect("bulk", code == 0, "a listing failed", code) {
			expectItems("a listing", slices.Sorted(slices.Values(reply.takeTexts())), slices.Sorted(maps.Keys(b.model)))
		}
	}})
}

func (b *bulkDirectory) read() {
	var gets []zkCall
	for range 10 {
		name := childName(rand.IntN(bulkChildren))
		gets = append(gets, b.get(name, func(data string) { expectItems("a node's data", []string{data}, []string{b.model[name]}) }))
	}
	b.z.pipeline(3*time.Second, gets...)
}
