package main

// Clients of ZooKeeper subtrees. A tree's owner pipelines, and holds each reply against the model. Others watch the tree, in every way.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

func (t *Tree) paths() (all []string) {
	for _, it := range []string{"", "/a", "/b", "/a/x", "/a/y", "/b/x", "/a/x/z", "/queue"} {
		all = append(all, t.Root+it)
	}
	return all
}

func (t *Tree) drawRead() TreeRead {
	read := TreeRead{Op: oneOf(opGetData, opGetData, opGetData, opExists, opExists, opGetChildren2, opGetChildren2, opMultiRead), Path: oneOf(t.paths()...)}
	for read.Op == opMultiRead && len(read.Parts) < 3 {
		read.Parts = append(read.Parts, TreeRead{Op: opGetData, Path: oneOf(t.paths()...)})
	}
	return read
}

func (read *TreeRead) take(reply *jute) {
	switch {
	case read.Code != 0:
		return
	case read.Op == opMultiRead:
		for i := range read.Parts {
			if op, _ := reply.takeInt(), reply.take(5); op == -1 {
				read.Parts[i].Code = reply.takeInt()
			}
			read.Parts[i].take(reply)
		}
		return
	case read.Op == opGetData:
		read.Writer = writerOf(reply.takeText())
	case read.Op == opGetChildren2:
		read.Children = slices.Sorted(slices.Values(reply.takeTexts()))
	}
	read.Stat = reply.takeStat()
}

func (read TreeRead) call(then func(TreeRead)) zkCall {
	body := jute{}.text(read.Path).flag(read.SetsWatch)
	if read.Op == opMultiRead {
		body = nil
		for _, part := range read.Parts {
			body = body.step(part.Op).text(part.Path).flag(false)
		}
		body = body.endMulti()
	}
	return zkCall{read.Op, body, func(code int, reply jute) {
		if read.Code = code; code != errOverQuota && expect("service", code == 0 || code == errNoNode, "zk: a valid read was rejected", read) {
			read.take(&reply)
			then(read)
		}
	}}
}

// drawWrite mostly gives one that succeeds in this state.
func (t *Tree) drawWrite(s treeState) TreeWrite {
	w := TreeWrite{Op: opCreate, Path: oneOf(t.paths()...), Writer: ids.Add(1), IfVersion: anyVersion}
	n, exists := s[w.Path]
	switch names, isQueue := s.children(w.Path), exists && strings.HasSuffix(w.Path, "/queue"); {
	case isQueue && len(names) > 2:
		w.Op, w.Path = opDelete, w.Path+"/"+names[0]
		return w
	case isQueue:
		w.Path, w.IsSequential = w.Path+"/s", true
	case w.Path == t.Root:
		w.Op = opSetData
	case exists != oneIn(20):
		w.Op = oneOf(opSetData, opDelete)
	}
	if oneIn(4) {
		w.IfVersion = n.version + oneOf(0, 0, 0, 1)
	}
	return w
}

func (w TreeWrite) appendTo(b jute) jute {
	switch {
	case w.Op == opDelete:
		return b.text(w.Path).int(w.IfVersion)
	case w.Op == opSetData:
		return b.text(w.Path).text(valueOf(w.Writer)).int(w.IfVersion)
	case w.IsSequential:
		return b.create(w.Path, valueOf(w.Writer), sequential)
	}
	return b.create(w.Path, valueOf(w.Writer), persistent)
}

type treeOwner struct {
	*Tree
	z          *zkSession
	unanswered []*TreeStep
	isLost     bool // The model no longer follows the tree.
}

func (o *treeOwner) expect(isRight bool, what string, evidence ...any) {
	o.isLost = o.isLost || !expect("trees", isRight, what, append(evidence, o.z.via, o.state())...)
}

func (o *treeOwner) write(writes []TreeWrite) zkCall {
	step, op, body := &TreeStep{Start: now(), Writes: writes}, writes[0].Op, writes[0].appendTo(nil)
	if len(writes) > 1 || oneIn(10) {
		op, body = opMulti, nil
		for _, w := range writes {
			body = w.appendTo(body.step(w.Op))
		}
		body = body.endMulti()
	}
	o.unanswered = append(o.unanswered, step)
	return zkCall{op, body, func(code int, reply jute) {
		if step.End, o.unanswered = now(), o.unanswered[1:]; op == opMulti {
			code = multiError(code, reply)
		}
		if o.isLost || code == errOverQuota && *mayRefuse {
			return
		}
		o.expect(code == o.extend(step), "zk: a write's answer is not the model's", code, writes)
		switch {
		case code != 0 || o.isLost:
		case op == opSetData:
			read := TreeRead{Op: opExists, Path: writes[0].Path, Stat: reply.takeStat()}
			o.expect(o.fits(o.state(), read), "zk: a write's stat is not the model's", read)
			step.Zxid = read.Stat.Changed
		case op == opCreate:
			name := reply.takeText()
			o.expect(name == step.events[0].Path, "zk: a node has another name", name, step.events)
		}
	}}
}

func (o *treeOwner) drawCalls() (calls []zkCall) {
	guess := o.state()
	for range oneOf(1, 1, 1+rand.IntN(12)) {
		if oneIn(3) {
			calls = append(calls, o.drawRead().call(func(read TreeRead) {
				o.expect(o.fits(o.state(), read), "zk: a session's read is not of its own last write", read)
			}))
			continue
		}
		var writes []TreeWrite
		next := guess
		for range oneOf(1, 1, 1, 1, 2, 3) {
			writes = append(writes, o.drawWrite(next))
			next, _, _ = guess.after(0, writes)
		}
		guess, calls = next, append(calls, o.write(writes))
	}
	return calls
}

// settle finds out which unanswered writes took effect. By the session's next read they have or never will, and they must be the first ones.
func (o *treeOwner) settle() {
	whole, known := TreeRead{Op: opMultiRead}, len(o.Steps)
	o.isLost = !expect("service", eventually(func() bool {
		var reads []zkCall
		for _, path := range o.paths() {
			for _, op := range []int{opGetData, opGetChildren2} {
				reads = append(reads, TreeRead{Op: op, Path: path}.call(func(read TreeRead) { whole.Parts = append(whole.Parts, read) }))
			}
		}
		whole.Parts = nil
		return o.z.connectOrRenew() && o.z.pipeline(3*time.Second, reads...) && len(whole.Parts) == len(reads)
	}), "zk: a tree cannot be read")
	var sent [][]TreeWrite
	for _, step := range o.unanswered {
		if step.End, sent = now(), append(sent, step.Writes); !o.fits(o.state(), whole) {
			o.extend(step)
		}
	}
	if o.unanswered = nil; !o.fits(o.state(), whole) {
		o.Steps = o.Steps[:known]
		o.expect(*mayRefuse, "zk: a lost connection left no prefix of its writes", sent, whole)
		o.isLost = true
	}
}

// ownTree makes a tree, and writes to it for as long as it knows its state.
func ownTree(current *atomic.Pointer[Tree]) {
	o := &treeOwner{Tree: newTree(fmt.Sprint("/tree", ids.Add(1))), z: &zkSession{}}
	defer o.z.disconnect()
	zkCreate("", o.Root)
	current.Store(o.Tree)
	for ; !o.isLost && !isStopping.Load(); rest(40) {
		if oneIn(150) {
			o.z.disconnect()
		}
		if o.z.connectOrRenew() && !o.z.pipeline(oneOf[time.Duration](3, 50, 500, 4000, 4000, 4000)*time.Millisecond, o.drawCalls()...) && !o.isLost {
			o.settle()
		}
	}
	withRecord(func() { record.Trees = append(record.Trees, o.Tree) })
}

func (t *Tree) watch() {
	z, w := &zkSession{}, &TreeWatcher{Mode: oneOf(recursiveMode, persistentMode, oneTimeMode, oneTimeMode), Sent: now()}
	z.onEvent = func(kind int, path string) {
		w.Heard = append(w.Heard, Heard{Sent: now(), At: now(), Via: z.via, Event: &TreeEvent{kind, path}})
	}
	if w.Mode == recursiveMode {
		w.Path, z.recursivePaths = t.Root, []string{t.Root}
	} else if w.Mode == persistentMode {
		w.Path, z.persistentPaths = t.Root+"/a", []string{t.Root + "/a"}
	}
	defer z.disconnect()
	if !z.connect() || !z.addWatches() {
		return
	}
	w.Since = now()
	for end, pauseMs := now()+rand.Int64N(25*second), oneOf(20, 60, 400); now() < end && !z.isExpired && !isStopping.Load(); rest(pauseMs) {
		if w.Mode == oneTimeMode && oneIn(30) {
			z.disconnect()
		}
		if z.conn == nil && w.Mode != oneTimeMode {
			break
		} else if z.conn == nil && z.connect() {
			w.Heard = append(w.Heard, Heard{Sent: now(), At: now(), Via: z.via})
		}
		if z.conn != nil {
			z.pipeline(oneOf(time.Second, 10*time.Second, 10*time.Second), t.drawLooks(z, w)...)
		}
	}
	z.onEvent = nil
	withRecord(func() { t.Watchers = append(t.Watchers, w) })
}

func (t *Tree) drawLooks(z *zkSession, w *TreeWatcher) (calls []zkCall) {
	for range oneOf(1, 1, 4) {
		read, sent := t.drawRead(), now()
		read.SetsWatch = w.Mode == oneTimeMode && read.Op != opMultiRead && !oneIn(3)
		calls = append(calls, read.call(func(read TreeRead) {
			w.Heard = append(w.Heard, Heard{Sent: sent, At: now(), Via: z.via, Read: &read})
			if kind, isSet := read.watchSet(); isSet {
				z.armed[oneTimeWatch{kind, read.Path}] = 0
			}
		}))
	}
	return calls
}

// zkMortal makes a node with a TTL, may renew it, and looks until it is gone.
func zkMortal(z *zkSession) {
	path, ttlMs, aliveUntil := fmt.Sprint("/mortal", ids.Add(1)), oneOf[int64](20, 200, 1500), int64(0)
	call := zkCall{op: opCreateTTL, body: jute{}.create(path, "", withTTL).long(ttlMs)}
	for renewals := oneOf(0, 1, 4); z.connectOrRenew() && !isStopping.Load(); nap(int(ttlMs / 6)) {
		sent := now()
		call.onReply = func(code int, reply jute) {
			if code == errNoNode {
				expect("ttls", now() >= aliveUntil-clockSlackMs*1000, "zk: a node expired early", path, ttlMs, aliveUntil, z.via)
				aliveUntil = 0
			} else if code == 0 && call.op != opExists {
				aliveUntil = sent + ttlMs*1000
			}
			if code == 0 && call.op == opSetData && !*wrongClocks {
				lagMs := sent/1000 - reply.takeStat().ChangedMs
				expect("times", lagMs < lagMsMax, "zk: a write's time is over a second behind", path, lagMs, z.via)
			}
		}
		if z.pipeline(5*time.Second, call); aliveUntil == 0 {
			return
		}
		if call = (zkCall{op: opExists, body: jute{}.text(path).flag(false)}); renewals > 0 && oneIn(3) {
			call, renewals = zkCall{op: opSetData, body: jute{}.text(path).text("").int(anyVersion)}, renewals-1
		}
	}
}

func startTrees() {
	for range 3 {
		var current atomic.Pointer[Tree]
		loop(1, 50, func() { ownTree(&current) })
		loop(6, 30, func() {
			if t := current.Load(); t != nil {
				t.watch()
			}
		})
		z := &zkSession{}
		loop(1, 50, func() { zkMortal(z) })
	}
}
