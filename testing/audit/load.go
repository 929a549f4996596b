package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Load is all of the clients of one cluster.
type Load struct {
	*Recorder
	ctx       context.Context
	nodes     []*Node
	frontends []*Frontend
	etcd      []*Frontend
	serial    atomic.Int64 // numbers values, watches and leases

	watchers     sync.WaitGroup
	bulkWatchers []*Watcher
	isLast       atomic.Bool // the ledgers will not change again
	stopped      atomic.Bool
	clients      sync.WaitGroup
}

func (l *Load) isRunning() bool { return !l.stopped.Load() && l.ctx.Err() == nil }

func connect(ctx context.Context, c *Cluster) *Load {
	l := &Load{Recorder: c.Recorder, ctx: ctx, nodes: c.all}
	for _, node := range c.all {
		frontend := openFrontend(ctx, c.Recorder, node, node.Table)
		go frontend.keepPipeline(ctx)
		l.frontends, l.etcd = append(l.frontends, frontend), append(l.etcd, openFrontend(ctx, c.Recorder, node, node.Etcd))
	}
	return l
}

func startLoad(ctx context.Context, c *Cluster, scenario Scenario) *Load {
	l := connect(ctx, c)
	c.load = l
	l.setUp("CreateTable", Message{}.text(1, table))
	l.storeBallast(l.newWriter())
	l.makeTree()

	for _, frontend := range l.frontends {
		l.clients.Go(func() { l.hammer(frontend) })
		l.clients.Go(func() { l.haunt(frontend.node) })
		l.clients.Go(l.countAndWatch)
		go l.idle()
	}
	for i := range 8 {
		counting, churning := l.newWriter(), l.newWriter()
		l.clients.Go(func() { l.countOnce(counting) })
		l.clients.Go(func() { l.churnRows(churning, i/4) })
	}
	for _, queue := range queues {
		l.clients.Go(func() { l.enqueue(queue, scenario.isBulky) })
	}
	l.clients.Go(l.liveAndDie)
	l.clients.Go(l.listOwners)
	l.clients.Go(func() { l.listen(persistent, slices.Concat(counterPaths, []string{owners})) })
	l.clients.Go(func() { l.listen(recursive, []string{counters, owners}) })
	l.startEtcd()
	if scenario.isBulky {
		l.startBulk()
	}
	l.startLedger()
	l.startReceipts()
	if !scenario.isBackedUp { // moments around a change of tables cannot be restored
		l.clients.Go(l.rebuildIndex)
		l.liveBriefly()
	}
	if scenario.hasTLS {
		l.startIntruders(c)
	}
	return l
}

// readBack lets every write end and every silent session expire, and then reads everything.
func (l *Load) readBack(c *Cluster) {
	l.stopped.Store(true)
	l.clients.Wait()
	time.Sleep(mortalTimeout + 3*time.Second)
	l.readTableBack(c.Nodes)
	c.awaitFullStrength()
	l.readEtcdBack(c.homeReplicas())
	l.readLedgerBack()
	l.readReceiptsBack()
	l.readTreeBack()
}
