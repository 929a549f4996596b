package stratum

import (
	"testing"
	"time"

	pb "stratum.example/stratum/tablepb"
)

func TestOnlyAWriteInDoubtWaitsOutOverloadOnceManyCallsDo(t *testing.T) {
	client := must(New(Config{Nodes: []string{"n1.invalid:1"}, Timeout: time.Hour}))
	defer client.Close()
	node, overloaded := client.nodes.known[0], &pb.Failure{Code: pb.Code_CODE_OVERLOADED}
	client.backingOff.Store(backingOffMax - 1)
	var last, excess, inDoubt retry
	for _, r := range []*retry{&last, &excess, &inDoubt} {
		*r = client.retry(t.Context(), changes, callPatience)
	}
	ok(last.after(node, overloaded))
	expect(t, len(last.tried), 0)
	expectError(t, excess.after(node, overloaded), ErrOverloaded)
	ok(inDoubt.after(node, lost(true, "no reply")))
	ok(inDoubt.after(node, overloaded))
	for _, r := range []*retry{&last, &excess, &inDoubt} {
		r.end()
	}
	expect(t, client.backingOff.Load(), backingOffMax-1)
}

func TestALargeWriteCountsAsManyCallsThatWaitOutOverload(t *testing.T) {
	client := must(New(Config{Nodes: []string{"n1.invalid:1"}, Timeout: time.Hour}))
	defer client.Close()
	client.backingOff.Store(backingOffMax - 6)
	large := client.retry(t.Context(), changes, callPatience)
	large.requestBytes = 200_000
	expectError(t, large.after(client.nodes.known[0], &pb.Failure{Code: pb.Code_CODE_OVERLOADED}), ErrOverloaded)
	large.end()
	expect(t, client.backingOff.Load(), backingOffMax-6)
}

func TestTenSuccessesSaveUpOneMoreRetryAndOnlySoManyAreKept(t *testing.T) {
	client := must(New(Config{Nodes: []string{"n1.invalid:1"}}))
	defer client.Close()
	client.backingOff.Store(backingOffMax)
	for successes, saved := range map[int]int{50_000: 5000, 0: 0, 1_000_000: 16_384} {
		for range successes {
			client.noteSuccess()
		}
		r, retries := client.retry(t.Context(), reads, callPatience), 0
		for r.mayBackOff() {
			retries++
		}
		expect(t, retries, saved)
	}
}

func TestAStreamIsCloggedOnlyWhileItBringsMuchThatNobodyAwaits(t *testing.T) {
	s := &stream{link: newLink(t.Context(), nil, nil)}
	late := func(bytes int) {
		s.match(appendCall(nil, 1, must(encode(&pb.Reply{Response: &pb.Reply_Scan{Scan: &pb.ScanResponse{Next: make([]byte, bytes)}}}))))
	}
	later := time.Now().Add(time.Hour)
	late(100)
	expect(t, s.isClogged(later), false)
	late(cloggedBytesMin)
	expect(t, s.isClogged(s.unwanted.all.since), false)
	expect(t, s.isClogged(later), true)
	s.pending[2] = &call{}
	expect(t, len(s.match(appendCall(nil, 2, nil))), 1)
	expect(t, s.isClogged(later), false)
}

func TestAwaitedRepliesDoNotKeepAStreamBehindWhichNewCallsTimeOut(t *testing.T) {
	s := &stream{link: newLink(t.Context(), nil, nil)}
	large := must(encode(&pb.Reply{Response: &pb.Reply_Scan{Scan: &pb.ScanResponse{Next: make([]byte, 1<<20)}}}))
	later := time.Now().Add(time.Hour)
	s.lastTag = 100
	for tag := uint64(2); tag < 20; tag += 2 {
		s.pending[tag] = &call{}
		s.match(appendCall(appendCall(nil, tag-1, large), tag, large))
	}
	timeOut := func(tag uint64) {
		s.pending[tag] = &call{tag: tag, done: make(chan struct{})}
		s.expire(false)
	}
	timeOut(100)
	expect(t, s.isClogged(later), false)
	timeOut(101)
	expect(t, s.isClogged(later), true)
	s.pending[102] = &call{}
	s.match(appendCall(nil, 102, nil))
	expect(t, s.isClogged(later), false)
}

func TestACallThatIsLostInTheQueueIsRefusedAndNeverSent(t *testing.T) {
	s := &stream{link: newLink(t.Context(), nil, nil)}
	queue := func(tag uint64) *call {
		c := &call{tag: tag, done: make(chan struct{})}
		s.pending[tag], s.unsent = c, append(s.unsent, c)
		return c
	}
	sent := queue(1)
	expect(t, s.takeBatch(), appendCall(nil, 1, nil))
	queued := queue(2)
	s.expire(false)
	expect(t, sent.failure.Code, pb.Code_CODE_OUTCOME_UNKNOWN)
	expect(t, queued.failure.Code, pb.Code_CODE_REFUSED)
	expect(t, s.takeBatch(), nil)
}
