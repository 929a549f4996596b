// Driver does what the suite of faults says. stratum/tests/processes/clients/driver.rs has the protocol.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"stratum.example/stratum"
)

var errorNames = map[string]error{
	"OutcomeUnknown": stratum.ErrOutcomeUnknown, "Refused": stratum.ErrRefused, "Overloaded": stratum.ErrOverloaded,
	"Invalid": stratum.ErrInvalid, "NoSuchTable": stratum.ErrNoSuchTable, "Denied": stratum.ErrDenied, "Fenced": stratum.ErrFenced,
	"Duplicate": stratum.ErrDuplicate, "Failed": errFailed,
}

type order struct {
	tag, verb, partition, sort string
	timeoutMs, token           uint64
}

func main() {
	client, err := stratum.New(stratum.Config{Nodes: strings.Split(os.Args[1], ","), Timeout: 2 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var o order
		if _, err := fmt.Sscan(lines.Text(), &o.tag, &o.verb, &o.partition, &o.sort, &o.timeoutMs, &o.token); err != nil {
			log.Fatal(err)
		}
		go func() {
			answer, err := o.serve(client)
			// An error that matched two names would be neither to the suite.
			var names string
			for name, it := range errorNames {
				if errors.Is(err, it) {
					names += name
				}
			}
			if unmet, isUnmet := errors.AsType[*stratum.ConditionError](err); isUnmet {
				fmt.Println(o.tag, "ConditionFailed", unmet.Mutation)
			} else if err != nil {
				fmt.Printf("%s %s %q\n", o.tag, names, err)
			} else {
				fmt.Println(o.tag, "ok", answer)
			}
		}()
	}
}

func (o order) serve(client *stratum.Client) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(o.timeoutMs)*time.Millisecond)
	defer cancel()
	table := client.Table("t")
	if o.token > 0 {
		table = table.Fenced("lock", o.token)
	}
	var words []string
	switch o.verb {
	case "add":
		return table.Add(ctx, o.partition, o.sort, "n", 1)
	case "get":
		row, err := table.Get(ctx, o.partition, o.sort)
		if errors.Is(err, stratum.ErrNoSuchRow) {
			return 0, nil
		}
		return row.Columns["n"], err
	case "scan":
		for row, err := range table.Scan(ctx, stratum.Scan{Partition: o.partition, PageRows: 2}) {
			if err != nil {
				return nil, err
			}
			words = append(words, row.Sort)
		}
	case "watch":
		for batch, err := range table.Watch(context.Background(), stratum.Watch{}) {
			if err != nil {
				return nil, err
			}
			words = nil
			for _, change := range batch.Changes {
				words = append(words, fmt.Sprint(change.Row.Partition, "=", change.Row.Columns["n"]))
			}
			fmt.Println(o.tag, "ok", strings.Join(words, ","))
		}
	case "create":
		_, err := client.CreateTable(ctx, o.partition, 0)
		return "", err
	case "transact":
		return o.transact(ctx, client)
	case "transaction":
		return o.transaction(ctx, client)
	case "close":
		return "", client.Close()
	}
	return strings.Join(words, ","), nil
}
