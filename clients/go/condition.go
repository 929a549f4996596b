package stratum

import (
	"fmt"

	pb "stratum.example/stratum/tablepb"
)

// A Condition is what must hold of one column, for [Mutation.If]. Integers and reals compare with
// each other. No comparison holds, not even [NotEqual], if the row or the column is missing, or the
// column is of another kind.
type Condition struct {
	column string
	test   pb.Condition_Test
	value  any
}

// Equal holds if the column has this value.
func Equal(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_EQUAL, copyOf(value)}
}

// NotEqual holds if the column has another value of this kind.
func NotEqual(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_NOT_EQUAL, copyOf(value)}
}

// Less holds if the column is less than the value.
func Less(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_LESS, copyOf(value)}
}

// AtMost holds if the column is less than the value, or equal to it.
func AtMost(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_AT_MOST, copyOf(value)}
}

// Greater holds if the column is greater than the value.
func Greater(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_GREATER, copyOf(value)}
}

// AtLeast holds if the column is greater than the value, or equal to it.
func AtLeast(column string, value any) Condition {
	return Condition{column, pb.Condition_TEST_AT_LEAST, copyOf(value)}
}

// Absent holds if the row lacks the column, or there is no row.
func Absent(column string) Condition {
	return Condition{column, pb.Condition_TEST_ABSENT, nil}
}

// Present holds if the row has the column.
func Present(column string) Condition {
	return Condition{column, pb.Condition_TEST_PRESENT, nil}
}

// A ConditionError says why a write with conditions changed nothing. It matches [ErrConditionFailed].
type ConditionError struct {
	// Mutation is the first whose conditions or version did not hold, from zero.
	Mutation int
	// Row is that mutation's row as the write found it, or nil if there was none.
	Row *Row
}

func (e *ConditionError) Error() string {
	return fmt.Sprintf("%v, in mutation %d", ErrConditionFailed, e.Mutation)
}

func (e *ConditionError) Unwrap() error {
	return ErrConditionFailed
}

func conditionErrorOf(unmet *pb.Unmet) *ConditionError {
	failure := &ConditionError{Mutation: int(unmet.Mutation)}
	if unmet.Row != nil {
		failure.Row = new(rowOf(unmet.Row))
	}
	return failure
}
