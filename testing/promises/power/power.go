package main

// Losses of power. Each node has an ext4 of its own, in memory, which is shut down unflushed.
// `../power_in_bulk.py` renames the audit's kill, restart and copyDisk, so that those here take their places.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

var (
	volatile sync.Map // the clusters whose nodes have such disks
	mounting sync.Mutex
)

func (c *Cluster) images() *Node { return &Node{Data: filepath.Join(c.dir, "images")} }

func (c *Cluster) imageOf(node *Node) string { return filepath.Join(c.images().disk(), node.ID) }

func (c *Cluster) useVolatileDisks() {
	own, _ := os.Readlink("/proc/self/ns/mnt")
	if parents, _ := os.Readlink(fmt.Sprint("/proc/", os.Getppid(), "/ns/mnt")); own == parents {
		must(errors.New("it mounts only in a namespace of its own"))
	}
	c.kill(c.Nodes...)
	must(os.MkdirAll(c.images().disk(), 0o755))
	must(run("", "mount", "-t", "tmpfs", "none", c.images().disk()))
	c.mounted = append(c.mounted, c.images())
	volatile.Store(c, true)
	c.mend()
	c.settle(c.Nodes...)
}

func (c *Cluster) isVolatile() bool { _, is := volatile.Load(c); return is }

// restart first moves a folder that is new, emptied or put back onto the node's disk.
func (c *Cluster) restart(nodes ...*Node) {
	for _, node := range nodes {
		if _, err := os.Readlink(node.Data); err == nil || !c.isVolatile() {
			continue
		}
		if _, err := os.Stat(c.imageOf(node)); err != nil {
			must(run("", "mkfs.ext4", "-q", "-m", "0", c.imageOf(node), "3G"))
			must(os.MkdirAll(node.disk(), 0o755))
			must(run("", "mount", "-o", "loop,discard", c.imageOf(node), node.disk()))
			mounting.Lock()
			c.mounted = append(c.mounted, node)
			mounting.Unlock()
		}
		data := filepath.Join(node.disk(), "data")
		must(os.RemoveAll(data))
		must(os.MkdirAll(node.Data, 0o755))
		must(run("", "mv", node.Data, data))
		must(os.Symlink(data, node.Data))
		must(run("", "sync", "-f", node.disk()))
	}
	c.restartProcesses(nodes...)
}

func (c *Cluster) copyDisk(node *Node) {
	c.pause(node)
	defer c.resume(node)
	sleep(30)
	must(os.RemoveAll(node.Data + ".old"))
	must(run("", "cp", "-a", "--sparse=always", node.Data+"/.", node.Data+".old"))
}

func (c *Cluster) kill(nodes ...*Node) {
	if !c.isVolatile() {
		c.killProcesses(nodes...)
		return
	}
	c.signalAll("cut the power of", syscall.SIGSTOP, nodes)
	for _, node := range nodes {
		const shutDown = 0x8004587D
		withoutFlush := uint32(2)
		folder, err := os.Open(node.disk())
		must(err)
		_, _, problem := syscall.Syscall(syscall.SYS_IOCTL, folder.Fd(), shutDown, uintptr(unsafe.Pointer(&withoutFlush)))
		if folder.Close(); problem != 0 {
			must(problem)
		}
	}
	c.killProcesses(nodes...)
	for _, node := range nodes {
		if !eventually(20*time.Second, func() bool { return run("", "umount", node.disk()) == nil }) {
			must(fmt.Errorf("the disk of %s stays busy", node.ID))
		}
		must(run("", "mount", "-o", "loop,discard", c.imageOf(node), node.disk()))
	}
}

// cutPower also loses the nodes' files in /dev/shm, as a reboot does.
func (c *Cluster) cutPower(nodes ...*Node) {
	c.kill(nodes...)
	watermarks, _ := filepath.Glob("/dev/shm/stratum-*/*")
	for _, path := range watermarks {
		text, _ := os.ReadFile(path)
		if slices.ContainsFunc(nodes, func(node *Node) bool { return bytes.Contains(text, []byte(node.disk()+"/")) }) {
			os.Remove(path)
		}
	}
}
