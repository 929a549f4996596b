package stratum

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "stratum.example/stratum/tablepb"
)

const (
	batchBytesMax = 256 << 10
	// Deadlines are checked once a tick, so that no call needs a timer.
	tick = 25 * time.Millisecond
	// A node that owes replies and answers not even a ping is avoided after quietMax, and its stream
	// is ended after silenceMax. A busy node's next streams get up to four times as long.
	quietMax   = 200 * time.Millisecond
	silenceMax = time.Second
	idleMax    = time.Minute

	// pingTag is that of a call that asks for nothing, which a node refuses at once.
	pingTag = 0
	// In table.proto, this is the number of Calls.calls, Replies.replies, Call.tag and Reply.tag.
	firstField = 1
)

var errIdle = errors.New("the link was idle")

// A stream is one connection of a link. It carries calls and replies still encoded, as the unknown
// fields of an empty message.
type stream struct {
	*link
	// isClosing keeps calls for the next stream. It is guarded by the link's lock.
	isClosing bool
	wasHeard  atomic.Bool
	// hasProgressed is set even if only a piece of a message has moved.
	hasProgressed atomic.Bool
}

// A refusal ends a stream only once the node has answered all that it has read.
type refusal struct {
	error
	code pb.Code
}

func streamEnd(err error) error {
	why := errors.New(status.Convert(err).Message())
	if code := failureOf(err).Code; code == pb.Code_CODE_DENIED || code == pb.Code_CODE_REFUSED {
		return refusal{why, code}
	}
	return why
}

// converse runs one stream. It returns nil if that was closed for being idle.
func (l *link) converse() error {
	ctx, end := context.WithCancelCause(l.life)
	s := &stream{link: l}
	var parts sync.WaitGroup
	parts.Go(func() { end(s.watch(ctx)) })
	pipeline, err := s.open(ctx)
	if err == nil {
		parts.Go(func() { s.send(ctx, pipeline) })
		err = s.receive(pipeline)
	}
	end(streamEnd(err))
	parts.Wait()
	if why := context.Cause(ctx); why != errIdle {
		return why
	}
	return nil
}

func (s *stream) open(ctx context.Context) (grpc.ClientStream, error) {
	connection, err := s.dial(ctx, observing(&s.hasProgressed))
	if err != nil {
		return nil, err
	}
	return pb.NewTableStoreClient(connection).Pipeline(ctx)
}

// send leaves it to receive to report why the stream has ended.
func (s *stream) send(ctx context.Context, pipeline grpc.ClientStream) {
	for {
		if batch := s.takeBatch(); len(batch) > 0 {
			calls := new(emptypb.Empty)
			calls.ProtoReflect().SetUnknown(batch)
			if pipeline.SendMsg(calls) != nil {
				return
			}
			continue
		}
		select {
		case <-s.queued:
			// Callers that were woken together then share a batch.
			runtime.Gosched()
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) takeBatch() (batch []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosing {
		return nil
	}
	if s.wantsPing {
		batch, s.wantsPing = appendCall(batch, pingTag, nil), false
	}
	for len(s.unsent) > 0 && len(batch) < batchBytesMax {
		c := s.unsent[0]
		s.unsent[0], s.unsent = nil, s.unsent[1:]
		if c.failure == nil {
			batch, c.wasSent = appendCall(batch, c.tag, c.request), true
		}
	}
	return batch
}

func appendCall(batch []byte, tag uint64, request []byte) []byte {
	batch = protowire.AppendTag(batch, firstField, protowire.BytesType)
	length := protowire.SizeTag(firstField) + protowire.SizeVarint(tag) + len(request)
	batch = protowire.AppendVarint(batch, uint64(length))
	batch = protowire.AppendTag(batch, firstField, protowire.VarintType)
	return append(protowire.AppendVarint(batch, tag), request...)
}

func (s *stream) receive(pipeline grpc.ClientStream) error {
	for {
		replies := new(emptypb.Empty)
		if err := pipeline.RecvMsg(replies); err != nil {
			return err
		}
		s.wasHeard.Store(true)
		for _, c := range s.match(replies.ProtoReflect().GetUnknown()) {
			close(c.done)
		}
		if s.isClogged(time.Now()) {
			return errors.New("replies came too late for seconds; send less at once")
		}
	}
}

func (s *stream) isClogged(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwanted.clogs(now)
}

// match gives each reply to its call, and returns those calls.
func (s *stream) match(replies []byte) (answered []*call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspect.Store(false)
	s.isOwedReply, s.failures = false, 0
	eachFirstField(replies, protowire.BytesType, func(field []byte) {
		reply, _ := protowire.ConsumeBytes(field)
		var tag uint64
		eachFirstField(reply, protowire.VarintType, func(field []byte) { tag, _ = protowire.ConsumeVarint(field) })
		if c := s.pending[tag]; c != nil {
			delete(s.pending, tag)
			c.reply, answered = reply, append(answered, c)
			s.unwanted.noteAwaited(tag)
		} else if tag != pingTag {
			s.unwanted.add(len(reply), s.lastTag)
		}
	})
	return answered
}

// eachFirstField visits the values of a message's first field, up to anything malformed.
func eachFirstField(message []byte, wanted protowire.Type, visit func([]byte)) {
	for len(message) > 0 {
		number, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return
		}
		if number == firstField && kind == wanted {
			visit(message[protowire.SizeTag(firstField):length])
		}
		message = message[length:]
	}
}

// watch loses overdue calls, and returns when the stream is to end. It counts time in ticks, so
// that a pause of this process is not taken for the node's silence.
func (s *stream) watch(ctx context.Context) error {
	var silence, stall, idleness time.Duration
	for ticks := time.Tick(tick); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		switch {
		case s.wasHeard.Swap(false):
			silence, idleness = 0, 0
		case len(s.pending) > 0 || s.isOwedReply:
			silence, idleness = silence+tick, 0
			s.ping()
		default:
			idleness += tick
		}
		if stall = min(silence, stall+tick); s.hasProgressed.Swap(false) {
			stall = 0
		}
		s.expire(silence >= quietMax)
		s.isClosing = idleness >= idleMax
		isDead := stall >= silenceMax<<min(s.failures, 2)
		s.mu.Unlock()
		if isDead {
			return fmt.Errorf("the node said nothing for %v", silence)
		} else if idleness >= idleMax {
			return errIdle
		}
	}
}

// expire needs the lock.
func (s *stream) expire(isQuiet bool) {
	if isQuiet {
		s.suspect.Store(true)
	}
	now := time.Now()
	for _, c := range s.pending {
		if now.After(c.deadline) || isQuiet && c.isHasty {
			s.lose(c, "no reply came in time")
		}
	}
}
