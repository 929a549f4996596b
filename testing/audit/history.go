package main

import (
	"bufio"
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"
)

// Kind says what a client asked for, or what the auditor did to the cluster.
type Kind string

const (
	// Counters: an integer column of a row, or the version of a ZooKeeper node.
	Increment Kind = "increment" // Counts: the value that it made
	Observe   Kind = "observe"   // Counts: the values that it saw, all from one instant
	Notified  Kind = "notified"  // Counts: the value that the watch was set on

	Listen Kind = "listen" // a persistent watch was added, in the mode Size
	Heard  Kind = "heard"  // an event of one, of the type Size

	WriteRows Kind = "write-rows"
	ReadRows  Kind = "read-rows"

	Enqueue   Kind = "enqueue" // a sequential create, named after its Sent
	ListQueue Kind = "list-queue"

	Own        Kind = "own" // an ephemeral create
	Close      Kind = "close"
	Abandon    Kind = "abandon" // the client fell silent
	Expired    Kind = "expired" // the client was told so
	ListOwners Kind = "list-owners"

	// Ledgers: a table with a feed and indexes, and a range of etcd keys. Each value is written once.
	Post    Kind = "post"    // Changes: what it wrote
	Query   Kind = "query"   // Changes: all that it found under Key
	Watched Kind = "watched" // Changes: one response of the watch that is numbered Session

	Lease      Kind = "lease" // a key was put under a new etcd lease; Call is when that was asked for
	Renew      Kind = "renew" // Applied: the lease was alive
	Revoke     Kind = "revoke"
	ListLeased Kind = "list-leased"
	Hold       Kind = "hold" // from Call to Return a client had the lock, and its lease

	// Thousands of etcd keys at once. Version is the answer's revision, and Session a lease.
	Fill   Kind = "fill"   // Size keys were given the value in Changes; its lease lasts at least until Timeout
	Sweep  Kind = "sweep"  // a range deletion, of Size keys
	Evict  Kind = "evict"  // a lease was revoked
	Census Kind = "census" // a range, of Size keys
	Told   Kind = "told"   // as Watched

	Gather    Kind = "gather"    // a multi made thousands of ephemeral nodes
	Inherit   Kind = "inherit"   // another session made one of them its own
	Headcount Kind = "headcount" // Counts: how many each session has; Names: those that may be inherited

	Deposit   Kind = "deposit"   // a write without an ID, sent once, to a row of its own
	Statement Kind = "statement" // Counts: how often each took effect

	// Tables that come and go. Key is the name, and Session the life.
	Create    Kind = "create"
	Life      Kind = "life"      // from Call to Return it had its rows, and nobody had asked to drop it
	Configure Kind = "configure" // an index or a feed was asked for, once
	Describe  Kind = "describe"  // Applied: that is listed
	Use       Kind = "use"       // Applied: it gave Size rows. Otherwise there was none
	Drop      Kind = "drop"
	Exhume    Kind = "exhume" // a read of a row; Applied: it was found. With a Note: there was no such table

	Trespass Kind = "trespass" // a call without the right to it; Done: it was served. Applied: it had the right

	Fault    Kind = "fault"
	Outage   Kind = "outage"   // from Call to Return the log had no majority
	Bearable Kind = "bearable" // from Call to Return there were faults that a shard should ride out, as should the nodes in Names
	Shortage Kind = "shortage" // from Call to Return a shard had no majority with room, or had just had none
	Healthy  Kind = "healthy"  // /healthz answered 200
	Verify   Kind = "verify"
	Anomaly  Kind = "anomaly" // a crash, a reply that breaks the protocol, or no recovery
)

type Outcome string

const (
	Done    Outcome = "done"
	Refused Outcome = "refused" // the server said that nothing changed
	Unknown Outcome = "unknown"
)

// Op is one attempt. Call is taken before it is sent and Return after it is answered.
type Op struct {
	Kind         Kind
	Outcome      Outcome
	Call, Return time.Duration
	Node         string  `json:",omitzero"`
	Key          string  `json:",omitzero"`
	WriteID      string  `json:",omitzero"` // shared by all attempts of one write
	Counts       []Count `json:",omitzero"`
	Final        bool    `json:",omitzero"` // sent after every write had ended
	Note         string  `json:",omitzero"`
	Costly       bool    `json:",omitzero"` // it was made to be much work
	Size         int     `json:",omitzero"`
	Digest       uint64  `json:",omitzero"`

	Mutations []Mutation `json:",omitzero"`
	Applied   bool       `json:",omitzero"`
	Version   uint64     `json:",omitzero"`
	Rows      []Row      `json:",omitzero"`

	Changes []Change      `json:",omitzero"`
	Token   uint64        `json:",omitzero"` // for fencing
	Colours []int64       `json:",omitzero"` // a query by index finds only these
	Moment  time.Duration `json:",omitzero"` // it was read from a restore to this moment

	// A ZooKeeper session's ops are recorded in the order in which its replies and events came.
	Session    int64         `json:",omitzero"`
	Connection int           `json:",omitzero"`
	Sent       int           `json:",omitzero"` // its place among the session's requests
	Watch      bool          `json:",omitzero"`
	Timeout    time.Duration `json:",omitzero"`
	Names      []string      `json:",omitzero"`
}

type Count struct {
	Key string
	N   int64
}

// Row has version 0 if it does not exist. Value is a hash of its contents.
type Row struct {
	Sort           int
	Value, Version uint64
}

// Change is a state of one key of a ledger. Its value is 0 if the key is gone.
type Change struct {
	Key       string
	Version   uint64
	Value     int64
	Lease     int64   `json:",omitzero"`
	How       string  `json:",omitzero"` // "existing" or "expired"
	IfVersion *uint64 `json:",omitzero"`
}

type Mutation struct {
	Sort      int
	Change    string // "put", "delete" or "check"
	Value     uint64
	IfVersion *uint64
}

func (op *Op) String() string {
	brief := *op
	brief.Names = brief.Names[:min(len(brief.Names), 8)]
	brief.Counts = brief.Counts[:min(len(brief.Counts), 8)]
	brief.Changes = brief.Changes[:min(len(brief.Changes), 8)]
	text, _ := json.Marshal(brief)
	return string(text)
}

type History []*Op

func (history History) where(keep func(*Op) bool) History {
	return slices.DeleteFunc(slices.Clone(history), func(op *Op) bool { return !keep(op) })
}

func (history History) done(kinds ...Kind) History {
	return history.where(func(op *Op) bool { return op.Outcome == Done && slices.Contains(kinds, op.Kind) })
}

// writes merges the attempts that share a WriteID into one op, from the first call to the first answer.
func (history History) writes(kind Kind) (merged History) {
	byID := map[string]*Op{}
	for _, op := range history.where(func(op *Op) bool { return op.Kind == kind }) {
		first := byID[op.WriteID]
		if op.WriteID == "" || first == nil {
			own := *op
			byID[op.WriteID], merged = &own, append(merged, &own)
			continue
		}
		call := min(first.Call, op.Call)
		if first.Outcome != Done && op.Outcome != Refused {
			*first = *op
		}
		first.Call = call
	}
	return merged
}

func (history History) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	out := bufio.NewWriter(file)
	encoder := json.NewEncoder(out)
	for _, op := range history {
		if err := encoder.Encode(op); err != nil {
			return err
		}
	}
	return out.Flush()
}

func loadHistory(path string) (history History, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More() && err == nil; {
		history = append(history, &Op{})
		err = decoder.Decode(history[len(history)-1])
	}
	return history, err
}

type Recorder struct {
	start   time.Time
	mutex   sync.Mutex
	history History
}

func (r *Recorder) now() time.Duration { return time.Since(r.start) }

func (r *Recorder) finish(op *Op, outcome Outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	op.Outcome, op.Return = outcome, r.now()
	r.history = append(r.history, op)
}

func (r *Recorder) note(kind Kind, note string) {
	r.finish(&Op{Kind: kind, Call: r.now(), Note: note}, Done)
}

func (r *Recorder) snapshot() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.history)
}
