package main

// What the clients of all databases share: connections, pacing and patience.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"stratum.example/stratum"
)

// The only limit of time that can fail a run. It is meant to tell a hang from a slow machine.
const hangTime = 4 * time.Minute

type node struct {
	ID, Table, Zookeeper, Etcd, HTTP string
	tableConn, etcdConn              *grpc.ClientConn
	pipeline                         *pipeline
}

var (
	nodes, gatewayNodes []*node
	tlsConfig           *tls.Config
	goClient            *stratum.Client
	isStopping          atomic.Bool
	workers             sync.WaitGroup
	lastVersions        sync.Map // Of each key, as somebody last read it. Conditions then hold often enough.
)

func connect(clusterFile string) {
	text, err := os.ReadFile(clusterFile)
	must(err)
	var cluster struct{ Nodes []*node }
	must(json.Unmarshal(text, &cluster))
	if nodes = cluster.Nodes; *certs != "" {
		tlsConfig, err = stratum.LoadTLS(*certs, "root")
		must(err)
	}
	var addresses []string
	for _, n := range nodes {
		n.Zookeeper, n.Etcd = shifted(n.Zookeeper), shifted(n.Etcd)
		n.tableConn, n.etcdConn, addresses = dial(n.Table), dial(n.Etcd), append(addresses, n.Table)
		n.pipeline = openPipeline(n.tableConn)
		if *gateways == "" || slices.Contains(strings.Split(*gateways, ","), n.ID) {
			gatewayNodes = append(gatewayNodes, n)
		}
	}
	goClient, err = stratum.New(stratum.Config{Nodes: addresses, TLS: tlsConfig})
	must(err)
}

func shifted(address string) string {
	host, port, err := net.SplitHostPort(address)
	must(err)
	return net.JoinHostPort(host, fmt.Sprint(idIn(port)+int64(*portShift)))
}

func dial(address string) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = credentials.NewTLS(tlsConfig)
	}
	reconnects := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.2, MaxDelay: 200 * time.Millisecond}
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(security), grpc.WithUnaryInterceptor(markNodeErrors),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<28)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnects, MinConnectTimeout: 2 * time.Second}))
	must(err)
	return conn
}

// A broken transport has the same codes as a node's refusal, but promises nothing.
var errFromNode = errors.New("said by the node")

func markNodeErrors(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	var trailer metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(options, grpc.Trailer(&trailer))...)
	if err != nil && len(trailer) > 0 {
		return fmt.Errorf("%w (%w)", err, errFromNode)
	}
	return err
}

func oneOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }
func oneIn(n int) bool            { return rand.IntN(n) == 0 }

// idIn is 0 for any other text.
func idIn(text string) int64 {
	id, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	return id
}

// valueOf is what a write stores in etcd or ZooKeeper. A few values are long, since large writes take another queue.
func valueOf(writer int64) string {
	if writer%101 == 0 {
		return fmt.Sprint(writer, strings.Repeat(" ", 70_000))
	}
	return fmt.Sprint(writer)
}

// writerOf is 0 for an empty value, and `none` for one that nobody wrote.
func writerOf(value string) int64 {
	if writer := idIn(value); value == "" || value == valueOf(writer) {
		return writer
	}
	return none
}

// pick notes its choice in the op, if there is one.
func pick(among []*node, o *Op) *node {
	n := oneOf(among...)
	if o != nil {
		o.Via = o.Via[max(0, len(o.Via)-100):] + n.ID + " "
	}
	return n
}

func within(ms int) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(ms)*time.Millisecond)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// Some calls are given up while they are under way.
func anyDeadline() context.Context { return within(oneOf(30, 300, 1000, 1000, 8000)) }

func nap(meanMs int) { time.Sleep(rand.N(2*time.Duration(meanMs)*time.Millisecond + 1)) }

// rest is the pause between a client's calls.
func rest(meanMs int) { nap(int(float64(meanMs) * *pace)) }

func loop(clients, pauseMs int, call func()) {
	for range clients {
		workers.Go(func() {
			for ; !isStopping.Load(); rest(pauseMs) {
				call()
			}
		})
	}
}

func eventually(holds func() bool) bool {
	for end := time.Now().Add(hangTime); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}

// insist ends the program if the call never succeeds.
func insist(what string, call func() error) {
	var err error
	if !eventually(func() bool { err = call(); return err == nil }) {
		must(fmt.Errorf("%s: %w", what, err))
	}
}
