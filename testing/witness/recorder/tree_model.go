package main

// A model of a small ZooKeeper subtree. It has one writer, so each of its states and events is known.

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// TreeWrite is a creation, a deletion or a change of data.
type TreeWrite struct {
	Op, IfVersion int
	Path          string
	Writer        int64
	IsSequential  bool
}

// TreeStep is a write or a multi that took effect.
type TreeStep struct {
	Start, End, Zxid int64 // Its zxid is 0 unless the answer had it.
	Writes           []TreeWrite

	state  treeState
	events []TreeEvent
}

// TreeEvent is what a watch tells.
type TreeEvent struct {
	Kind int
	Path string
}

// TreeRead is a read with its reply.
type TreeRead struct {
	Op, Code  int
	Path      string
	SetsWatch bool
	Writer    int64
	Children  []string
	Stat      Stat
	Parts     []TreeRead // Of a multiRead.
}

// Heard is a reply, an event, or else the beginning of another connection.
type Heard struct {
	Sent, At int64
	Via      string
	Read     *TreeRead
	Event    *TreeEvent
}

// TreeWatcher is one session. A lasting watch is on the path, and is not taken to another connection.
type TreeWatcher struct {
	Mode        int
	Path        string
	Sent, Since int64
	Heard       []Heard
}

// Tree is all that was done to a subtree, and heard of it.
type Tree struct {
	Root     string
	Steps    []*TreeStep // The first has only the root.
	Watchers []*TreeWatcher
}

type treeNode struct {
	writer                           int64
	version, childVersion, creations int
	made, changed, childrenChanged   int // Indexes of steps.
}

type treeState map[string]treeNode

func newTree(root string) *Tree {
	return &Tree{Root: root, Steps: []*TreeStep{{state: treeState{root: {}}}}}
}

func (t *Tree) state() treeState { return t.Steps[len(t.Steps)-1].state }

// extend adds the step if its writes succeed, and returns the code that they get.
func (t *Tree) extend(s *TreeStep) (code int) {
	if s.state, s.events, code = t.state().after(len(t.Steps), s.Writes); code == 0 {
		t.Steps = append(t.Steps, s)
	}
	return code
}

func (s treeState) children(parent string) (names []string) {
	for it := range s {
		if path.Dir(it) == parent {
			names = append(names, path.Base(it))
		}
	}
	slices.Sort(names)
	return names
}

// after returns the state as it is if one of the writes fails.
func (s treeState) after(step int, writes []TreeWrite) (state treeState, events []TreeEvent, code int) {
	state = maps.Clone(s)
	for _, w := range writes {
		above := path.Dir(w.Path)
		parent, hasParent := state[above]
		if w.IsSequential {
			w.Path += fmt.Sprintf("%010d", parent.creations)
		}
		n, exists := state[w.Path]
		switch {
		case w.Op == opCreate && !hasParent, w.Op != opCreate && !exists:
			return s, nil, errNoNode
		case w.Op == opCreate && exists:
			return s, nil, errNodeExists
		case w.Op != opCreate && w.IfVersion != anyVersion && w.IfVersion != n.version:
			return s, nil, errBadVersion
		case w.Op == opDelete && state.children(w.Path) != nil:
			return s, nil, errNotEmpty
		case w.Op == opSetData:
			n.writer, n.version, n.changed = w.Writer, n.version+1, step
			state[w.Path], events = n, append(events, TreeEvent{dataChanged, w.Path})
			continue
		case w.Op == opCreate:
			parent.creations++
			state[w.Path], events = treeNode{writer: w.Writer, made: step, changed: step, childrenChanged: step}, append(events, TreeEvent{nodeCreated, w.Path})
		default:
			delete(state, w.Path)
			events = append(events, TreeEvent{nodeDeleted, w.Path})
		}
		parent.childVersion, parent.childrenChanged = parent.childVersion+1, step
		state[above], events = parent, append(events, TreeEvent{childrenChanged, above})
	}
	return state, events, 0
}

// fits says whether the reply is of this state.
func (t *Tree) fits(s treeState, read TreeRead) bool {
	if read.Op == opMultiRead {
		return !slices.ContainsFunc(read.Parts, func(part TreeRead) bool { return !t.fits(s, part) })
	}
	n, exists := s[read.Path]
	if !exists || read.Code != 0 {
		return !exists && read.Code == errNoNode
	}
	isOf := func(step int, zxid int64) bool { return t.Steps[step].Zxid == 0 || t.Steps[step].Zxid == zxid }
	stat, names := read.Stat, s.children(read.Path)
	return stat.Version == n.version && stat.ChildVersion == n.childVersion && stat.Children == len(names) &&
		isOf(n.made, stat.Made) && isOf(n.changed, stat.Changed) && isOf(n.childrenChanged, stat.ChildrenChanged) &&
		(read.Op != opGetData || read.Writer == n.writer) && (read.Op != opGetChildren2 || slices.Equal(read.Children, names))
}

// watchSet gives the kind of one-time watch that the read has set, if any.
func (read TreeRead) watchSet() (kind int, isSet bool) {
	switch {
	case read.Code != 0:
		return absenceWatch, read.SetsWatch && read.Op == opExists
	case read.Op == opGetChildren2:
		return childWatch, read.SetsWatch
	}
	return dataWatch, read.SetsWatch
}
