package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Load is all of the clients of one cluster.
type Load struct {
	*Recorder
	ctx     context.Context
	nodes   []*Node
	doors   []*Door
	stopped atomic.Bool
	clients sync.WaitGroup
}

func (l *Load) isRunning() bool { return !l.stopped.Load() && l.ctx.Err() == nil }

func startLoad(ctx context.Context, c *Cluster) *Load {
	l := &Load{Recorder: c.Recorder, ctx: ctx, nodes: c.Nodes}
	for _, node := range c.Nodes {
		l.doors = append(l.doors, openDoor(ctx, c.Recorder, node))
	}
	l.setUp("CreateTable", Message{}.text(1, table))
	l.storeBallast(l.newWriter())
	l.makeTree()

	for _, door := range l.doors {
		l.clients.Go(func() { l.hammer(door) })
		l.clients.Go(func() { l.haunt(door.node) })
		l.clients.Go(l.countAndWatch)
		go l.idle()
	}
	for i := range 8 {
		counting, churning := l.newWriter(), l.newWriter()
		l.clients.Go(func() { l.countOnce(counting) })
		l.clients.Go(func() { l.churnRows(churning, i/4) })
	}
	for _, queue := range queues {
		l.clients.Go(func() { l.enqueue(queue) })
	}
	l.clients.Go(l.liveAndDie)
	l.clients.Go(l.listOwners)
	return l
}

// readBack lets every write end and every silent session expire, and then reads everything.
func (l *Load) readBack() {
	l.stopped.Store(true)
	l.clients.Wait()
	time.Sleep(mortalTimeout + 3*time.Second)
	l.readTableBack()
	l.readTreeBack()
}
