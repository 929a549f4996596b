package main

// Clients of accounts in two tables: transfers, conditions on values, and global indexes.
//
// An account is a partition. Each write adds to its row "count", so every answer names its place in the account's history.
// An account of the first table may also have a row "profile", whose email is unique, and whose team is indexed.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"stratum.example/stratum"
	pb "stratum.example/stratum/tablepb"
)

const (
	users, accounts = 40, 60 // The rest are funds.
	emails, teams   = 50, 3
	noEmail         = -1
)

// Count has the number of an account's writes, and the sums of their amounts and their IDs.
type Count struct{ Writes, Balance, IDs int64 }

// Profile is all zeros if there is none.
type Profile struct{ Writer, Email int64 }

// Part is what a call does to one account.
type Part struct {
	Account int
	IsWrite bool
	Amount  int64
	Email   int64             // 0 leaves the profile alone, and `noEmail` deletes it.
	Test    pb.Condition_Test // Of the balance, unless it is 0.
	Than    int64
}

// Found is what an answer showed of one account.
type Found struct {
	Account              int
	HasCount, HasProfile bool
	IsAfterWrite         bool
	Count                Count
	Profile              Profile
}

// Posting is one write to an account, as its table's feed has it.
type Posting struct {
	Account              int
	Version, Transaction uint64
	Count                Count
	SetsProfile          bool
	Profile              Profile
}

var (
	isEmailIndexed atomic.Bool
	lastEmails     sync.Map
)

func accountTable(account int) string {
	if account < users {
		return "users" + *suffix
	}
	return "funds" + *suffix
}

func accountKey(account int, sort string) *pb.Key { return keyOf(fmt.Sprint(account), sort) }

func countOf(row *pb.Row) Count {
	columns := row.GetColumns()
	return Count{columns["writes"].GetInteger(), columns["balance"].GetInteger(), columns["ids"].GetInteger()}
}

func profileOf(row *pb.Row) Profile {
	return Profile{row.GetColumns()["writer"].GetInteger(), row.GetColumns()["email"].GetInteger()}
}

func (p Part) proto(id int64) *pb.Part {
	part, count := &pb.Part{Table: accountTable(p.Account)}, accountKey(p.Account, "count")
	add := func(column string, amount int64) *pb.Mutation {
		return &pb.Mutation{Key: count, Change: &pb.Mutation_Add_{Add: &pb.Mutation_Add{Column: column, Amount: amount}}}
	}
	if p.Test != 0 {
		condition := &pb.Condition{Column: "balance", Test: p.Test}
		if p.Test < pb.Condition_TEST_ABSENT {
			condition.Value = integer(p.Than)
		}
		part.Mutations = append(part.Mutations, &pb.Mutation{Key: count, Conditions: []*pb.Condition{condition}})
	}
	if !p.IsWrite {
		part.Gets = []*pb.Key{count, accountKey(p.Account, "profile")}
		return part
	}
	part.Mutations = append(part.Mutations, add("writes", 1), add("balance", p.Amount), add("ids", id))
	profile := &pb.Mutation{Key: accountKey(p.Account, "profile"), Change: &pb.Mutation_Delete_{Delete: &pb.Mutation_Delete{}}}
	if p.Email > 0 {
		columns := map[string]*pb.Value{"writer": integer(id), "email": integer(p.Email), "team": integer(p.Email % teams)}
		profile.Change = &pb.Mutation_Put_{Put: &pb.Mutation_Put{Columns: columns}}
	}
	if p.Email != 0 {
		part.Mutations = append(part.Mutations, profile)
	}
	return part
}

func drawParts(amounts ...int64) (parts []Part) {
	for i, account := range rand.Perm(accounts)[:len(amounts)] {
		parts = append(parts, Part{Account: account, IsWrite: true, Amount: amounts[i]})
	}
	return parts
}

// drawTransfer has amounts that add up to nothing. With one part, it is sent as a plain write.
func drawTransfer() []Part {
	parts := drawParts(oneOf([]int64{0}, []int64{0}, []int64{-3, 3}, []int64{3, -3}, []int64{-5, 2, 3}, []int64{-1, 1, 0}, []int64{0, 0})...)
	for i := range parts {
		if p := &parts[i]; i > 0 && p.Amount == 0 {
			p.IsWrite = false
		}
		if oneIn(5) {
			parts[i].Test, parts[i].Than = pb.Condition_TEST_EQUAL+rand.N(pb.Condition_TEST_PRESENT), rand.Int64N(9)-4
		}
	}
	rand.Shuffle(len(parts), func(i, k int) { parts[i], parts[k] = parts[k], parts[i] })
	return parts
}

// drawEmails has some users pass their emails on to each other, and may bring in another.
func drawEmails() (parts []Part) {
	chosen := rand.Perm(users)[:oneOf(1, 1, 2, 3)]
	for i, account := range chosen {
		email, _ := lastEmails.LoadOrStore(chosen[(i+1)%len(chosen)], int64(noEmail))
		parts = append(parts, Part{Account: account, IsWrite: true, Email: email.(int64)})
	}
	if len(parts) == 1 || oneIn(3) {
		if parts[0].Email = 1 + rand.Int64N(emails); oneIn(7) {
			parts[0].Email = noEmail
		}
	}
	return parts
}

func readingParts(count int) (parts []Part) {
	for _, account := range rand.Perm(accounts)[:count] {
		parts = append(parts, Part{Account: account})
	}
	return parts
}

// takeAnswer returns the error again, unless that is an answer too.
func (o *Op) takeAnswer(answer *pb.TransactResponse, err error) error {
	switch {
	case status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "duplicate value"):
		o.Outcome = Duplicate
	case err != nil:
		return err
	case !answer.Applied:
		o.Outcome, o.Failed = Unmet, int(answer.FailedPart)
		o.Found = []Found{{Account: o.Parts[o.Failed].Account, HasCount: true, Count: countOf(answer.Unmet.GetRow())}}
		o.Versions = []uint64{answer.Unmet.GetRow().GetVersion()}
	default:
		o.Outcome = OK
		for i, part := range o.Parts {
			result, found := answer.Results[i], Found{Account: part.Account, HasCount: true, IsAfterWrite: part.IsWrite, HasProfile: !part.IsWrite}
			if part.IsWrite {
				found.Count = countOf(result.Rows[len(result.Rows)-1])
			} else {
				found.Count, found.Profile = countOf(result.Gets[0].Row), profileOf(result.Gets[1].Row)
			}
			o.Versions = append(o.Versions, result.Version)
			for _, row := range result.Rows {
				o.Versions = append(o.Versions, row.GetVersion())
			}
			for _, get := range result.Gets {
				o.Versions = append(o.Versions, get.Row.GetVersion())
			}
			if o.Found = append(o.Found, found); part.Email != 0 {
				lastEmails.Store(part.Account, part.Email)
			}
		}
	}
	return nil
}

func (o *Op) transactRequest(id *pb.WriteId) *pb.TransactRequest {
	request := &pb.TransactRequest{Id: id}
	for _, part := range o.Parts {
		request.Parts = append(request.Parts, part.proto(o.ID))
	}
	return request
}

// accountWriter gives some writes up, insists on others, and sends some again once they are answered.
func accountWriter(draw func() []Part) func() {
	var s session
	return func() {
		parts, send := draw(), oneOf(transactByGRPC, transactByHTTP)
		if parts[0].Email != 0 && !isEmailIndexed.Load() {
			return
		}
		var id *pb.WriteId
		tries := oneOf(1, 1, 3, math.MaxInt, math.MaxInt)
		if tries == 1 {
			send = oneOf(send, transactByGoClient)
		} else if id = s.nextID(0); id == nil {
			return
		}
		o := begin("accounts", "write")
		o.Parts = parts
		request := o.transactRequest(id)
		sendAs := func(o *Op) {
			s.send(o, tries, func(o *Op) error {
				if o.Err != "" && tries > 3 && !oneIn(3) {
					return o.takeAnswer(send(within(20000), o, request))
				}
				return o.takeAnswer(send(anyDeadline(), o, request))
			})
		}
		if sendAs(o); id != nil && o.isAnswered() && oneIn(8) {
			again := begin("accounts", "retry")
			again.Parts, again.RetryOf = parts, o.ID
			sendAs(again)
		}
	}
}

func readTogether(ctx context.Context, count int) error {
	o := begin("accounts", "read")
	o.Parts = readingParts(count)
	send := oneOf(transactByGRPC, transactByHTTP, transactByGoClient)
	return doneReading(o, o.takeAnswer(send(ctx, o, o.transactRequest(nil))))
}

func getCount(account int) error {
	o := begin("accounts", "read")
	row, err := oneOf(getByGRPC, getByHTTP, getByGoClient)(anyDeadline(), o, accountTable(account), accountKey(account, "count"))
	o.Found = []Found{{Account: account, HasCount: true, Count: countOf(row)}}
	return doneReading(o, err)
}

func scanAccount(account int) error {
	o := begin("accounts", "read")
	page, err := anyTables(o).Scan(anyDeadline(), &pb.ScanRequest{Table: accountTable(account), Partition: fmt.Append(nil, account)})
	if err == nil && page.Next != nil {
		return scanAccount(account)
	}
	found := Found{Account: account, HasCount: true, HasProfile: true}
	for _, row := range page.GetRows() {
		if string(row.Key.Sort) == "count" {
			found.Count = countOf(row)
		} else {
			found.Profile = profileOf(row)
		}
	}
	o.Found = []Found{found}
	return doneReading(o, err)
}

// lookUp is recorded with the column as its kind.
func lookUp(column string, value int64) error {
	o, fetch := begin("accounts", column), oneOf(lookUpByGRPC, lookUpByHTTP, lookUpByGoClient, lookUpByGoClient)
	o.From = value
	rows, err := allPages(func(page []byte, limit uint32) (*pb.RowsPage, error) {
		return fetch(within(2000), o, &pb.LookUpRequest{Table: accountTable(0), Values: map[string]*pb.Value{column: integer(value)}, Page: page, Limit: limit})
	})
	for _, row := range rows {
		o.Found = append(o.Found, Found{Account: int(idIn(string(row.Key.Partition))), HasProfile: true, Profile: profileOf(row)})
	}
	return doneReading(o, err)
}

func postingsOf(table string, cursor []byte) (postings []Posting) {
	followFeed(&pb.WatchRequest{Table: table, Cursor: cursor}, func(response *pb.WatchResponse, _ int64) bool {
		first := len(postings)
		for _, change := range response.Changes {
			account := int(idIn(string(change.Row.Key.Partition)))
			i := first + slices.IndexFunc(postings[first:], func(it Posting) bool { return it.Account == account && it.Version == change.Row.Version })
			if i < first {
				i, postings = len(postings), append(postings, Posting{Account: account, Version: change.Row.Version, Transaction: change.Transaction})
			}
			if string(change.Row.Key.Sort) == "count" {
				postings[i].Count = countOf(change.Row)
			} else {
				postings[i].SetsProfile, postings[i].Profile = true, profileOf(change.Row)
			}
		}
		return response.Synced
	})
	return postings
}

func readAccounts() {
	insist("read all accounts", func() error { return readTogether(within(20000), accounts) })
	var described stratum.Description
	insist("describe a table", func() (err error) {
		described, err = goClient.Table(accountTable(0)).Describe(within(5000))
		return err
	})
	if slices.ContainsFunc(described.GlobalIndexes, func(it stratum.GlobalIndex) bool { return it.Unique }) {
		for email := range int64(emails) {
			insist("look an email up", func() error { return lookUp("email", email+1) })
		}
	}
}

// keepIndexes makes the unique index once the cluster allows it. The other comes and goes.
func keepIndexes(t *stratum.Table) {
	soon := func() context.Context { return within(5000) }
	if !isEmailIndexed.Load() {
		isEmailIndexed.Store(t.CreateUniqueIndex(soon(), "email") == nil && t.AwaitGlobalIndex(soon(), "email") == nil)
	} else if oneIn(40) {
		t.DropGlobalIndex(soon(), "team")
	} else {
		t.CreateGlobalIndex(soon(), "team")
	}
}

func startAccounts() (readBack func()) {
	usersTable, usersCursor := createTable(accountTable(0))
	_, fundsCursor := createTable(accountTable(users))
	loop(1, 500, func() { keepIndexes(usersTable) })
	for range 4 {
		loop(1, 15, accountWriter(drawTransfer))
		loop(1, 30, accountWriter(drawTransfer))
		loop(1, 20, accountWriter(drawEmails))
	}
	loop(2, 40, func() { readTogether(anyDeadline(), oneOf(2, 3, 5)) })
	loop(1, 1500, func() { readTogether(within(8000), accounts) })
	loop(3, 20, func() { oneOf(getCount, scanAccount)(rand.IntN(accounts)) })
	loop(2, 30, func() {
		// Those of the Go client then share a message, and so its barriers.
		var together sync.WaitGroup
		for left := 4; left > 0 && isEmailIndexed.Load(); left-- {
			together.Go(func() { lookUp("email", 1+rand.Int64N(emails)) })
		}
		together.Wait()
	})
	loop(2, 60, func() { lookUp("team", rand.Int64N(teams)) })
	return func() {
		readAccounts()
		// A transaction that was given up may take effect between the two feeds. So read them until both stand still.
		insist("read the accounts' feeds", func() error {
			before := len(record.AccountHistory)
			if record.AccountHistory = append(postingsOf(accountTable(0), usersCursor), postingsOf(accountTable(users), fundsCursor)...); len(record.AccountHistory) > before {
				return fmt.Errorf("they still grow")
			}
			return nil
		})
	}
}
