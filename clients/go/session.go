package stratum

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "stratum.example/stratum/tablepb"
)

// A session numbers writes, so that the cluster can tell a retry from a new write.
type session struct {
	id []byte

	mu           sync.Mutex
	settledBelow uint64
	// settled says, of each request from settledBelow on, whether it will never be sent again.
	settled []bool
}

func (s *session) begin() *pb.WriteId {
	s.mu.Lock()
	defer s.mu.Unlock()
	request := s.settledBelow + uint64(len(s.settled))
	s.settled = append(s.settled, false)
	return &pb.WriteId{Session: s.id, Request: request, SettledBelow: s.settledBelow}
}

// settle lets a later write tell the cluster to forget this one's answer.
func (s *session) settle(request uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settled[request-s.settledBelow] = true
	for len(s.settled) > 0 && s.settled[0] {
		s.settled = s.settled[1:]
		s.settledBelow++
	}
}

// liveSession opens one if there is none.
func (c *Client) liveSession(ctx context.Context, deadline time.Time) (*session, error) {
	if live := c.session.Load(); live != nil {
		return live, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case c.opening <- struct{}{}:
		defer func() { <-c.opening }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w: no node opened a session", ErrRefused, ctx.Err())
	}
	if live := c.session.Load(); live != nil {
		return live, nil
	}
	r := c.retry(ctx, reads, callPatience)
	if opener := c.opener.Load(); opener != nil {
		r.preferred = []*node{opener}
	}
	opened, err := ask(r, pb.TableStoreClient.OpenSession, &pb.OpenSessionRequest{})
	if err != nil {
		return nil, err
	}
	live := &session{id: opened.Session, settledBelow: 1}
	c.session.Store(live)
	return live, nil
}
