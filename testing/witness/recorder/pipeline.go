package main

// A connection that sends a table's plain calls through one Pipeline stream. Unlike the Go client's, it never retries.

import (
	"context"
	"path"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	pb "stratum.example/stratum/tablepb"
)

type pipeline struct {
	*grpc.ClientConn
	queue   chan *pb.Call
	waiting sync.Map // A channel for the reply, by tag.
}

var failureCodes = map[pb.Code]codes.Code{
	pb.Code_CODE_OUTCOME_UNKNOWN: codes.DeadlineExceeded, pb.Code_CODE_INVALID: codes.InvalidArgument, pb.Code_CODE_NO_SUCH_TABLE: codes.NotFound,
	pb.Code_CODE_REFUSED: codes.Unavailable, pb.Code_CODE_OVERLOADED: codes.ResourceExhausted, pb.Code_CODE_SESSION_EXPIRED: codes.FailedPrecondition,
	pb.Code_CODE_FENCED: codes.Aborted, pb.Code_CODE_DENIED: codes.PermissionDenied,
}

func openPipeline(conn *grpc.ClientConn) *pipeline {
	p := &pipeline{ClientConn: conn, queue: make(chan *pb.Call)}
	go func() {
		for ; ; nap(20) {
			p.serveOneStream()
		}
	}()
	return p
}

func (p *pipeline) serveOneStream() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := pb.NewTableStoreClient(p.ClientConn).Pipeline(ctx)
	if err != nil {
		return
	}
	go func() {
		for calls := p.gather(ctx); calls != nil; calls = p.gather(ctx) {
			stream.Send(&pb.Calls{Calls: calls})
		}
	}()
	for replies, err := stream.Recv(); err == nil; replies, err = stream.Recv() {
		for _, reply := range replies.Replies {
			p.deliver(reply.Tag, reply)
		}
	}
	for tag := range p.waiting.Range {
		p.deliver(tag, &pb.Reply{Response: &pb.Reply_Failure{Failure: &pb.Failure{Message: "the stream broke"}}})
	}
}

func (p *pipeline) deliver(tag any, reply *pb.Reply) {
	if waiter, ok := p.waiting.LoadAndDelete(tag); ok {
		waiter.(chan *pb.Reply) <- reply
	}
}

// gather waits for one call, and takes along those that are ready.
func (p *pipeline) gather(ctx context.Context) (calls []*pb.Call) {
	select {
	case <-ctx.Done():
		return nil
	case call := <-p.queue:
		calls = append(calls, call)
	}
	for {
		select {
		case call := <-p.queue:
			calls = append(calls, call)
		default:
			return calls
		}
	}
}

// pipelinedCall is nil for a method that the pipeline lacks.
func pipelinedCall(method string, request any) *pb.Call {
	switch path.Base(method) {
	case "Get":
		return &pb.Call{Request: &pb.Call_Get{Get: request.(*pb.GetRequest)}}
	case "Scan":
		return &pb.Call{Request: &pb.Call_Scan{Scan: request.(*pb.ScanRequest)}}
	case "Write":
		return &pb.Call{Request: &pb.Call_Write{Write: request.(*pb.WriteRequest)}}
	case "ConditionalWrite":
		return &pb.Call{Request: &pb.Call_ConditionalWrite{ConditionalWrite: request.(*pb.WriteRequest)}}
	case "Transact":
		return &pb.Call{Request: &pb.Call_Transact{Transact: request.(*pb.TransactRequest)}}
	case "LookUp":
		return &pb.Call{Request: &pb.Call_LookUp{LookUp: request.(*pb.LookUpRequest)}}
	}
	return nil
}

func (p *pipeline) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	call, waiter := pipelinedCall(method, proto.Clone(request.(proto.Message))), make(chan *pb.Reply, 1)
	if call == nil {
		return p.ClientConn.Invoke(ctx, method, request, answer, options...)
	}
	call.Tag = uint64(ids.Add(1))
	p.waiting.Store(call.Tag, waiter)
	defer p.waiting.Delete(call.Tag)
	for queue := p.queue; ; queue = nil {
		select {
		case queue <- call:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case reply := <-waiter:
			if failure := reply.GetFailure(); failure != nil {
				return nodeError(failureCodes[failure.Code], failure.Message)
			}
			fields := reply.ProtoReflect()
			response := fields.WhichOneof(fields.Descriptor().Oneofs().ByName("response"))
			proto.Merge(answer.(proto.Message), fields.Get(response).Message().Interface())
			return nil
		}
	}
}
