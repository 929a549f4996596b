package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"stratum.example/stratum"
)

var errFailed = errors.New("as the script says")

// takeSteps makes the writes, and leaves the steps that it does not know to other.
func (o order) takeSteps(client *stratum.Client, write func(*stratum.Table, string, ...stratum.Mutation), other func(table *stratum.Table, name, partition string) error) error {
	table := client.Table("t")
	for step := range strings.SplitSeq(o.partition, ",") {
		switch name, argument, _ := strings.Cut(step, ":"); name {
		case "add":
			write(table, argument, stratum.Add(o.sort, "n", 1))
		case "absent":
			write(table, argument, stratum.Check(o.sort, 0))
		case "put":
			columns := stratum.Columns{"n": 1}
			put := stratum.Put(o.sort, columns)
			columns["n"] = 99
			write(table, argument, put)
		case "fence":
			table = client.Table("t")
			if token, _ := strconv.ParseUint(argument, 10, 64); token > 0 {
				table = table.Fenced("lock", token)
			}
		case "other":
			another, _ := stratum.New(stratum.Config{Nodes: []string{"127.0.0.1:1"}})
			table = another.Table("t")
		default:
			if err := other(table, name, argument); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o order) transact(ctx context.Context, client *stratum.Client) (string, error) {
	var whole stratum.Transaction
	write := func(table *stratum.Table, partition string, mutations ...stratum.Mutation) {
		whole.Write(table, partition, mutations...)
	}
	_ = o.takeSteps(client, write, func(table *stratum.Table, name, partition string) error {
		if name == "once" {
			whole.Once([]byte("own"), 7)
		} else {
			whole.Get(table, partition, o.sort)
		}
		return nil
	})
	committed, err := client.Transact(ctx, &whole)
	var sums []string
	for _, row := range committed.Found {
		sums = append(sums, fmt.Sprint(row.Columns["n"]))
	}
	for _, row := range committed.Added {
		sums = append(sums, fmt.Sprint(row.Columns["n"]))
	}
	return strings.Join(sums, ","), err
}

func (o order) transaction(ctx context.Context, client *stratum.Client) (_ string, err error) {
	defer func() {
		if recover() != nil {
			err = errFailed
		}
	}()
	var sums []string
	err = client.Transaction(ctx, func(draft *stratum.Draft) error {
		sums = nil
		return o.takeSteps(client, draft.Write, func(table *stratum.Table, name, partition string) error {
			if name == "fail" {
				return errFailed
			} else if name == "crash" {
				panic(errFailed)
			}
			row, err := draft.Get(table, partition, o.sort)
			if errors.Is(err, stratum.ErrNoSuchRow) {
				row, err = stratum.Row{Columns: stratum.Columns{"n": 0}}, nil
			}
			if err == nil {
				sums, row.Columns["n"] = append(sums, fmt.Sprint(row.Columns["n"])), 99
			}
			return err
		})
	})
	return strings.Join(sums, ","), err
}
