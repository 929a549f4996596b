package stratum

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

// A Transaction has mutations and gets in up to 100 partitions of any of one client's tables, for
// [Client.Transact]. The zero value is empty.
type Transaction struct {
	// steps are in the order in which they were added.
	steps []step
	id    *pb.WriteId
}

// A step is a mutation, or a get of that mutation's sort key.
type step struct {
	table     *Table
	partition string
	mutation  Mutation
	isGet     bool
}

// Committed is the result of a transaction.
type Committed struct {
	// Found has what each get found, in order, before any change. It is nil for no row.
	Found []*Row
	// Added has the row that each [Add] produced, in order. Its version is zero, since most are given later.
	Added []Row
}

// Write adds mutations. All conditions are checked before any change, and a [ConditionError] counts the
// mutations from the first that was added. If the table is [Table.Fenced], so is the transaction.
func (t *Transaction) Write(table *Table, partition string, mutations ...Mutation) *Transaction {
	for _, mutation := range mutations {
		t.steps = append(t.steps, step{table, partition, mutation, false})
	}
	return t
}

// Get adds a read.
func (t *Transaction) Get(table *Table, partition, sort string) *Transaction {
	t.steps = append(t.steps, step{table, partition, Mutation{sort: sort}, true})
	return t
}

// Once gives it an ID of the caller's own: a session from [Client.NewSession], and a number from 1. Any
// process may then send the same transaction again, as after a crash. It takes effect once, and gets
// the first answer. An error other than a [ConditionError] says nothing of the earlier calls.
//
// Its partitions keep the order of the first try, so name the busiest first.
func (t *Transaction) Once(session []byte, request uint64) *Transaction {
	t.id = &pb.WriteId{Session: slices.Clone(session), Request: request}
	return t
}

// NewSession opens a session for the caller to keep, and to use with [Transaction.Once]. A shard keeps its
// answers for six hours after its last use, 4 MiB of them at most. Open it after creating the tables.
func (c *Client) NewSession(ctx context.Context) ([]byte, error) {
	opened, err := ask(c.retry(ctx, reads, callPatience), pb.TableStoreClient.OpenSession, &pb.OpenSessionRequest{})
	return opened.GetSession(), err
}

// A part has all that is for one partition, and the numbers of those mutations and gets in the whole.
type part struct {
	table           *Table
	partition       string
	message         *pb.Part
	mutations, gets []int
}

// parts are in the order in which they were first named. But a fence is checked with the first part, so
// that changes places with the one that was first given a fence.
func (t *Transaction) parts(client *Client) ([]*part, error) {
	var parts []*part
	var mutations, gets int
	for _, step := range t.steps {
		table, partition := step.table, step.partition
		if err := client.checkOwns(table); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(parts, func(it *part) bool { return it.table.name == table.name && it.partition == partition })
		if index < 0 {
			index, parts = len(parts), append(parts, &part{table: table, partition: partition, message: &pb.Part{Table: table.name}})
		}
		it, first := parts[index], parts[0].table
		if table.fence != nil && first.fence == nil {
			it.table, parts[0], parts[index] = table, it, parts[0]
		} else if table.fence != nil && (table.name != first.name || !proto.Equal(table.fence, first.fence)) {
			return nil, fmt.Errorf("%w: a transaction can have one fence, in one table", ErrInvalid)
		}
		message, err := step.mutation.message([]byte(partition))
		if err != nil {
			return nil, err
		} else if step.isGet {
			it.message.Gets, it.gets = append(it.message.Gets, message.Key), append(it.gets, gets)
			gets++
		} else {
			it.message.Mutations, it.mutations = append(it.message.Mutations, message), append(it.mutations, mutations)
			mutations++
		}
	}
	return parts, nil
}

// Transact does all of it at one instant, or changes nothing. It takes effect at most once, however often
// it is retried.
func (c *Client) Transact(ctx context.Context, t *Transaction) (Committed, error) {
	parts, err := t.parts(c)
	if err != nil || len(parts) == 0 {
		return Committed{}, err
	}
	response, err := t.send(ctx, parts, t.id == nil)
	if busiest := int(response.GetReorder()); busiest > 0 && busiest < len(parts) {
		parts[0], parts[busiest] = parts[busiest], parts[0]
		response, err = t.send(ctx, parts, false)
	}
	if err != nil {
		return Committed{}, err
	}
	return outcome(parts, response)
}

func (t *Transaction) send(ctx context.Context, parts []*part, mayReorder bool) (*pb.TransactResponse, error) {
	table, partition := parts[0].table, []byte(parts[0].partition)
	request := &pb.TransactRequest{Id: t.id, MayReorder: mayReorder, Fence: table.fence}
	for _, it := range parts {
		request.Parts = append(request.Parts, it.message)
	}
	call := &pb.Call{Request: &pb.Call_Transact{Transact: request}}
	hasChanges := slices.ContainsFunc(t.steps, func(it step) bool { return it.mutation.change != checkOnly })
	if t.id == nil && table.fence == nil && !hasChanges {
		reply, err := table.read(ctx, partition, call)
		return reply.GetTransact(), err
	}
	r := table.client.retry(ctx, changes, callPatience)
	defer r.end()
	if t.id != nil {
		// Another process may have sent it, so no other session can take its place.
		reply, err := table.call(&r, partition, call, &session{})
		if err == errSessionExpired {
			err = fmt.Errorf("%w: %v", ErrOutcomeUnknown, err)
		}
		return reply.GetTransact(), err
	}
	reply, err := table.callOnce(&r, partition, call, &request.Id)
	return reply.GetTransact(), err
}

func outcome(parts []*part, response *pb.TransactResponse) (Committed, error) {
	if failed := int(response.FailedPart); response.Unmet != nil && failed < len(parts) && int(response.Unmet.Mutation) < len(parts[failed].mutations) {
		failure := conditionErrorOf(response.Unmet)
		failure.Mutation = parts[failed].mutations[failure.Mutation]
		return Committed{}, failure
	}
	if !response.Applied || len(response.Results) != len(parts) {
		return Committed{}, fmt.Errorf("%w: %s", ErrOutcomeUnknown, wrongKind)
	}
	gets := 0
	for _, it := range parts {
		gets += len(it.gets)
	}
	committed, added := Committed{Found: make([]*Row, gets)}, map[int]Row{}
	for index, result := range response.Results {
		for at, number := range parts[index].gets {
			if at < len(result.Gets) && result.Gets[at].Row != nil {
				committed.Found[number] = new(rowOf(result.Gets[at].Row))
			}
		}
		rows := result.Rows
		for at, number := range parts[index].mutations {
			if parts[index].message.Mutations[at].GetAdd() != nil && len(rows) > 0 {
				rows[0].Version = 0
				added[number], rows = rowOf(rows[0]), rows[1:]
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(added)) {
		committed.Added = append(committed.Added, added[number])
	}
	return committed, nil
}
