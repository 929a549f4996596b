package main

// The three ways to call a table. All take and give gRPC's messages and codes.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"stratum.example/stratum"
	pb "stratum.example/stratum/tablepb"
)

func isPlainWrite(request *pb.TransactRequest) bool {
	return len(request.Parts) == 1 && request.Parts[0].Gets == nil
}

func partitionOf(part *pb.Part) string {
	if part.Gets != nil {
		return string(part.Gets[0].Partition)
	}
	return string(part.Mutations[0].Key.Partition)
}

func nodeError(code codes.Code, message string) error {
	return fmt.Errorf("%w (%w)", status.Error(code, message), errFromNode)
}

func transactByGRPC(ctx context.Context, o *Op, request *pb.TransactRequest) (*pb.TransactResponse, error) {
	tables := anyTables(o)
	if !isPlainWrite(request) {
		return tables.Transact(ctx, request)
	}
	part, write := request.Parts[0], tables.Write
	if part.Mutations[0].Conditions != nil {
		write = tables.ConditionalWrite
	}
	answer, err := write(ctx, &pb.WriteRequest{Table: part.Table, Id: request.Id, Mutations: part.Mutations})
	return &pb.TransactResponse{Applied: answer.GetApplied(), Unmet: answer.GetUnmet(), Results: []*pb.PartResult{{Version: answer.GetVersion(), Rows: answer.GetRows()}}}, err
}

func getByGRPC(ctx context.Context, o *Op, table string, key *pb.Key) (*pb.Row, error) {
	answer, err := anyTables(o).Get(ctx, &pb.GetRequest{Table: table, Key: key})
	return answer.GetRow(), err
}

func lookUpByGRPC(ctx context.Context, o *Op, request *pb.LookUpRequest) (*pb.RowsPage, error) {
	return anyTables(o).LookUp(ctx, request)
}

func plainColumns(columns map[string]*pb.Value) map[string]any {
	plain := map[string]any{}
	for name, value := range columns {
		plain[name] = value.GetInteger()
	}
	return plain
}

func goMutation(m *pb.Mutation) stratum.Mutation {
	sort := string(m.Key.Sort)
	switch {
	case m.GetAdd() != nil:
		return stratum.Add(sort, m.GetAdd().Column, m.GetAdd().Amount)
	case m.GetPut() != nil:
		return stratum.Put(sort, plainColumns(m.GetPut().Columns))
	case m.GetDelete() != nil:
		return stratum.Delete(sort)
	}
	column, than := m.Conditions[0].Column, m.Conditions[0].Value.GetInteger()
	inProtoOrder := []stratum.Condition{stratum.Equal(column, than), stratum.NotEqual(column, than), stratum.Less(column, than), stratum.AtMost(column, than),
		stratum.Greater(column, than), stratum.AtLeast(column, than), stratum.Absent(column), stratum.Present(column)}
	return stratum.Require(sort, inProtoOrder[m.Conditions[0].Test-pb.Condition_TEST_EQUAL])
}

// transactByGoClient ignores the request's ID, since the client retries by itself. It may also reorder the parts.
func transactByGoClient(ctx context.Context, o *Op, request *pb.TransactRequest) (*pb.TransactResponse, error) {
	o.Via = "go"
	var transaction stratum.Transaction
	var partOfMutation []uint32
	for i, part := range request.Parts {
		for _, m := range part.Mutations {
			transaction.Write(goClient.Table(part.Table), partitionOf(part), goMutation(m))
			partOfMutation = append(partOfMutation, uint32(i))
		}
		for _, key := range part.Gets {
			transaction.Get(goClient.Table(part.Table), partitionOf(part), string(key.Sort))
		}
	}
	committed, err := goClient.Transact(ctx, &transaction)
	if unmet, ok := errors.AsType[*stratum.ConditionError](err); ok {
		return &pb.TransactResponse{FailedPart: partOfMutation[unmet.Mutation], Unmet: &pb.Unmet{Row: protoRow(unmet.Row)}}, nil
	} else if errors.Is(err, stratum.ErrOutcomeUnknown) {
		return nil, status.Error(codes.DeadlineExceeded, err.Error())
	} else if errors.Is(err, stratum.ErrDuplicate) {
		return nil, nodeError(codes.InvalidArgument, err.Error())
	} else if err != nil {
		return nil, nodeError(codes.Unavailable, err.Error())
	}
	answer := &pb.TransactResponse{Applied: true}
	for _, part := range request.Parts {
		result := &pb.PartResult{}
		for _, m := range part.Mutations {
			if m.GetAdd() != nil {
				result.Rows, committed.Added = append(result.Rows, protoRow(&committed.Added[0])), committed.Added[1:]
			}
		}
		for range part.Gets {
			result.Gets, committed.Found = append(result.Gets, &pb.GetResponse{Row: protoRow(committed.Found[0])}), committed.Found[1:]
		}
		answer.Results = append(answer.Results, result)
	}
	return answer, nil
}

func getByGoClient(ctx context.Context, o *Op, table string, key *pb.Key) (*pb.Row, error) {
	o.Via = "go"
	row, err := goClient.Table(table).Get(ctx, string(key.Partition), string(key.Sort))
	if errors.Is(err, stratum.ErrNoSuchRow) {
		return nil, nil
	}
	return protoRow(&row), err
}

// lookUpByGoClient gives all rows as one page.
func lookUpByGoClient(ctx context.Context, o *Op, request *pb.LookUpRequest) (*pb.RowsPage, error) {
	o.Via = "go"
	page := &pb.RowsPage{}
	for row, err := range goClient.Table(request.Table).LookUp(ctx, plainColumns(request.Values)) {
		if err != nil {
			return nil, err
		}
		page.Rows = append(page.Rows, protoRow(&row))
	}
	return page, nil
}

type jsonRow struct {
	Partition, Sort string
	Version         uint64
	Columns         stratum.Columns
}

func (r *jsonRow) proto() *pb.Row {
	if r == nil {
		return nil
	}
	row := &pb.Row{Key: keyOf(r.Partition, r.Sort), Version: r.Version, Columns: map[string]*pb.Value{}}
	for name, value := range r.Columns {
		row.Columns[name] = integer(int64(value.(float64)))
	}
	return row
}

// jsonAnswer has the fields of every answer that is used here.
type jsonAnswer struct {
	jsonRow
	Code, Error, Next string
	Part              uint32
	Row               *jsonRow
	Rows, Gets        []*jsonRow
	Results           []jsonAnswer
}

func (a jsonAnswer) result() *pb.PartResult {
	result := &pb.PartResult{Version: a.Version}
	for _, row := range a.Rows {
		result.Rows = append(result.Rows, row.proto())
	}
	for _, row := range a.Gets {
		result.Gets = append(result.Gets, &pb.GetResponse{Row: row.proto()})
	}
	return result
}

var (
	httpClient = sync.OnceValue(func() *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 16}}
	})
	grpcCodes = map[string]codes.Code{
		"": codes.OK, "condition_failed": codes.OK, "no_such_row": codes.OK,
		"invalid": codes.InvalidArgument, "duplicate": codes.InvalidArgument, "denied": codes.PermissionDenied, "no_such_table": codes.NotFound,
		"session_expired": codes.FailedPrecondition, "overloaded": codes.ResourceExhausted, "refused": codes.Unavailable, "outcome_unknown": codes.DeadlineExceeded,
	}
)

func callHTTP(ctx context.Context, o *Op, method, path string, body any) (answer jsonAnswer, err error) {
	scheme, text := "http://", []byte(nil)
	if tlsConfig != nil {
		scheme = "https://"
	}
	if body != nil {
		text, err = json.Marshal(body)
		must(err)
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+pick(nodes, o).HTTP+path, bytes.NewReader(text))
	must(err)
	response, err := httpClient().Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return answer, fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	code, isKnown := grpcCodes[answer.Code]
	if !isKnown || answer.Code == "" && response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("status %d: %s", response.StatusCode, answer.Error)
	} else if code != codes.OK {
		return answer, nodeError(code, answer.Error)
	}
	return answer, nil
}

func jsonMutation(m *pb.Mutation) map[string]any {
	mutation := map[string]any{"sort": string(m.Key.Sort)}
	switch {
	case m.GetAdd() != nil:
		mutation["add"] = map[string]int64{m.GetAdd().Column: m.GetAdd().Amount}
	case m.GetPut() != nil:
		mutation["put"] = plainColumns(m.GetPut().Columns)
	case m.GetDelete() != nil:
		mutation["delete"] = true
	default:
		it, inProtoOrder := m.Conditions[0], []string{"=", "!=", "<", "<=", ">", ">=", "absent", "present"}
		condition := []any{it.Column, inProtoOrder[it.Test-pb.Condition_TEST_EQUAL]}
		if it.Value != nil {
			condition = append(condition, it.Value.GetInteger())
		}
		mutation["if"] = []any{condition}
	}
	return mutation
}

func transactByHTTP(ctx context.Context, o *Op, request *pb.TransactRequest) (*pb.TransactResponse, error) {
	var parts []map[string]any
	for _, part := range request.Parts {
		mutations, gets := []any{}, []string{}
		for _, m := range part.Mutations {
			mutations = append(mutations, jsonMutation(m))
		}
		for _, key := range part.Gets {
			gets = append(gets, string(key.Sort))
		}
		parts = append(parts, map[string]any{"table": part.Table, "partition": partitionOf(part), "mutations": mutations, "gets": gets})
	}
	path, body := "/v1/transactions", any(parts)
	if isPlainWrite(request) {
		path, body = fmt.Sprintf("/v1/tables/%s/rows/%s", parts[0]["table"], parts[0]["partition"]), parts[0]["mutations"]
	}
	if id := request.Id; id != nil {
		path += fmt.Sprintf("?session=%x&request=%d&settled_below=%d", id.Session, id.Request, id.SettledBelow)
	}
	answer, err := callHTTP(ctx, o, http.MethodPost, path, body)
	if isPlainWrite(request) {
		answer.Results = []jsonAnswer{answer}
	}
	response := &pb.TransactResponse{Applied: answer.Code == "", FailedPart: answer.Part, Unmet: &pb.Unmet{Row: answer.Row.proto()}}
	for _, it := range answer.Results {
		response.Results = append(response.Results, it.result())
	}
	return response, err
}

func getByHTTP(ctx context.Context, o *Op, table string, key *pb.Key) (*pb.Row, error) {
	answer, err := callHTTP(ctx, o, http.MethodGet, fmt.Sprintf("/v1/tables/%s/rows/%s/%s", table, key.Partition, key.Sort), nil)
	return answer.proto(), err
}

func lookUpByHTTP(ctx context.Context, o *Op, request *pb.LookUpRequest) (*pb.RowsPage, error) {
	path := fmt.Sprintf("/v1/tables/%s/lookup?limit=%d&page=%s", request.Table, request.Limit, url.QueryEscape(string(request.Page)))
	answer, err := callHTTP(ctx, o, http.MethodPost, path, plainColumns(request.Values))
	page := &pb.RowsPage{Rows: answer.result().Rows}
	if answer.Next != "" {
		page.Next = []byte(answer.Next)
	}
	return page, err
}
