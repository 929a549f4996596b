package main

// What the clients of all databases share: connections, pacing and patience.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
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
		n.tableConn, n.etcdConn, addresses = dial(n.Table), dial(n.Etcd), append(addresses, n.Table)
		if *gateways == "" || slices.Contains(strings.Split(*gateways, ","), n.ID) {
			gatewayNodes = append(gatewayNodes, n)
		}
	}
	goClient, err = stratum.New(stratum.Config{Nodes: addresses, TLS: tlsConfig})
	must(err)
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

func nap(meanMs int) { time.Sleep(rand.N(2 * time.Duration(meanMs) * time.Millisecond)) }

func loop(clients, pauseMs int, call func()) {
	for range clients {
		workers.Go(func() {
			for ; !isStopping.Load(); nap(pauseMs) {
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
