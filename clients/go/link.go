package stratum

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "stratum.example/stratum/tablepb"
)

const (
	redialPause = 50 * time.Millisecond
	// With no call to carry, the pause before a node is probed doubles after each failure, up to this.
	probePauseMax = 2 * time.Second
)

type dialer func(context.Context, ...grpc.DialOption) (*grpc.ClientConn, error)

// A link is one pipeline to one node. It opens when it is needed, and closes when it is idle. This
// file has its calls, and stream.go has what moves them.
type link struct {
	life context.Context
	dial dialer
	// noteFailure is told why a stream broke, even one that carried no call.
	noteFailure func(message string)
	// suspect is set if the last stream broke or this one is quiet, until the node is heard from.
	suspect atomic.Bool
	// queued wakes the sender.
	queued chan struct{}

	mu      sync.Mutex
	lastTag uint64
	// pending has the calls that await replies. Whoever removes one must give it its result.
	pending map[uint64]*call
	// unsent may have calls that are no longer pending, which are not to be sent.
	unsent    []*call
	wantsPing bool
	// isOwedReply is set from a ping until any reply comes.
	isOwedReply bool
	isRunning   bool
	nextProbe   time.Time
	// failures counts the streams that have broken since the node was last heard.
	failures int
	unwanted unwanted
}

type call struct {
	// request is a pb.Call without its tag.
	request  []byte
	deadline time.Time
	// isHasty has the call lost as soon as the node becomes suspect.
	isHasty bool

	tag     uint64
	wasSent bool
	// Either reply, which is a pb.Reply, or failure is set before done is closed.
	reply   []byte
	failure *pb.Failure
	done    chan struct{}
}

func newLink(life context.Context, dial dialer, noteFailure func(string)) *link {
	return &link{life: life, dial: dial, noteFailure: noteFailure, queued: make(chan struct{}, 1), pending: map[uint64]*call{}}
}

// do makes one attempt. Its caller's goroutine decodes the reply, so that a link is no bottleneck.
func (l *link) do(ctx context.Context, c *call) (*pb.Reply, *pb.Failure) {
	c.done = make(chan struct{})
	l.mu.Lock()
	l.lastTag++
	c.tag = l.lastTag
	l.pending[c.tag], l.unsent = c, append(l.unsent, c)
	l.wake()
	l.mu.Unlock()

	select {
	case <-c.done:
	case <-ctx.Done():
		l.mu.Lock()
		if l.pending[c.tag] != nil {
			l.lose(c, "no reply came in time")
		}
		l.mu.Unlock()
		<-c.done
	}
	if c.failure != nil {
		return nil, c.failure
	}
	reply := new(pb.Reply)
	if err := proto.Unmarshal(c.reply, reply); err != nil {
		return nil, lost(true, err.Error())
	}
	return reply, reply.GetFailure()
}

// isSuspect says whether the node is better avoided. While it is, asking has it probed.
func (l *link) isSuspect() bool {
	if !l.suspect.Load() {
		return false
	}
	l.probe()
	return true
}

// probe finds out whether the node answers, unless that was tried lately.
func (l *link) probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.nextProbe) {
		l.ping()
	}
}

// ping needs the lock. One at a time is enough, since a stream loses nothing.
func (l *link) ping() {
	if !l.isOwedReply {
		l.wantsPing, l.isOwedReply = true, true
		l.wake()
	}
}

// wake needs the lock.
func (l *link) wake() {
	if !l.isRunning {
		l.isRunning = true
		go l.run()
	}
	select {
	case l.queued <- struct{}{}:
	default:
	}
}

// lose needs the lock, and a call that is pending.
func (l *link) lose(c *call, why string) {
	l.fail(c, lost(c.wasSent, why))
}

// fail needs the lock, and a call that is pending.
func (l *link) fail(c *call, failure *pb.Failure) {
	delete(l.pending, c.tag)
	l.unwanted.noteLost(c.tag)
	c.failure = failure
	close(c.done)
}

// run opens one stream after another, for as long as there is something to send.
func (l *link) run() {
	for isWanted := true; isWanted; {
		if err := l.converse(); err != nil {
			l.suspect.Store(true)
			l.noteFailure(err.Error())
			l.mu.Lock()
			refused, isRefused := err.(refusal)
			for _, c := range l.pending {
				if isRefused {
					l.fail(c, &pb.Failure{Code: refused.code, Message: err.Error()})
				} else {
					l.lose(c, err.Error())
				}
			}
			l.unsent, l.wantsPing, l.isOwedReply = nil, false, false
			l.failures++
			l.nextProbe = time.Now().Add(jitter(min(probePauseMax, redialPause<<min(l.failures, 8))))
			l.mu.Unlock()
			time.Sleep(jitter(redialPause))
		}
		l.mu.Lock()
		isWanted = len(l.pending) > 0 || l.wantsPing
		l.isRunning, l.unwanted = isWanted, unwanted{}
		l.mu.Unlock()
	}
}
