package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// All times are microseconds since 1970, unless a name says otherwise.
const (
	second = int64(1e6)
	never  = int64(1) << 62
)

// Outcome is what the client was told.
type Outcome string

const (
	OK        Outcome = "ok"
	Unmet     Outcome = "unmet"     // A condition did not hold.
	Duplicate Outcome = "duplicate" // A unique index had the value.
	Refused   Outcome = "refused"   // Every try is said to have changed nothing.
	Unknown   Outcome = "unknown"
)

// RowChange has the numbers of table.proto. The first two are etcd's too.
type RowChange int

const (
	Written RowChange = iota
	Deleted
	Expired
	Existing
)

// Row is a table's row, an etcd key or a ZooKeeper node. Each write stores its own ID, so a row names who wrote it.
type Row struct {
	Partition, Key string
	Version        uint64 // In etcd, the revision of its last change.
	Writer         int64

	Updater, Indexed, Sum int64 // The columns of a table. Sum has the IDs of all adds.
	ExpiresMs             int64

	Created, Puts, Lease int64 // etcd
	Zxid, Children       int64 // ZooKeeper

	Change RowChange // Only in a watch.
	TimeMs int64
}

// Mutation is a put, an update, an add, a delete or a check.
type Mutation struct {
	Key, Kind      string
	Indexed, TTLMs int64
	IfVersion      int64 // or `none`
}

const none = -1

// Op is a call with all of its tries, or the life of a lease or a session.
type Op struct {
	ID, Start, End int64
	DB, Kind       string
	Outcome        Outcome
	Via, Err       string
	Partition      string // In ZooKeeper, the path.
	Mutations      []Mutation
	Token          uint64
	From, To       int64 // The range of keys, or of an index's values.
	Version        uint64
	Rows           []Row
	RetryOf        int64 // The answered write that this sends again.
	SentAt         int64 // When the last try of a table's write was sent.
	IsOverQuota    bool  // Some try was refused for that.

	PartOf int64 // The write to another partition that is in one transaction with this.

	Request []byte  // etcd's RequestOp.
	Counts  []int64 // All that its answer has beside the rows.

	Session    int64 // Or the lease.
	AliveUntil int64
	IfVersion  int64 // Of a ZooKeeper write, or `none`.
	WatchedAt  int64 // The version from which the session had a watch that had not fired, or `none`.
	SettledAt  int64 // When a later request of an unanswered write's session was answered.
	ClosedAt   int64 // When the session was known to be closed, or the lease revoked.
	Children   int64

	Parts  []Part
	Failed int // The part whose condition did not hold.
	Found  []Found
	// All that a transaction's answer has.
	Versions []uint64
}

// Batch is one response to a watch.
type Batch struct {
	Asked, At int64
	Rows      []Row
	Previous  []Row // In etcd, what each row replaced, if that was asked for.
	IsSynced  bool  // In etcd, a notice of progress.
	Revision  int64
}

// Watch is all that one watcher heard, through any number of nodes.
type Watch struct {
	DB, Partition, Via string
	WithRows           bool   // In etcd, with previous values.
	Key, End           []byte // etcd's range.
	Omits              []RowChange
	Start, From        int64
	Batches            []Batch
}

// Finding is a broken promise.
type Finding struct{ Check, What, Evidence string }

// Record is all that the clients sent and were told.
type Record struct {
	Ops     []*Op
	Watches []*Watch
	Trees   []*Tree
	// The histories come from watches, which are themselves checked against the writes.
	TableHistory, KVHistory []Row
	AccountHistory          []Posting
	// Answers that the clients judged at once: how many for each check, and the wrong ones.
	Compared map[string]int
	Findings []Finding
	// Sessions from before an upgrade was final have the bugs of the last release.
	UpgradedAt     int64
	HasWrongClocks bool
}

var (
	record     = Record{Compared: map[string]int{}}
	recordLock sync.Mutex
	answered   = map[string]int{} // by database and kind
	ids        atomic.Int64
	began      = time.Now()
)

func now() int64 { return began.UnixMicro() + time.Since(began).Microseconds() }

func begin(db, kind string) *Op {
	return &Op{ID: ids.Add(1), Start: now(), DB: db, Kind: kind, Outcome: Unknown}
}

func done(o *Op) {
	if o.End == 0 {
		o.End = now()
	}
	recordLock.Lock()
	defer recordLock.Unlock()
	if record.Ops = append(record.Ops, o); o.Outcome == OK {
		answered[o.DB+" "+o.Kind]++
	}
}

func doneReading(o *Op, err error) error {
	if o.Outcome = OK; err != nil {
		o.Outcome, o.Err, o.Rows, o.Found = Refused, err.Error(), nil, nil
	}
	done(o)
	return err
}

func withRecord(change func()) {
	recordLock.Lock()
	defer recordLock.Unlock()
	change()
}

func keep(w *Watch) { withRecord(func() { record.Watches = append(record.Watches, w) }) }

// expect judges an answer at once.
func expect(check string, isRight bool, what string, evidence ...any) bool {
	recordLock.Lock()
	defer recordLock.Unlock()
	if record.Compared[check]++; !isRight {
		record.Findings = append(record.Findings, newFinding(check, what, append(evidence, now())))
	}
	return isRight
}

func newFinding(check, what string, evidence []any) Finding {
	found := Finding{Check: check, What: what}
	for _, it := range evidence {
		if o, ok := it.(*Op); ok && o != nil {
			it = o.describe()
		}
		found.Evidence += fmt.Sprintf("%+v | ", it)
	}
	return found
}

// describe leaves out the fields that are not set.
func (o *Op) describe() (text string) {
	for field, value := range reflect.ValueOf(*o).Fields() {
		if field.Name == "Request" && o.Request != nil {
			text += fmt.Sprintf("Request:%v ", strings.Join(strings.Fields(o.kvRequest().String()), " "))
		} else if !value.IsZero() {
			text += fmt.Sprintf("%s:%+v ", field.Name, value)
		}
	}
	return text
}

func (o *Op) isAnswered() bool { return o.Outcome != Unknown && o.Outcome != Refused }
func (o *Op) isRestored() bool { return o.Via == "restore" }

func load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := &Record{Compared: map[string]int{}}
	return r, gob.NewDecoder(unzipped).Decode(r)
}

func (r *Record) save(path string) error {
	recordLock.Lock()
	defer recordLock.Unlock()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}
