// Package stratum is the Go client of Stratum's table store.
//
// Share one [Client] among many goroutines: calls for the same node travel in batches. Each call
// goes straight to a node with its shard, and is retried through others until its deadline. Every
// read is linearizable, and a write takes effect at most once, however often it is retried.
package stratum

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

// Config says how to reach a cluster.
type Config struct {
	// Nodes has the host:port of some nodes' table ports. The client finds the others.
	Nodes []string
	// TLS is nil for a cluster without it. See [LoadTLS].
	TLS *tls.Config
	// Timeout is how long a call, a page or a watch's next batch may take with all of its retries,
	// if its context has no deadline. Zero means ten seconds.
	Timeout time.Duration
}

// A Client holds connections, routes and a session. It is safe for concurrent use.
type Client struct {
	// life ends when the client is closed.
	life    context.Context
	end     context.CancelFunc
	timeout time.Duration
	nodes   *nodes
	// routes has a *routes for each table's name.
	routes  sync.Map
	session atomic.Pointer[session]
	// opener is the last node to refuse a session. One that is cut off opens sessions that are too
	// old for the tables that it has not heard of.
	opener atomic.Pointer[node]
	// opening is held while a session is opened, so that all waiting writes get the same one.
	opening chan struct{}
	// backingOff counts the calls that have met overload and have not ended.
	backingOff atomic.Int64
	// successes counts those that have not been spent on retries.
	successes atomic.Int64
}

// New makes a client, which connects when it is first used.
func New(config Config) (*Client, error) {
	if len(config.Nodes) == 0 {
		return nil, fmt.Errorf("%w: give one or more nodes", ErrInvalid)
	}
	for _, address := range config.Nodes {
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return nil, fmt.Errorf("%w: give a node as host:port, instead of %q", ErrInvalid, address)
		}
	}
	life, end := context.WithCancel(context.Background())
	nodes, err := newNodes(life, config.Nodes, config.TLS)
	if err != nil {
		end()
		return nil, fmt.Errorf("%w: %v", ErrInvalid, err)
	}
	timeout := cmp.Or(config.Timeout, 10*time.Second)
	return &Client{life: life, end: end, timeout: timeout, nodes: nodes, opening: make(chan struct{}, 1)}, nil
}

// Close ends every call and connection. A write that is under way may still take effect.
func (c *Client) Close() error {
	c.end()
	return nil
}

// Table names a table. Whether it exists shows when it is used.
func (c *Client) Table(name string) *Table {
	known, isKnown := c.routes.Load(name)
	if !isKnown {
		known, _ = c.routes.LoadOrStore(name, &routes{client: c, table: name})
	}
	return &Table{client: c, name: name, routes: known.(*routes)}
}

// checkOwns refuses a table of another client, which may be of another cluster. A transaction goes to one.
func (c *Client) checkOwns(table *Table) error {
	if table.client != c {
		return fmt.Errorf("%w: a transaction's tables must be of the client that runs it", ErrInvalid)
	}
	return nil
}

// unary is a method of the generated client, such as pb.TableStoreClient.Routes.
type unary[Request, Response any] func(pb.TableStoreClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// ask makes a call that no pipeline carries, of one node after another.
func ask[Request proto.Message, Response any](r retry, method unary[Request, Response], request Request) (Response, error) {
	defer r.end()
	return askWith(&r, method, request)
}

// askWith is ask for a caller that goes on with r afterwards.
func askWith[Request proto.Message, Response any](r *retry, method unary[Request, Response], request Request) (Response, error) {
	var none Response
	if err := r.check(); err != nil {
		return none, err
	}
	if _, err := encode(request); err != nil {
		return none, err
	}
	for {
		node := r.client.nodes.pick(r.preferred, r.tried)
		ctx, cancel := context.WithDeadline(r.ctx, r.attemptDeadline())
		var reached peer.Peer
		var trailer metadata.MD
		response, err := method(node.stub, r.client.nodes.cluster.named(ctx), request, grpc.Peer(&reached), grpc.Trailer(&trailer))
		cancel()
		if err == nil {
			return response, nil
		}
		failure := failureOf(err)
		// gRPC itself says that a stream which was reset is overloaded, but only a node sends a trailer.
		if failure.Code == pb.Code_CODE_OUTCOME_UNKNOWN || failure.Code == pb.Code_CODE_OVERLOADED && len(trailer) == 0 {
			failure = lost(reached.Addr != nil, failure.Message)
			node.small.probe()
		}
		if err := r.after(node, failure); err != nil {
			return none, err
		}
	}
}

// encode refuses text that is not UTF-8, and a request so large that it might end a pipeline that
// other calls share.
func encode(request proto.Message) ([]byte, error) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInvalid, err)
	}
	if len(encoded) > 2*writeBytesMax {
		return nil, fmt.Errorf("%w: the request has %d bytes, and may have %d", ErrInvalid, len(encoded), writeBytesMax)
	}
	return encoded, nil
}
