package stratum

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	pb "stratum.example/stratum/tablepb"
)

const (
	// callPatience is how long one node gets for a call before another is tried.
	callPatience = time.Second
	// adminPatience is the same for what waits for every shard, or starts new ones.
	adminPatience = 5 * time.Second

	pauseMin           = 4 * time.Millisecond
	overloadedPauseMin = 64 * time.Millisecond
	pauseMax           = 500 * time.Millisecond
	// triedMax failed nodes are avoided. After that, the first is worth another try.
	triedMax = 4
	// backingOffMax calls may wait out overload at once, so that retries cannot swamp a cluster.
	// A large write counts as one call for each smallBytesMax, since a node must read it to refuse it.
	backingOffMax = 1024
	// That is too few for the backlog that a busy client has after a failover. So successes also save
	// up retries, which in a lasting overload add a tenth at most.
	successesForARetry = 10
	successesMax       = successesForARetry * 16 << 10
)

type effect bool

const (
	reads   effect = false
	changes effect = true
)

// A retry is one call's attempts: whether to try again, when, and what is known of the outcome.
type retry struct {
	ctx      context.Context
	client   *Client
	effect   effect
	patience time.Duration
	deadline time.Time
	// preferred has the nodes that a unary call asks first.
	preferred []*node
	// tried has the nodes that failed most lately.
	tried    []*node
	failures int
	// unanswered counts the attempts that may have taken effect.
	unanswered int
	// requestBytes is zero for a call that is never large.
	requestBytes int
	// backingOff is what the call has added to its client's count.
	backingOff int64
}

func (c *Client) retry(ctx context.Context, effect effect, patience time.Duration) retry {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(c.timeout)
	}
	return retry{ctx: ctx, client: c, effect: effect, patience: patience, deadline: deadline}
}

func (r *retry) end() {
	if r.backingOff > 0 {
		r.client.backingOff.Add(-r.backingOff)
	}
}

// mayBackOff takes room for the rest of the call, or else pays for one retry.
func (r *retry) mayBackOff() bool {
	calls := int64(max(1, (r.requestBytes+smallBytesMax-1)/smallBytesMax))
	if r.backingOff == 0 && addWithin(&r.client.backingOff, calls, backingOffMax) {
		r.backingOff = calls
	}
	return r.backingOff > 0 || addWithin(&r.client.successes, -calls*successesForARetry, successesMax)
}

func (c *Client) noteSuccess() {
	addWithin(&c.successes, 1, successesMax)
}

// addWithin changes nothing unless the sum is from zero to limit, and says whether it is.
func addWithin(count *atomic.Int64, delta, limit int64) bool {
	for {
		old := count.Load()
		if old+delta < 0 || old+delta > limit {
			return false
		} else if count.CompareAndSwap(old, old+delta) {
			return true
		}
	}
}

// attemptDeadline gives each attempt longer than the last, so that a slow call does get done.
func (r *retry) attemptDeadline() time.Time {
	return time.Now().Add(min(time.Until(r.deadline), r.patience*time.Duration(r.unanswered+1)))
}

func (r *retry) mayHaveChanged() bool {
	return r.effect == changes && r.unanswered > 0
}

// verdict is the call's error. A failure speaks only of its own attempt, and an earlier one may
// have gone through before the table, the right or the lock was lost.
func (r *retry) verdict(refusal error) error {
	if r.mayHaveChanged() {
		return ErrOutcomeUnknown
	}
	return refusal
}

// check fails if the caller has given up, or has closed the client.
func (r *retry) check() error {
	if r.client.life.Err() != nil {
		return fmt.Errorf("%w: the client is closed", r.verdict(ErrInvalid))
	}
	if err := r.ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", r.verdict(ErrRefused), err)
	}
	return nil
}

// after waits until it is time for another attempt, or says why there will be none.
func (r *retry) after(node *node, failure *pb.Failure) error {
	r.client.nodes.noteFailure(node.address, failure.Message)
	why := node.address + ": " + failure.Message
	// It is the answer that the session keeps, so it speaks of every attempt.
	if rest, isDuplicate := strings.CutPrefix(failure.Message, duplicate); isDuplicate && failure.Code == pb.Code_CODE_INVALID {
		return fmt.Errorf("%w%s", ErrDuplicate, rest)
	}
	if final := finalErrors[failure.Code]; final != nil {
		return fmt.Errorf("%w: %s", r.verdict(final), failure.Message)
	}
	switch failure.Code {
	case pb.Code_CODE_REFUSED:
	case pb.Code_CODE_SESSION_EXPIRED:
		if r.mayHaveChanged() {
			return fmt.Errorf("%w: %s", ErrOutcomeUnknown, why)
		}
	case pb.Code_CODE_OVERLOADED:
		// A write in doubt goes on regardless, since only an answer can settle it.
		if !r.mayBackOff() && !r.mayHaveChanged() {
			return fmt.Errorf("%w: %s", ErrOverloaded, why)
		}
	default: // That includes any code that is newer than this client.
		r.unanswered++
	}
	// Another node would only add a write to the same log's queue.
	if failure.Code != pb.Code_CODE_OVERLOADED || r.effect == reads {
		if len(r.tried) == triedMax {
			r.tried = r.tried[:0]
		}
		r.tried = append(r.tried, node)
	}
	pause := r.pause(failure.Code)
	if failure.RetryAfterMs > 0 && !r.mayHaveChanged() {
		pause = time.Duration(failure.RetryAfterMs) * time.Millisecond
	}
	select {
	case <-time.After(min(pause, time.Until(r.deadline))):
	case <-r.ctx.Done():
	case <-r.client.life.Done():
	}
	r.failures++
	if time.Until(r.deadline) <= 0 {
		return fmt.Errorf("%w: %w: %s", r.verdict(ErrRefused), context.DeadlineExceeded, why)
	}
	return r.check()
}

// pause is none at first, when most likely just one node is in trouble. Then it doubles.
func (r *retry) pause(code pb.Code) time.Duration {
	first := pauseMin
	if code == pb.Code_CODE_OVERLOADED {
		first = overloadedPauseMin
	} else if r.failures == 0 {
		return 0
	}
	return jitter(min(pauseMax, first<<min(r.failures, 8)))
}

// jitter keeps clients that failed together from coming back together.
func jitter(pause time.Duration) time.Duration {
	return pause - rand.N(pause/2)
}
