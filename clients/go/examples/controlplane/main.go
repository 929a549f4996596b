// Controlplane creates, moves and deletes services at random until it is killed, and prints what it does.
// Its tables always agree. It needs STRATUM_NODES, as "host:port,host:port".
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"

	"stratum.example/stratum"
)

const callers, tenants, hosts, addresses, room = 20, 20, 50, 16384, 256

func main() {
	ctx := context.Background()
	client, err := stratum.New(stratum.Config{Nodes: strings.Split(os.Getenv("STRATUM_NODES"), ",")})
	check(err)
	table := func(name string, rowsWithRoom int) *stratum.Table {
		table, err := client.CreateTable(ctx, name, 0)
		check(err)
		rooms := new(stratum.Transaction)
		for number := range rowsWithRoom {
			rooms.Write(table, fmt.Sprint(number), stratum.Put("", stratum.Columns{"left": room}).IfVersion(0))
		}
		_, err = client.Transact(ctx, rooms)
		check(err)
		return table
	}
	plane := Plane{client, table("services", 0), table("tenants", tenants), table("hosts", hosts), table("addresses", 0)}
	for range callers {
		go churn(ctx, plane)
	}
	select {}
}

func churn(ctx context.Context, plane Plane) {
	anyOf := func(count int) string { return fmt.Sprint(rand.N(count)) }
	for {
		name, number := fmt.Sprintf("svc-%x", rand.Uint64()), rand.N(addresses)
		address := fmt.Sprintf("10.0.%d.%d", number/256, number%256)
		if !check(plane.Create(ctx, name, anyOf(tenants), anyOf(hosts), address)) {
			fmt.Println("refused", name)
			continue
		}
		fmt.Println("created", name)
		for range 2 {
			if host := anyOf(hosts); check(plane.Move(ctx, name, host)) {
				fmt.Println("moved", name, host)
			}
		}
		if rand.N(10) > 0 {
			fmt.Println("deleting", name)
			check(plane.Delete(ctx, name))
			fmt.Println("deleted", name)
		}
	}
}

// check says whether the conditions held, and ends the program on any other error.
func check(err error) bool {
	if err != nil && !errors.Is(err, stratum.ErrConditionFailed) {
		log.Fatal(err)
	}
	return err == nil
}
