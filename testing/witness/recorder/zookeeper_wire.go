package main

// A ZooKeeper client that pipelines, and never hides a lost connection.

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"time"
)

const (
	opCreate, opDelete, opExists, opGetData, opSetData, opGetChildren = 1, 2, 3, 4, 5, 8
	opPing, opGetChildren2, opMulti, opCreateTTL, opMultiRead         = 11, 12, 14, 21, 22
	opSetWatches, opSetWatches2, opAddWatch, opClose                  = 101, 105, 106, -11

	xidEvent, xidPing, xidSetWatches = -1, -2, -8

	errConnectionLoss, errTimeout, errNoNode, errBadVersion               = -4, -7, -101, -103
	errNodeExists, errNotEmpty, errExpired, errSessionMoved, errOverQuota = -110, -111, -112, -118, -125

	persistent, ephemeral, sequential, withTTL             = 0, 1, 2, 5
	nodeCreated, nodeDeleted, dataChanged, childrenChanged = 1, 2, 3, 4
	dataWatch, absenceWatch, childWatch                    = 0, 1, 2
	persistentMode, recursiveMode, oneTimeMode             = 0, 1, 2

	anyVersion       = -1
	sessionTimeoutMs = 6000
)

// jute is ZooKeeper's encoding.
type jute []byte

func (b jute) int(n int) jute       { return binary.BigEndian.AppendUint32(b, uint32(n)) }
func (b jute) long(n int64) jute    { return binary.BigEndian.AppendUint64(b, uint64(n)) }
func (b jute) text(s string) jute   { return append(b.int(len(s)), s...) }
func (b jute) frame(body jute) jute { return b.text(string(body)) }

func (b jute) flag(isSet bool) jute {
	if isSet {
		return append(b, 1)
	}
	return append(b, 0)
}

func (b jute) texts(list []string) jute {
	b = b.int(len(list))
	for _, it := range list {
		b = b.text(it)
	}
	return b
}

func (b jute) create(path, data string, mode int) jute {
	const allRights = 31
	return b.text(path).text(data).int(1).int(allRights).text("world").text("anyone").int(mode)
}

// step begins one of a multi.
func (b jute) step(op int) jute { return b.int(op).flag(false).int(-1) }
func (b jute) endMulti() jute   { return b.int(-1).flag(true).int(-1) }

func (b *jute) take(n int) []byte { taken := (*b)[:n]; *b = (*b)[n:]; return taken }
func (b *jute) takeInt() int      { return int(int32(binary.BigEndian.Uint32(b.take(4)))) }
func (b *jute) takeLong() int64   { return int64(binary.BigEndian.Uint64(b.take(8))) }
func (b *jute) takeText() string  { return string(b.take(max(b.takeInt(), 0))) }

func (b *jute) takeTexts() (list []string) {
	for range b.takeInt() {
		list = append(list, b.takeText())
	}
	return list
}

// Stat is what a reply tells of a node beside its data.
type Stat struct {
	Made, Changed, ChildrenChanged  int64 // zxids
	ChangedMs                       int64
	Version, ChildVersion, Children int
}

func (b *jute) takeStat() (s Stat) {
	s.Made, s.Changed, _, s.ChangedMs = b.takeLong(), b.takeLong(), b.takeLong(), b.takeLong()
	s.Version, s.ChildVersion = b.takeInt(), b.takeInt()
	b.take(16) // aversion, owner, length
	s.Children, s.ChildrenChanged = b.takeInt(), b.takeLong()
	return s
}

func (b *jute) takeRow(row Row) Row {
	stat := b.takeStat()
	row.Zxid, row.Version, row.Children = stat.Changed, uint64(stat.Version), int64(stat.Children)
	return row
}

type oneTimeWatch struct {
	kind int
	path string
}

func (w oneTimeWatch) isFiredBy(e TreeEvent) bool {
	return e.Path == w.path && (e.Kind == nodeDeleted || (e.Kind == childrenChanged) == (w.kind == childWatch))
}

// multiError is 0 if all steps took effect.
func multiError(code int, reply jute) int {
	for code == 0 && reply.takeInt() == -1 && reply.take(5)[0] == 0 {
		code = reply.takeInt()
	}
	return code
}

type zkSession struct {
	conn      net.Conn
	in        *bufio.Reader
	id, zxid  int64
	password  string
	via       string
	xid       int
	isExpired bool

	armed                           map[oneTimeWatch]uint64 // One-time watches that have not fired, and the versions at which they were set.
	persistentPaths, recursivePaths []string
	onEvent                         func(kind int, path string)
}

type zkCall struct {
	op      int
	body    jute
	onReply func(code int, reply jute)
}

func (z *zkSession) receive(wait time.Duration) (jute, error) {
	z.conn.SetReadDeadline(time.Now().Add(wait))
	length := make(jute, 4)
	if _, err := io.ReadFull(z.in, length); err != nil {
		return nil, err
	}
	body := make(jute, length.takeInt())
	_, err := io.ReadFull(z.in, body)
	return body, err
}

// disconnect may leave the connection open for a while, as behind a cut link.
func (z *zkSession) disconnect() {
	if conn := z.conn; conn != nil {
		time.AfterFunc(oneOf(0, 15*time.Second), func() { conn.Close() })
		z.conn = nil
	}
}

func dialZooKeeper(address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: time.Second}
	if tlsConfig != nil {
		return tls.DialWithDialer(dialer, "tcp", address, tlsConfig)
	}
	return dialer.Dial("tcp", address)
}

// connect tries one node, unless the session has a connection.
func (z *zkSession) connect() bool {
	if z.conn != nil {
		return true
	}
	n := pick(gatewayNodes, nil)
	conn, err := dialZooKeeper(n.Zookeeper)
	if err != nil {
		return false
	}
	z.conn, z.in, z.via = conn, bufio.NewReader(conn), n.ID
	if z.id == 0 {
		z.password, z.armed = string(make([]byte, 16)), map[oneTimeWatch]uint64{}
	}
	conn.Write(jute{}.frame(jute{}.int(0).long(z.zxid).int(sessionTimeoutMs).long(z.id).text(z.password)))
	welcome, err := z.receive(oneOf(1500*time.Millisecond, 1500*time.Millisecond, 5*time.Second))
	if err == nil {
		welcome.takeInt()
		z.isExpired = welcome.takeInt() <= 0
	}
	if err != nil || z.isExpired {
		z.disconnect()
		return false
	}
	if z.id != 0 {
		z.restoreWatches()
	}
	z.id, z.password = welcome.takeLong(), welcome.takeText()
	return true
}

// connectOrRenew begins another session if this one has expired.
func (z *zkSession) connectOrRenew() bool {
	if z.isExpired {
		*z = zkSession{}
	}
	return z.connect()
}

func (z *zkSession) restoreWatches() {
	var paths [3][]string
	for watch := range z.armed {
		paths[watch.kind] = append(paths[watch.kind], watch.path)
	}
	oneTime := jute{}.long(z.zxid).texts(paths[dataWatch]).texts(paths[absenceWatch]).texts(paths[childWatch])
	if z.persistentPaths != nil || z.recursivePaths != nil {
		z.conn.Write(jute{}.frame(append(jute{}.int(xidSetWatches).int(opSetWatches2), oneTime.texts(z.persistentPaths).texts(z.recursivePaths)...)))
	} else if len(z.armed) > 0 {
		z.conn.Write(jute{}.frame(append(jute{}.int(xidSetWatches).int(opSetWatches), oneTime...)))
	}
}

// pipeline sends the calls at once, and says whether all were answered.
func (z *zkSession) pipeline(wait time.Duration, calls ...zkCall) bool {
	var requests jute
	next := z.xid + 1
	for _, it := range calls {
		z.xid++
		requests = requests.frame(append(jute{}.int(z.xid).int(it.op), it.body...))
	}
	z.conn.SetWriteDeadline(time.Now().Add(wait))
	z.conn.Write(requests)
	for len(calls) > 0 {
		reply, err := z.receive(wait)
		if err != nil {
			z.disconnect()
			return false
		}
		xid, zxid, code := reply.takeInt(), reply.takeLong(), reply.takeInt()
		if xid == xidEvent {
			kind, _, path := reply.takeInt(), reply.takeInt(), reply.takeText()
			maps.DeleteFunc(z.armed, func(watch oneTimeWatch, _ uint64) bool { return watch.isFiredBy(TreeEvent{kind, path}) })
			if z.onEvent != nil {
				z.onEvent(kind, path)
			}
			continue
		}
		if zxid > 0 {
			expect("zk-order", zxid >= z.zxid, "a reply's zxid fell", z.zxid, zxid, z.via, xid, code)
			z.zxid = zxid
		}
		if xid == xidSetWatches && code == 0 {
			continue
		}
		isLost := xid == xidSetWatches || code == errExpired || code == errSessionMoved || code == errConnectionLoss || code == errTimeout
		if !expect("zk-order", xid == next || xid == xidSetWatches, "a reply came out of order", xid, next, z.via) || isLost {
			z.isExpired = code == errExpired
			z.disconnect()
			return false
		}
		if calls[0].onReply != nil {
			calls[0].onReply(code, reply)
		}
		calls, next = calls[1:], next+1
	}
	return true
}

func (z *zkSession) ping() bool {
	z.conn.SetWriteDeadline(time.Now().Add(4 * time.Second))
	z.conn.Write(jute{}.frame(jute{}.int(xidPing).int(opPing)))
	reply, err := z.receive(4 * time.Second)
	if err != nil {
		z.disconnect()
		return false
	}
	xid, _, code := reply.takeInt(), reply.takeLong(), reply.takeInt()
	return xid == xidPing && code == 0
}
