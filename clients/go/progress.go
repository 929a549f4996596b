package stratum

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// An observedConn tells whether it carries anything, since one message may take seconds to cross it.
type observedConn struct {
	net.Conn
	// hasProgressed is set when bytes arrive, and when a write that had to wait goes on. Any other
	// write proves nothing, since a buffer takes it whether or not the node is there.
	hasProgressed *atomic.Bool
}

func observing(hasProgressed *atomic.Bool) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return observedConn{connection, hasProgressed}, nil
	})
}

func (c observedConn) Read(bytes []byte) (int, error) {
	count, err := c.Conn.Read(bytes)
	c.hasProgressed.Store(true)
	return count, err
}

func (c observedConn) Write(bytes []byte) (int, error) {
	began := time.Now()
	count, err := c.Conn.Write(bytes)
	if time.Since(began) >= time.Millisecond {
		c.hasProgressed.Store(true)
	}
	return count, err
}
