package main

// Clients of the namespace: pipelines, watches of every kind, and sessions that end.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	registers, crowdedRegisters = 12, 2 // The first ones are also the parents of crowds.
	crowdNodes                  = 3000
	livesPath, watchedRoot      = "/lives", "/watched"
	watchedNodes, watchedTops   = 20, 4
)

func register(n int) string { return fmt.Sprint("/r", n) }

func (z *zkSession) begin(kind, path string) *Op {
	o := begin("zk", kind)
	o.Partition, o.Session, o.Via, o.IfVersion, o.WatchedAt = path, z.id, z.via, none, none
	return o
}

func zkAnswered(o *Op, code int) bool {
	o.End, o.Outcome, o.IsOverQuota = now(), OK, code == errOverQuota
	if code == errBadVersion {
		o.Outcome = Unmet
	} else if code != 0 {
		o.Outcome, o.Err = Refused, fmt.Sprint(code)
	}
	return code == 0
}

func (z *zkSession) get(o *Op, setsWatch bool) zkCall {
	return zkCall{opGetData, jute{}.text(o.Partition).flag(setsWatch), func(code int, reply jute) {
		if !zkAnswered(o, code) {
			return
		}
		row := reply.takeRow(Row{Partition: o.Partition, Writer: writerOf(reply.takeText())})
		o.Rows, o.Children = []Row{row}, row.Children
		lastVersions.Store(o.Partition, int64(row.Version))
		if version, ok := z.armed[oneTimeWatch{dataWatch, o.Partition}]; ok {
			o.WatchedAt = int64(version)
		} else if setsWatch {
			z.armed[oneTimeWatch{dataWatch, o.Partition}] = row.Version
		}
	}}
}

func (z *zkSession) set(o *Op) zkCall {
	return zkCall{opSetData, jute{}.text(o.Partition).text(valueOf(o.ID)).int(int(o.IfVersion)), func(code int, reply jute) {
		if zkAnswered(o, code) {
			row := reply.takeRow(Row{Partition: o.Partition, Writer: o.ID})
			o.Rows, o.Children = []Row{row}, row.Children
			if version, ok := z.armed[oneTimeWatch{dataWatch, o.Partition}]; ok {
				o.WatchedAt = int64(version)
			}
		}
	}}
}

func zkList(o *Op) zkCall {
	return zkCall{opGetChildren, jute{}.text(o.Partition).flag(false), func(code int, reply jute) {
		if !zkAnswered(o, code) {
			return
		}
		names := reply.takeTexts()
		if o.Children = int64(len(names)); o.Partition == livesPath {
			for _, name := range names {
				o.Rows = append(o.Rows, Row{Key: name})
			}
		}
	}}
}

// beginLife makes an ephemeral node, which must be there from the op's End until its AliveUntil.
func (z *zkSession) beginLife() *Op {
	life := z.begin("life", fmt.Sprint(z.id))
	z.pipeline(2*time.Second, zkCall{opCreate, jute{}.create(livesPath+"/"+life.Partition, "", ephemeral), func(code int, _ jute) {
		if code == errNodeExists {
			code = 0
		}
		zkAnswered(life, code)
	}})
	if life.Outcome != OK {
		return nil
	}
	done(life)
	return life
}

func (z *zkSession) drawCall() (*Op, zkCall) {
	path := register(rand.IntN(registers))
	switch choice := rand.IntN(20); {
	case choice < 7:
		o := z.begin("write", path)
		if version, ok := lastVersions.Load(path); ok && choice == 0 {
			o.IfVersion = version.(int64)
		}
		return o, z.set(o)
	case choice < 19:
		o := z.begin("get", path)
		return o, z.get(o, choice < 10)
	default:
		o := z.begin("list", oneOf(livesPath, register(rand.IntN(crowdedRegisters))))
		return o, zkList(o)
	}
}

func zkPipeliner() func() {
	z := &zkSession{}
	var life *Op
	var inDoubt []*Op
	return func() {
		if z.isExpired {
			z, life, inDoubt = &zkSession{}, nil, nil
		}
		if oneIn(100) {
			z.disconnect()
		}
		if !z.connect() {
			return
		}
		if life == nil {
			life = z.beginLife()
			return
		}
		count := oneOf(1, 1+rand.IntN(8))
		ops, calls := make([]*Op, count), make([]zkCall, count)
		for i := range count {
			ops[i], calls[i] = z.drawCall()
		}
		sent := now()
		z.pipeline(oneOf(300*time.Millisecond, 3*time.Second, 3*time.Second), calls...)
		for _, o := range ops {
			if o.Outcome == OK {
				// What this session sent before has taken effect by now, or never will.
				for _, earlier := range inDoubt {
					earlier.SettledAt = o.End
				}
				inDoubt, life.AliveUntil = nil, sent
			} else if o.Outcome == Unknown && o.Kind == "write" {
				inDoubt = append(inDoubt, o)
			}
			done(o)
		}
	}
}

// zkIdler holds a node by pings alone, and then falls silent. The node must last a whole timeout from each ping that was answered.
func zkIdler() {
	z := &zkSession{}
	defer z.disconnect()
	if !z.connect() {
		return
	}
	life := z.beginLife()
	for left := rand.IntN(25); life != nil && left > 0 && !z.isExpired && !isStopping.Load(); left-- {
		if sent := now(); z.connect() {
			if z.ping() {
				life.AliveUntil, life.Via = sent+sessionTimeoutMs*1000, z.via
			}
			nap(1000)
		}
	}
}

// zkCrowd makes thousands of ephemeral nodes, and then closes or is abandoned. From End until AliveUntil, they are all there or all gone.
func zkCrowd(parent string) {
	const stepsPerMulti = 100
	z := &zkSession{}
	if !z.connect() {
		return
	}
	o, made := z.begin("crowd", parent), 0
	var multis []zkCall
	for i := range crowdNodes / stepsPerMulti {
		var steps jute
		for k := range stepsPerMulti {
			steps = steps.step(opCreate).create(fmt.Sprint(parent, "/", o.ID, "-", i*stepsPerMulti+k), "", ephemeral)
		}
		multis = append(multis, zkCall{opMulti, steps.endMulti(), func(code int, reply jute) {
			if multiError(code, reply) == 0 {
				made += stepsPerMulti
			}
		}})
	}
	isAnswered := z.pipeline(5*time.Second, multis...)
	if made == crowdNodes {
		o.End, o.Outcome = now(), OK
		if nap(200); !oneIn(3) {
			z.pipeline(5*time.Second, zkCall{opClose, nil, func(code int, _ jute) {
				if code == 0 {
					o.ClosedAt = now()
				}
			}})
		}
	}
	// Until then a multi that is still on its way could add to the next crowd.
	if !isAnswered {
		expect("service", eventually(z.close), "a session cannot be closed", o)
	}
	z.disconnect()
	looker := &zkSession{}
	defer looker.disconnect()
	expect("sessions", eventually(func() bool {
		if nap(200); !looker.connectOrRenew() {
			return false
		}
		listing := looker.begin("list", parent)
		looker.pipeline(5*time.Second, zkList(listing))
		done(listing)
		return listing.Outcome == OK && listing.Children == 0
	}), "the nodes of an ended session stay", o)
	o.AliveUntil = now()
	done(o)
}

// close says whether the session is known to have ended.
func (z *zkSession) close() bool {
	return z.connect() && z.pipeline(5*time.Second, zkCall{op: opClose}) || z.isExpired
}

func watchedPath(n int) string {
	if n < watchedTops {
		return fmt.Sprint(watchedRoot, "/a", n)
	}
	return fmt.Sprint(watchedPath(n%watchedTops), "/b", n/watchedTops)
}

func watchedPaths(numbers []int) (paths []string) {
	for _, n := range numbers {
		paths = append(paths, watchedPath(n))
	}
	return paths
}

func zkMirrorChurn() {
	draw := func() []string { return watchedPaths(rand.Perm(watchedNodes)[:1+rand.IntN(watchedNodes)]) }
	if oneIn(2) {
		zkMirror(&zkSession{recursivePaths: []string{watchedRoot}}, 50, draw)
	} else {
		zkMirror(&zkSession{persistentPaths: watchedPaths(rand.Perm(watchedNodes))}, 50, draw)
	}
}

// zkChurner makes, changes and deletes the nodes that the mirrors watch.
func zkChurner() func() {
	z := &zkSession{}
	return func() {
		if z.isExpired || oneIn(60) {
			z.disconnect()
			z = &zkSession{}
		}
		if !z.connect() {
			return
		}
		var steps jute
		for range 1 + rand.IntN(2) {
			n, mode := rand.IntN(watchedNodes), persistent
			if n >= watchedTops {
				mode = oneOf(persistent, ephemeral)
			}
			switch path := watchedPath(n); rand.IntN(3) {
			case 0:
				steps = steps.step(opCreate).create(path, "", mode)
			case 1:
				steps = steps.step(opDelete).text(path).int(anyVersion)
			default:
				steps = steps.step(opSetData).text(path).text("x").int(anyVersion)
			}
		}
		z.pipeline(time.Second, zkCall{opMulti, steps.endMulti(), nil})
	}
}

// zkMirror keeps persistent or recursive watches across reconnects. A node that differs from its last look must have had an event since.
func zkMirror(z *zkSession, pauseMs int, drawPaths func() []string) {
	isRecursive, seen, heard, toList := z.recursivePaths != nil, map[string]Row{}, map[string]bool{}, []string{}
	z.onEvent = func(kind int, path string) {
		if heard[path] = true; isRecursive && kind == childrenChanged {
			toList = append(toList, path)
		}
	}
	defer z.disconnect()
	if !z.connect() || !z.addWatches() {
		return
	}
	look := func(path string) zkCall {
		return zkCall{opExists, jute{}.text(path).flag(false), func(code int, reply jute) {
			var row Row
			if code == 0 {
				row = reply.takeRow(row)
			} else if code != errNoNode {
				return
			}
			if isRecursive {
				row.Children = 0
			}
			was, isKnown := seen[path]
			isTold := heard[path] || slices.ContainsFunc(toList, func(above string) bool { return strings.HasPrefix(path, above+"/") })
			expect("zk-watches", !isKnown || was == row || isTold, "a watched node changed in silence", path, was, row, z.via, isRecursive)
			seen[path], heard[path] = row, false
		}}
	}
	for round := 0; round < 300 && !z.isExpired && !isStopping.Load(); round++ {
		if nap(pauseMs); oneIn(500 / pauseMs) {
			z.disconnect()
			nap(300)
		}
		var looks []zkCall
		for _, path := range drawPaths() {
			looks = append(looks, look(path))
		}
		if z.connect() {
			z.pipeline(2*time.Second, looks...)
		}
	}
}

func (z *zkSession) addWatches() bool {
	var calls []zkCall
	isRefused := false
	for mode, paths := range [][]string{z.persistentPaths, z.recursivePaths} {
		for _, path := range paths {
			calls = append(calls, zkCall{opAddWatch, jute{}.text(path).int(mode), func(code int, _ jute) { isRefused = isRefused || code != 0 }})
		}
	}
	return z.pipeline(2*time.Second, calls...) && !isRefused
}

func readZooKeeper() {
	for n, z := 0, (&zkSession{}); n < registers; n++ {
		insist("read the namespace", func() error {
			if !z.connectOrRenew() {
				return errors.New("no connection")
			}
			o := z.begin("get", register(n))
			if z.pipeline(5*time.Second, z.get(o, false)); o.Outcome != OK {
				return errors.New("no answer " + o.Err)
			}
			done(o)
			return nil
		})
	}
}

func zkCreate(data string, paths ...string) {
	insist("make nodes", func() error {
		z, made := &zkSession{}, 0
		defer z.disconnect()
		var calls []zkCall
		for _, path := range paths {
			calls = append(calls, zkCall{opCreate, jute{}.create(path, data, persistent), func(code int, _ jute) {
				if code == 0 || code == errNodeExists {
					made++
				}
			}})
		}
		if !z.connect() || !z.pipeline(5*time.Second, calls...) || made < len(paths) {
			return errors.New("no answer")
		}
		return nil
	})
}

func startZooKeeper() (readBack func()) {
	paths := []string{livesPath, watchedRoot}
	for n := range registers {
		paths = append(paths, register(n))
	}
	zkCreate("", paths...)
	for range 14 {
		loop(1, 70, zkPipeliner())
	}
	for range 3 {
		loop(1, 20, zkChurner())
	}
	for n := range crowdedRegisters {
		loop(1, 1500, func() { zkCrowd(register(n)) })
	}
	loop(30, 100, zkIdler)
	loop(6, 100, zkMirrorChurn)
	return readZooKeeper
}
