// Holds the key-value store to etcd's behaviour, through the official Go client. The tests in
// stratum/tests/processes/kv.rs run it; each command exits with 0 only if all was well.
//
//	differential STRATUM ETCD [SEED [CALLS]]   random calls to two empty servers
//	recipes ENDPOINTS [MEMBERS]                the concurrency package, and large things
//	streams ENDPOINTS                          RangeStream beside Range, as the user app
//	names METHODS DESCRIPTORS                  the gateway's names in JSON beside etcd's
//	load ENDPOINTS                             checked load, until standard input ends
//	timing ENDPOINTS JOB SIZE [RATE]           one job of scripts/etcd-speed
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

var ctx = context.Background()

func main() {
	time.AfterFunc(10*time.Minute, func() { panic("it is stuck") })
	number := func(index, usual int) int {
		if len(os.Args) <= index {
			return usual
		}
		return must(strconv.Atoi(os.Args[index]))
	}
	switch os.Args[1] {
	case "differential":
		differential(os.Args[2], os.Args[3], number(4, 1), number(5, 4000))
	case "streams":
		streams(os.Args[2])
	case "recipes":
		endpoints := strings.Split(os.Args[2], ",")
		recipes(endpoints, number(3, len(endpoints)))
	case "names":
		names(os.Args[2], os.Args[3])
	case "load":
		load(strings.Split(os.Args[2], ","))
	case "timing":
		timing(strings.Split(os.Args[2], ","), os.Args[3], number(4, 1), number(5, 0))
	default:
		panic("the commands are differential, recipes, streams, names, load and timing")
	}
}

func connect(endpoints []string, options ...grpc.DialOption) *etcd.Client {
	return must(etcd.New(etcd.Config{Endpoints: endpoints, DialOptions: options, Logger: zap.NewNop(), MaxCallSendMsgSize: 16 << 20}))
}

// On a starved machine either server may refuse a call. These two refusals change nothing, so that
// one call is sent again, and its answer is judged like any other.
var againIfRefused = grpc.WithChainUnaryInterceptor(
	func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		for ; ; time.Sleep(100 * time.Millisecond) {
			err := invoke(ctx, method, request, reply, conn, options...)
			if known := rpctypes.Error(err); known != rpctypes.ErrNoLeader && known != rpctypes.ErrTooManyRequests {
				return err
			}
			fmt.Println(method, "was refused:", err)
		}
	})

func must[T any](value T, err error) T {
	expect(err == nil, "%v", err)
	return value
}

func expect(holds bool, format string, details ...any) {
	if !holds {
		panic(fmt.Sprintf(format, details...))
	}
}

// Tries until it succeeds.
func retry[T any](attempt func(context.Context) (T, error)) T {
	for ; ; time.Sleep(50 * time.Millisecond) {
		limited, cancel := context.WithTimeout(ctx, 10*time.Second)
		value, err := attempt(limited)
		cancel()
		if err == nil {
			return value
		}
	}
}
