package stratum

import (
	"fmt"
	"slices"
	"time"

	pb "stratum.example/stratum/tablepb"
)

// A Mutation is what [Table.Write] does to the row with one sort key. It copies the values that it is given.
type Mutation struct {
	change     change
	sort       string
	columns    Columns
	add        *pb.Mutation_Add
	ttlMs      *uint64
	ifVersion  *uint64
	conditions []Condition
}

type change int

const (
	checkOnly change = iota
	putRow
	updateRow
	addToColumn
	deleteRow
)

// Put replaces the whole row. A column that is nil is left out.
func Put(sort string, columns Columns) Mutation {
	return Mutation{change: putRow, sort: sort, columns: columns.copied()}
}

// Update sets some columns, and removes those that are nil. It leaves the others and the row's
// expiry as they are, and makes the row if there is none.
func Update(sort string, columns Columns) Mutation {
	return Mutation{change: updateRow, sort: sort, columns: columns.copied()}
}

// Add adds to an integer column. A missing row or column counts as zero.
func Add(sort, column string, amount int64) Mutation {
	return Mutation{change: addToColumn, sort: sort, add: &pb.Mutation_Add{Column: column, Amount: amount}}
}

// Delete removes the row, if there is one.
func Delete(sort string) Mutation {
	return Mutation{change: deleteRow, sort: sort}
}

// Check changes nothing, and only makes the write depend on this row's version.
func Check(sort string, version uint64) Mutation {
	return Mutation{change: checkOnly, sort: sort, ifVersion: &version}
}

// Require changes nothing, and only makes the write depend on columns of this row.
func Require(sort string, conditions ...Condition) Mutation {
	return Mutation{change: checkOnly, sort: sort}.If(conditions...)
}

// If fails the whole write with a [ConditionError] unless all of these held before its first change.
func (m Mutation) If(conditions ...Condition) Mutation {
	m.conditions = slices.Concat(m.conditions, conditions)
	return m
}

// IfVersion fails the whole write unless the row is at this version. Zero stands for no row.
func (m Mutation) IfVersion(version uint64) Mutation {
	m.ifVersion = &version
	return m
}

// TTL has the row of a [Put] or an [Update] deleted this long after the write. Zero means never.
func (m Mutation) TTL(ttl time.Duration) Mutation {
	m.ttlMs = new(milliseconds(ttl))
	return m
}

func (m Mutation) message(partition []byte) (*pb.Mutation, error) {
	if m.ttlMs != nil && m.change != putRow && m.change != updateRow {
		return nil, fmt.Errorf("%w: only a put or an update can give a row a time to live", ErrInvalid)
	}
	update := &pb.Mutation_Update{Columns: make(map[string]*pb.Value, len(m.columns)), TtlMs: m.ttlMs}
	for name, column := range m.columns {
		if value, err := valueOf(name, column); err != nil {
			return nil, err
		} else if value == nil {
			update.Remove = append(update.Remove, name)
		} else {
			update.Columns[name] = value
		}
	}
	message := &pb.Mutation{Key: &pb.Key{Partition: partition, Sort: []byte(m.sort)}, IfVersion: m.ifVersion}
	for _, condition := range m.conditions {
		value, err := valueOf(condition.column, condition.value)
		if err != nil {
			return nil, err
		}
		message.Conditions = append(message.Conditions, &pb.Condition{Column: condition.column, Test: condition.test, Value: value})
	}
	switch m.change {
	case putRow:
		message.Change = &pb.Mutation_Put_{Put: &pb.Mutation_Put{Columns: update.Columns, TtlMs: update.GetTtlMs()}}
	case updateRow:
		message.Change = &pb.Mutation_Update_{Update: update}
	case addToColumn:
		message.Change = &pb.Mutation_Add_{Add: m.add}
	case deleteRow:
		message.Change = &pb.Mutation_Delete_{Delete: &pb.Mutation_Delete{}}
	}
	return message, nil
}
