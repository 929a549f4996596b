package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// Message is a protobuf message of table.proto, written and read by field number.
type Message []byte

func (m Message) bytes(field protowire.Number, value []byte) Message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m Message) text(field protowire.Number, value string) Message {
	return m.bytes(field, []byte(value))
}

func (m Message) number(field protowire.Number, value uint64) Message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

// all returns the contents of every occurrence of a field.
func (m Message) all(field protowire.Number) (found []Message) {
	for len(m) > 0 {
		number, kind, head := protowire.ConsumeTag(m)
		value := m[head:][:protowire.ConsumeFieldValue(number, kind, m[head:])]
		m = m[head+len(value):]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if number == field {
			found = append(found, value)
		}
	}
	return found
}

// at follows a path of fields, and is nil if one is missing.
func (m Message) at(path ...protowire.Number) Message {
	for _, field := range path {
		m = append(m.all(field), nil)[0]
	}
	return m
}

func (m Message) uint() uint64 {
	value, _ := protowire.ConsumeVarint(m)
	return value
}

type rawCodec struct{}

func (rawCodec) Name() string                    { return "proto" }
func (rawCodec) Marshal(m any) ([]byte, error)   { return m.(Message), nil }
func (rawCodec) Unmarshal(b []byte, m any) error { *m.(*Message) = append(Message{}, b...); return nil }

const service = "/stratum.table.v1.TableStore/"

// The field that holds each kind of request in a Call, and its response in a Reply.
var pipelineField = map[string]protowire.Number{"Get": 2, "Scan": 3, "Write": 4}

// Call is one request. It is never given up, so that a reply counts however late it comes.
type Call struct {
	op      *Op
	method  string
	request Message
	decode  func(op *Op, response Message)
	ended   func(op *Op) // may be nil
}

// Frontend is a client's connection to one node.
type Frontend struct {
	*Recorder
	node   *Node
	conn   *grpc.ClientConn
	queued chan Call
}

func openFrontend(ctx context.Context, recorder *Recorder, node *Node, address string) *Frontend {
	const pause = 10 * time.Millisecond // so that a returning node is asked at once
	security := insecure.NewCredentials()
	if node.tls != nil {
		security = credentials.NewTLS(node.tls)
	}
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}), grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: pause, MaxDelay: pause}, MinConnectTimeout: time.Minute}))
	must(err)
	context.AfterFunc(ctx, func() { conn.Close() })
	return &Frontend{recorder, node, conn, make(chan Call, 1024)}
}

func (d *Frontend) keepPipeline(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(10) {
		d.runPipeline(ctx)
	}
}

func (d *Frontend) isUp() bool {
	d.conn.Connect()
	return d.conn.GetState() == connectivity.Ready
}

// anyUp picks a frontend that is connected, if there is one. Its node may well be paused or cut off.
func anyUp(frontends []*Frontend) *Frontend {
	frontends = shuffled(frontends)
	isChosen := func(it *Frontend) bool { return it.isUp() && (!it.node.isShunned.Load() || rand.IntN(5) == 0) }
	if at := slices.IndexFunc(frontends, isChosen); at >= 0 {
		return frontends[at]
	}
	return frontends[max(0, slices.IndexFunc(frontends, (*Frontend).isUp))]
}

func frontendsOf(nodes []*Node, frontends []*Frontend) []*Frontend {
	return slices.DeleteFunc(slices.Clone(frontends), func(frontend *Frontend) bool { return !slices.Contains(nodes, frontend.node) })
}

// A method is the table store's unless it has a path.
func pathOf(method string) string {
	if method[0] == '/' {
		return method
	}
	return service + method
}

// stream sends the first requests of a call that has many responses.
func (d *Frontend) stream(ctx context.Context, method string, request Message) (grpc.ClientStream, error) {
	stream, err := d.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, pathOf(method))
	if err != nil {
		return nil, err
	}
	if err = stream.SendMsg(request); method == "Watch" {
		stream.CloseSend()
	}
	return stream, err
}

func (d *Frontend) end(call Call, outcome Outcome, response Message) {
	if outcome == Done {
		call.decode(call.op, response)
	}
	d.finish(call.op, outcome)
	if call.ended != nil {
		call.ended(call.op)
	}
}

// unary waits for the answer. Only a few errors prove that nothing changed.
func (d *Frontend) unary(ctx context.Context, call Call) {
	var response Message
	var trailer metadata.MD // it is empty unless the status is the server's own
	call.op.Node, call.op.Call = d.node.ID, d.now()
	err := d.conn.Invoke(ctx, pathOf(call.method), call.request, &response, grpc.Trailer(&trailer))
	code, isTables := status.Code(err), call.method[0] != '/' && len(trailer) > 0
	switch call.op.Note = status.Convert(err).Message(); {
	case err == nil || call.op.Token != 0 && code == codes.Aborted || call.op.Kind == Exhume && code == codes.NotFound:
		d.end(call, Done, response)
	case call.op.Note == "etcdserver: no leader" || call.op.Note == "etcdserver: too many requests",
		call.op.Note == "etcdserver: mvcc: database space exceeded", call.op.Costly && isTooMuch(call.op.Note):
		d.end(call, Refused, nil)
	case isTables && (code == codes.Unavailable || code == codes.ResourceExhausted):
		d.end(call, Refused, nil)
	case isTables && code == codes.NotFound && call.op.Kind != Configure && call.op.Kind != Describe: // those may come after a drop
		d.note(Anomaly, d.node.ID+" does not know a table that is there: "+call.op.Note)
		d.end(call, Refused, nil)
	default:
		d.end(call, Unknown, nil)
	}
}

// pipe says whether there was room for the call.
func (d *Frontend) pipe(call Call) bool {
	select {
	case d.queued <- call:
		return true
	default:
		return false
	}
}

func (d *Frontend) runPipeline(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := d.conn.NewStream(ctx, both, service+"Pipeline")
	if err != nil {
		return
	}
	var pending sync.Map
	var sender sync.WaitGroup
	sender.Go(func() { d.keepSending(ctx, stream, &pending) })
	for replies := (Message{}); stream.RecvMsg(&replies) == nil; {
		for _, reply := range replies.all(1) {
			if call, found := pending.LoadAndDelete(reply.at(1).uint()); found {
				d.take(call.(Call), reply)
			} else {
				d.note(Anomaly, d.node.ID+" answered a tag twice, or one that was never sent")
			}
		}
	}
	cancel()
	sender.Wait()
	for _, call := range pending.Range {
		d.end(call.(Call), Unknown, nil)
	}
}

func (d *Frontend) keepSending(ctx context.Context, stream grpc.ClientStream, pending *sync.Map) {
	for tag := uint64(1); ; tag++ {
		var calls Message
		select {
		case <-ctx.Done():
			return
		case call := <-d.queued:
			for ; ; call, tag = <-d.queued, tag+1 {
				call.op.Node, call.op.Call = d.node.ID, d.now()
				pending.Store(tag, call)
				calls = calls.bytes(1, Message{}.number(1, tag).bytes(pipelineField[call.method], call.request))
				if len(d.queued) == 0 || len(calls) > 1<<20 {
					break
				}
			}
		}
		if stream.SendMsg(calls) != nil {
			return
		}
	}
}

func (d *Frontend) take(call Call, reply Message) {
	failure := reply.at(5)
	call.op.Note = string(failure.at(2))
	switch {
	case failure == nil || call.op.Token != 0 && failure.at(1).uint() == 15, // to be FENCED is an answer
		call.op.Kind == Exhume && failure.at(1).uint() == 2: // and so is NO_SUCH_TABLE
		d.end(call, Done, reply.at(pipelineField[call.method]))
	case failure.at(1).uint() == 0:
		d.end(call, Unknown, nil)
	default:
		if code := failure.at(1).uint(); code != 3 && code != 4 && !(call.op.Costly && isTooMuch(call.op.Note)) { // not REFUSED or OVERLOADED
			d.note(Anomaly, d.node.ID+" told a sound request not to retry: "+call.op.Note)
		}
		d.end(call, Refused, nil)
	}
}
