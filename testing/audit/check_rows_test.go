package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The search takes a short cut, so it is held to one that tries every order.
func TestTheSearchAgreesWithTryingEveryOrder(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 100_000 {
		ops := randomOps(random)
		fits := someOrderFits(partition{}, ops)
		if misfit := firstMisfit(slices.Clone(ops)); fits != (misfit == nil) {
			t.Fatalf("some order fits: %v, but the misfit is %v, in %v", fits, misfit, ops)
		}
		verdicts[fits]++
	}
	if min(verdicts[true], verdicts[false]) < 10_000 {
		t.Fatalf("too few of one verdict: %v", verdicts)
	}
}

func someOrderFits(state partition, ops History) bool {
	for i, op := range ops {
		mustWait := slices.ContainsFunc(ops, func(other *Op) bool { return other.Return < op.Call })
		fits, next := state.step(op)
		if !mustWait && fits && someOrderFits(next, slices.Delete(slices.Clone(ops), i, i+1)) {
			return true
		}
	}
	return len(ops) == 0
}

// randomOps runs ops one by one, and then blurs their times, at times past what is true.
func randomOps(random *rand.Rand) (ops History) {
	var state partition
	for i := range 8 {
		at, sort := i+random.IntN(7)-3, random.IntN(2)
		op := &Op{Kind: ReadRows, Call: time.Duration(at - random.IntN(4)), Return: time.Duration(at + random.IntN(4))}
		if random.IntN(2) == 0 {
			op.Rows = []Row{{sort, state.rows[sort].Value, state.rows[sort].Version}}
		} else {
			mutation := Mutation{Sort: sort, Change: []string{"put", "put", "delete"}[random.IntN(3)], Value: uint64(i + 1)}
			if random.IntN(2) == 0 {
				expected := state.rows[random.IntN(2)].Version
				mutation.IfVersion = &expected
			}
			op.Kind, op.Mutations, op.Version, op.Applied = WriteRows, []Mutation{mutation}, uint64(i+1), true
			op.Applied, state = state.step(op)
		}
		ops = append(ops, op)
	}
	return ops
}
