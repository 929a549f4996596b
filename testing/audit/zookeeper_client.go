package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// Packet is ZooKeeper's wire format. The auditor speaks it directly, since client libraries hide
// the order in which replies and events arrive.
type Packet []byte

func (p Packet) int(value int) Packet     { return binary.BigEndian.AppendUint32(p, uint32(value)) }
func (p Packet) long(value int64) Packet  { return binary.BigEndian.AppendUint64(p, uint64(value)) }
func (p Packet) text(value string) Packet { return append(p.int(len(value)), value...) }

func (p *Packet) take(length int) (taken []byte) {
	taken, *p = (*p)[:length], (*p)[length:]
	return taken
}
func (p *Packet) takeInt() int     { return int(int32(binary.BigEndian.Uint32(p.take(4)))) }
func (p *Packet) takeLong() int64  { return int64(binary.BigEndian.Uint64(p.take(8))) }
func (p *Packet) takeText() string { return string(p.take(max(0, p.takeInt()))) }

const (
	opCreate, opGetData, opSetData, opChildren, opPing, opClose, opSetWatches = 1, 4, 5, 8, 11, -11, 101
	opDelete, opMulti, opSetWatches2, opAddWatch                              = 2, 14, 105, 106
	persistent, recursive                                                     = 0, 1
	xidEvent, xidPing, xidSetWatches                                          = -1, -2, -8
	errNodeExists, errSessionExpired, errQuotaExceeded                        = -110, -112, -125
)

type Request struct {
	op     *Op
	opcode int
	body   Packet
	decode func(op *Op, reply Packet) // may be nil
}

// Session belongs to one goroutine, which sends a burst of requests and then takes its replies.
type Session struct {
	*Load
	nodes    []*Node       // those that it may use
	patience time.Duration // how long it bears with a silent node
	timeout  time.Duration

	id, lastZxid     int64
	password         string
	connection, sent int
	expired          bool
	isRestoring      bool             // it has sent its watches, and has no answer yet
	watches          map[string]int64 // the version that each was set on
	lasting          [2][]string      // its persistent and recursive watches. It has those or the others

	node   *Node
	conn   net.Conn
	reader *bufio.Reader
}

func (s *Session) receive() (Packet, error) {
	s.conn.SetDeadline(time.Now().Add(s.patience))
	head := make(Packet, 4)
	if _, err := io.ReadFull(s.reader, head); err != nil {
		return nil, err
	}
	packet := make(Packet, head.takeInt())
	_, err := io.ReadFull(s.reader, packet)
	return packet, err
}

func (s *Session) hangUp() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

var nextNode atomic.Uint32

// connect opens or resumes the session on its next node, and sets its watches again.
func (s *Session) connect() bool {
	if s.connection++; s.connection == 1 {
		s.connection += int(nextNode.Add(1))
	}
	s.node = s.nodes[s.connection%len(s.nodes)]
	conn, err := s.node.dial(s.node.ZooKeeper, s.patience)
	if err != nil {
		return false
	}
	s.conn, s.reader = conn, bufio.NewReader(conn)
	hello := Packet{}.int(0).long(s.lastZxid).int(int(s.timeout.Milliseconds())).long(s.id).text(s.password)
	conn.Write(Packet{}.text(string(append(hello, 0))))
	welcome, err := s.receive()
	if err != nil {
		s.hangUp()
		return false
	}
	welcome.takeInt()
	timeout := time.Duration(welcome.takeInt()) * time.Millisecond
	if timeout <= 0 {
		s.expire()
		return false
	}
	s.timeout, s.id, s.password = timeout, welcome.takeLong(), welcome.takeText()
	if s.isRestoring = len(s.watches) > 0 || s.isListening(); s.isRestoring {
		opcode, lists := opSetWatches, [][]string{sortedKeys(s.watches), nil, nil}
		if s.isListening() {
			opcode, lists = opSetWatches2, append(lists, s.lasting[:]...)
		}
		restore := Packet{}.int(xidSetWatches).int(opcode).long(s.lastZxid)
		for _, paths := range lists {
			restore = restore.int(len(paths))
			for _, path := range paths {
				restore = restore.text(path)
			}
		}
		conn.SetDeadline(time.Now().Add(s.patience)) // the wait for the welcome may have used it up
		if _, err := conn.Write(Packet{}.text(string(restore))); err != nil {
			s.hangUp()
			return false
		}
	}
	return true
}

func (s *Session) isListening() bool { return len(s.lasting[persistent])+len(s.lasting[recursive]) > 0 }

func (s *Session) expire() {
	s.expired = true
	s.hangUp()
	s.finish(&Op{Kind: Expired, Call: s.now(), Node: s.node.ID, Session: s.id}, Done)
}

// burst pipelines the requests, and says whether all were done.
func (s *Session) burst(requests ...Request) bool {
	if s.expired || s.conn == nil && !s.connect() {
		sleep(10)
		return false
	}
	s.send(requests)
	return s.collect(requests)
}

func (s *Session) send(requests []Request) {
	var frames Packet
	for _, request := range requests {
		s.sent++
		op := request.op
		op.Node, op.Session, op.Connection, op.Sent, op.Call = s.node.ID, s.id, s.connection, s.sent, s.now()
		frames = frames.text(string(append(Packet{}.int(s.sent).int(request.opcode), request.body...)))
	}
	s.conn.SetDeadline(time.Now().Add(s.patience))
	s.conn.Write(frames) // a failure shows when the replies are read
}

func (s *Session) collect(requests []Request) bool {
	areDone := true
	for len(requests) > 0 && s.conn != nil {
		reply, err := s.receive()
		if err != nil {
			s.hangUp()
			break
		}
		xid, zxid, code, request := reply.takeInt(), reply.takeLong(), reply.takeInt(), requests[0]
		if xid == request.op.Sent && zxid < s.lastZxid && code != errSessionExpired { // the rest of the reply is judged too
			s.note(Anomaly, fmt.Sprintf("after zxid %d, %v got zxid %d, error %d", s.lastZxid, request.op, zxid, code))
			zxid = s.lastZxid
		}
		switch {
		case xid == xidEvent:
			s.takeEvent(reply)
		case code == errSessionExpired:
			s.expire()
		case xid == xidSetWatches && code == 0:
			s.isRestoring = false
		case s.isRestoring || xid != request.op.Sent || !slices.Contains([]int{0, errNodeExists, errQuotaExceeded}, code):
			s.note(Anomaly, fmt.Sprintf("after zxid %d, %v got xid %d, zxid %d, error %d", s.lastZxid, request.op, xid, zxid, code))
			s.hangUp()
		default:
			if s.lastZxid, requests = zxid, requests[1:]; code == errQuotaExceeded {
				request.op.Note = fmt.Sprint("error ", code)
			} else if request.decode != nil {
				request.decode(request.op, reply)
			}
			if request.op.Note != "" {
				s.finish(request.op, Refused)
				areDone = false
				continue
			}
			if request.op.Watch {
				s.watches[request.op.Key] = request.op.Counts[0].N
			}
			s.finish(request.op, Done)
		}
	}
	for _, request := range requests {
		s.finish(request.op, Unknown)
	}
	return areDone && len(requests) == 0
}

func (s *Session) takeEvent(event Packet) {
	kind, _, path := event.takeInt(), event.takeInt(), event.takeText()
	if s.isListening() {
		s.finish(&Op{Kind: Heard, Node: s.node.ID, Key: path, Session: s.id, Connection: s.connection, Size: kind}, Done)
		return
	}
	version, isWatched := s.watches[path]
	if !isWatched {
		s.note(Anomaly, s.node.ID+" sent an event for a watch that is not set: "+path)
		return
	}
	delete(s.watches, path)
	s.finish(&Op{Kind: Notified, Node: s.node.ID, Key: path, Session: s.id, Counts: []Count{{path, version}}}, Done)
}

func create(kind Kind, key, path string, flags int) Request {
	open := Packet{}.text(path).text("").int(1).int(31).text("world").text("anyone")
	return Request{&Op{Kind: kind, Key: key}, opCreate, open.int(flags), nil}
}

func remove(path string) Request { return Request{opcode: opDelete, body: Packet{}.text(path).int(-1)} }

// andThen adds a step to the body of a multi.
func andThen(body Packet, request Request) Packet {
	return append(append(body.int(request.opcode), 0).int(-1), request.body...)
}

// multi notes the error if it failed, which makes it refused.
func multi(op *Op, body Packet) Request {
	return Request{op, opMulti, append(body.int(-1), 1).int(-1), func(op *Op, reply Packet) {
		if reply.takeInt() == -1 {
			reply.take(5)
			op.Note = fmt.Sprint("error ", reply.takeInt())
		}
	}}
}

func takeVersion(op *Op, stat Packet) {
	stat.take(32)
	op.Counts = []Count{{op.Key, int64(stat.takeInt())}}
}

func setData(path string) Request {
	return Request{&Op{Kind: Increment, Key: path}, opSetData, Packet{}.text(path).text("x").int(-1), takeVersion}
}

func getData(path string, watch bool) Request {
	body := append(Packet{}.text(path), map[bool]byte{true: 1}[watch])
	return Request{&Op{Kind: Observe, Key: path, Watch: watch}, opGetData, body, func(op *Op, reply Packet) {
		reply.takeText()
		takeVersion(op, reply)
	}}
}

func children(kind Kind, path string) Request {
	return Request{&Op{Kind: kind, Key: path}, opChildren, append(Packet{}.text(path), 0), func(op *Op, reply Packet) {
		for range reply.takeInt() {
			op.Names = append(op.Names, reply.takeText())
		}
	}}
}
