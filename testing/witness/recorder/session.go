package main

// Sessions give a table's writes their IDs, and retry them by hand.

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	pb "stratum.example/stratum/tablepb"
)

type session struct {
	token    []byte
	requests uint64
}

// nextID is nil if no session can be opened. The last `window` requests may be sent again.
func (s *session) nextID(window uint64) *pb.WriteId {
	if s.token == nil {
		opened, err := anyTables(nil).OpenSession(within(1000), &pb.OpenSessionRequest{})
		if err != nil {
			return nil
		}
		s.token, s.requests = opened.Session, 0
	}
	s.requests++
	return &pb.WriteId{Session: s.token, Request: s.requests, SettledBelow: max(s.requests, window) - window}
}

// send records a write with all of its tries. One that may be tried several times has an ID, and so may also go to two nodes at once.
func (s *session) send(o *Op, tries int, try func(o *Op) error) {
	defer done(o)
	if tries == 1 || o.Kind == "retry" || !oneIn(4) {
		s.repeat(o, tries, try)
		return
	}
	twin := *o
	var both sync.WaitGroup
	both.Go(func() { nap(oneOf(0, 1, 5)); new(session).repeat(&twin, 1, try) })
	s.repeat(o, tries, try)
	both.Wait()
	// Whichever has learnt more stands for the write, and the other for a retry of it.
	if !o.isAnswered() && twin.Outcome != Refused {
		*o, twin = twin, *o
	}
	if twin.isAnswered() || o.Outcome == OK {
		twin.ID, twin.Kind, twin.RetryOf = ids.Add(1), "retry", o.ID
		done(&twin)
	}
}

// repeat tries for as long as that can help. A try that is answered sets the outcome.
func (s *session) repeat(o *Op, tries int, try func(o *Op) error) {
	defer func() { o.End = now() }()
	isInDoubt := false
	for end := time.Now().Add(hangTime); tries > 0; tries-- {
		o.SentAt = now()
		err := try(o)
		if err == nil {
			return
		}
		code := status.Code(err)
		o.Err, o.IsOverQuota = err.Error(), o.IsOverQuota || strings.Contains(err.Error(), "quota")
		if code == codes.Aborted {
			expect("fencing", o.Token < fencingToken.Load(), "a write was fenced, and there is no higher token", o)
		}
		isFinal := slices.Contains([]codes.Code{codes.FailedPrecondition, codes.Aborted, codes.InvalidArgument, codes.NotFound, codes.PermissionDenied, codes.Unimplemented}, code)
		isRefused := errors.Is(err, errFromNode) && (isFinal || code == codes.Unavailable || code == codes.ResourceExhausted)
		if isInDoubt = isInDoubt || !isRefused; code == codes.FailedPrecondition {
			s.token = nil
		}
		if isFinal || !expect("service", time.Now().Before(end), "a write gets no answer", o) {
			break
		}
		if tries > 5 {
			nap(30)
		}
	}
	if !isInDoubt {
		o.Outcome = Refused
	}
}
