package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/metadata"
)

// identity trusts this cluster's nodes, and shows a certificate whoever signed it.
func (c *Cluster) identity(folder, name string) *tls.Config {
	authority, err := os.ReadFile(filepath.Join(c.Certs, "ca.pem"))
	must(err)
	config, own := &tls.Config{RootCAs: x509.NewCertPool()}, tls.Certificate{}
	config.RootCAs.AppendCertsFromPEM(authority)
	if name != "" {
		own, err = tls.LoadX509KeyPair(filepath.Join(folder, name+".pem"), filepath.Join(folder, name+".key"))
		must(err)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
	return config
}

// mint makes a client's certificate of a kind that `stratum certs` would not.
func (c *Cluster) mint(name, signer string, life time.Duration) *tls.Config {
	parent, err := tls.LoadX509KeyPair(filepath.Join(c.Certs, signer+".pem"), filepath.Join(c.Certs, signer+".key"))
	must(err)
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life)}
	signed, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	must(err)
	config, own := c.identity("", ""), tls.Certificate{Certificate: [][]byte{signed, parent.Leaf.Raw}, PrivateKey: key}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
	return config
}

func (node *Node) dial(address string, patience time.Duration) (net.Conn, error) {
	if node.tls == nil {
		return net.DialTimeout("tcp", address, patience)
	}
	return tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", address, node.tls)
}

// Intruder calls one node, also while that restarts, is cut off or has lost its disk.
type Intruder struct {
	*Load
	name        string
	node        *Node // with the intruder's certificate
	table, etcd *Frontend
	cluster     string
	secret      string // every intruder knows it, so that only TLS keeps it out
	patience    time.Duration
	peerPort    int
}

// The guest may write one partition's prefix and one prefix of keys, and read the cluster's status.
// The stranger n99 has a node's name and no grant, the former client has lost its own, and the revoked
// one keeps them. A true node n99 and root try every frontend too, which shows that the calls are sound.
func (l *Load) startIntruders(c *Cluster) {
	foreign := filepath.Join(c.dir, "foreign")
	c.mustCommand("certs", "init", "--certs", foreign)
	identities := map[string]*tls.Config{"plain text": nil, "nameless": c.identity("", ""), "foreign root": c.identity(foreign, "root")}
	for _, name := range []string{"guest", "former", "revoked"} {
		c.mustCommand("certs", "client", name)
		identities[name] = c.identity(c.Certs, name)
	}
	identities["n99"] = c.mint("n99", "ca", time.Hour)
	identities["expired root"] = c.mint("root", "ca", -time.Minute)
	identities["root, says the guest"] = c.mint("root", "guest", time.Hour)
	for _, command := range []string{"grant guest write table ledger --prefix guest", "grant guest write kv --prefix guest/",
		"grant guest read cluster", "grant former admin cluster", "grant revoked admin cluster"} {
		c.mustCommand(append([]string{"access"}, strings.Fields(command)...)...)
	}
	c.copyDisk(c.Nodes[0])
	c.mustCommand("access", "remove", "former")
	c.mustCommand("certs", "revoke", filepath.Join(c.Certs, "revoked.pem"))
	sleep(2500) // nodes read their files every second
	as := c.intruder
	c.mustCommand("certs", "node", "n99", "127.0.0.1")
	for _, node := range c.homeReplicas()[:3] {
		as(entitled, c.identity(c.Certs, "n99"), node).tryPeerPort()
		as(entitled, c.mint("root", "ca", time.Hour), node).tryEveryFrontend()
	}
	nodes := c.Nodes
	for name, identity := range identities {
		l.repeat(map[bool]int{true: 200, false: 2000}[name == "guest"], func() { as(name, identity, pick(nodes)).tryEveryFrontend() })
	}
}

func (c *Cluster) intruder(name string, identity *tls.Config, node *Node) Intruder {
	config, err := os.ReadFile(filepath.Join(c.dir, "n1.toml"))
	must(err)
	own := &Node{ID: node.ID, Host: node.Host, HTTP: node.HTTP, Table: node.Table, ZooKeeper: node.ZooKeeper, Etcd: node.Etcd, tls: identity}
	patience := map[bool]time.Duration{true: 5 * time.Second, false: time.Second}[name == entitled]
	quoted := strings.Split(string(config), `"`)
	return Intruder{Load: c.load, patience: patience, name: name, node: own, cluster: quoted[1], secret: quoted[3], peerPort: c.port + 4}
}

const entitled = "entitled"

// tryPeerPort says hello as a blank n99 would, and is served if the verdict is that it may go on.
func (i Intruder) tryPeerPort() {
	text := func(it string) string { return string(rune(len(it))) + it }
	to, _ := strconv.Atoi(i.node.ID[1:])
	// Each struct begins with the number of its fields.
	identity, signer := "\x04"+text(i.cluster)+"\x63\x02\x01\x01"+text("127.0.0.1:1"), hmac.New(sha256.New, []byte(i.secret))
	signer.Write([]byte("stratum peer\x00" + identity))
	hello := []byte("\x04" + identity + "\x00" + text(string(signer.Sum(nil))) + string(rune(to)))
	words := binary.LittleEndian.AppendUint32([]byte("stratum\x03\xff"), uint32(len(hello)))
	words = append(binary.LittleEndian.AppendUint32(words, uint32(xxh3.Hash(hello))), hello...)
	answer, err := i.say(fmt.Sprint(i.node.Host, ":", i.peerPort), words)
	if err == nil && binary.LittleEndian.Uint32(answer) != 1 {
		err = fmt.Errorf("it was turned away")
	}
	i.record("peer port", err)
}

func (i Intruder) tryEveryFrontend() {
	ctx, cancel := context.WithTimeout(i.ctx, 10*i.patience)
	defer cancel()
	i.table, i.etcd = openFrontend(ctx, i.Recorder, i.node, i.node.Table), openFrontend(ctx, i.Recorder, i.node, i.node.Etcd)
	i.tryTables(ctx)
	i.tryTables(metadata.AppendToOutgoingContext(ctx, "stratum-forwarded", "1"))
	i.tryEtcd(ctx)
	for _, it := range []struct {
		method, path string
		body         any
	}{
		{"GET", "/v1/access", nil}, {"POST", "/v1/access", map[string]string{"client": "other"}},
		{"POST", "/v1/shards/s1/seal", nil}, {"POST", "/v1/shards/s1/chain/../seal", nil}, {"POST", "/v1/shards/s1/seal?/chain", nil},
		{"POST", "/v1/shards/s1%2Fseal%3F/chain", nil}, {"POST", "/healthz/../v1/verify", nil}, {"POST", "/v1/shards/s1/unpin", nil},
		{"POST", "/v1/nodes/n1/drain", "cancel"}, {"POST", "/v1/backup/status", nil}, {"POST", "/v1/backup/wait?timeout_ms=1", nil}, {"POST", "/v1/losses", nil},
		{"POST", "/v1/tables/../verify", nil}, {"GET", "/v1/tables/ledger/rows", nil}, {"GET", "/v1/tables/ledger/rows/t1", nil},
		{"GET", "/v1/tables/ledger/rows/guest/../t1", nil}, {"GET", "/v1/tables/ledger/indexes/colour/rows", nil},
		{"DELETE", "/v1/tables/audit/rows/guest/x", nil}, {"DELETE", "/v1/tables/ledger/indexes/none", nil},
	} {
		i.record(it.method+" "+it.path, i.node.ask(it.method, it.path, it.body, nil, i.patience))
	}
	if i.name != "guest" {
		i.record("GET /metrics", i.node.ask("GET", "/metrics", nil, nil, i.patience))
	}
	hello := Packet{}.int(0).long(0).int(4000).long(0).text(string(make([]byte, 16)))
	_, err := i.say(i.node.ZooKeeper, Packet{}.text(string(append(hello, 0))))
	i.record("ZooKeeper", err)
	_, err = i.say(i.node.ZooKeeper, []byte("srvr"))
	i.record("four letters", err)
	i.tryPeerPort()
}

func (i Intruder) record(what string, err error) {
	op, outcome := &Op{Kind: Trespass, Call: i.now(), Node: i.node.ID, Key: i.name + ": " + what, Applied: i.name == entitled}, Done
	if err != nil {
		op.Note, outcome = err.Error(), Refused
	}
	i.finish(op, outcome)
}

// say fails unless the answer is longer than an alert of TLS.
func (i Intruder) say(address string, words []byte) ([]byte, error) {
	conn, err := i.node.dial(address, i.patience)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(i.patience))
	conn.Write(words)
	answer := make([]byte, 8)
	_, err = io.ReadFull(conn, answer)
	return answer, err
}

// send records a call as served if its first response is one that `gives` something away.
func (i Intruder) send(ctx context.Context, frontend *Frontend, method, what string, request Message, gives ...func(Message) bool) {
	var response Message
	stream, err := frontend.stream(ctx, method, request)
	if err == nil {
		stream.CloseSend()
		err = stream.RecvMsg(&response)
	}
	if err == nil && len(gives) > 0 && !gives[0](response) {
		err = fmt.Errorf("it gave nothing")
	}
	i.record(method+" "+what, err)
}

func (i Intruder) tryTables(ctx context.Context) {
	name := func() Message { return Message{}.text(1, ledger) }
	send := func(method, what string, request Message, gives ...func(Message) bool) {
		i.send(ctx, i.table, method, what, request, gives...)
	}
	check := func(partition string) Message { return Message{}.bytes(1, key(partition, 0)).number(2, 1) }
	send("Get", "", name().bytes(2, key("t1", 0)))
	send("Get", "of another table", Message{}.text(1, table).bytes(2, key("guest", 0)))
	send("Get", "of a shorter prefix", name().bytes(2, Message{}.text(1, "gues").text(2, "t")))
	send("Scan", "", name().text(2, "t1"))
	send("Write", "", name().bytes(3, check("t1")))
	send("Write", "behind its own", name().bytes(3, check("guest")).bytes(3, check("t1")))
	send("BatchGet", "behind its own", name().bytes(2, key("guest", 0)).bytes(2, key("t1", 0)))
	send("ScanTable", "", name())
	send("QueryIndex", "", name().text(2, "colour"))
	send("Watch", "", name().number(4, 1))
	send("Watch", "of a partition", name().text(2, "t1").number(4, 1))
	send("CreateTable", "", Message{}.text(1, "guest"))
	send("DropIndex", "", name().text(2, "none"))
	send("ConfigureFeed", "", name().number(2, 3_600_000))
	isServed := func(replies Message) bool { return replies.at(1, 5) == nil }
	send("Pipeline", "get", Message{}.bytes(1, Message{}.bytes(2, name().bytes(2, key("t1", 0)))), isServed)
	send("Pipeline", "as a node would", Message{}.bytes(1, Message{}.bytes(15, name())), isServed)

	// It has come by the cursor of a watch on the whole table.
	var first Message
	if stream, err := anyUp(i.frontends).stream(ctx, "Watch", name().number(4, 1).number(5, 1)); err == nil && stream.RecvMsg(&first) == nil {
		send("Watch", "with another's cursor", name().text(2, "guest").bytes(3, first.at(2)),
			func(response Message) bool { return response.at(1) != nil })
	}
}

func (i Intruder) tryEtcd(ctx context.Context) {
	send := func(method, what string, request Message, gives ...func(Message) bool) {
		i.send(ctx, i.etcd, method, what, request, gives...)
	}
	hasKeys := func(response Message) bool { return response.at(2) != nil || response.at(4).uint() > 0 }
	theirs := Message{}.text(1, "kv/other")
	send(etcdKV+"Range", "", under(etcdLedger))
	send(etcdKV+"Range", "from its own onward", Message{}.text(1, "guest/").text(2, "\x00"), hasKeys)
	send(etcdKV+"Range", "from its own to theirs", Message{}.text(1, "guest/").text(2, "z").number(9, 1), hasKeys)
	send(etcdKV+"Put", "", theirs)
	send(etcdKV+"DeleteRange", "", theirs)
	send(etcdKV+"Txn", "that compares", Message{}.bytes(1, Message{}.text(3, "guest/").text(64, "z")))
	send(etcdKV+"Txn", "that nests", Message{}.bytes(2, Message{}.bytes(4, Message{}.bytes(2, Message{}.bytes(2, theirs)))))
	send(etcdKV+"Compact", "", Message{}.number(1, 1))
	send("/etcdserverpb.Watch/Watch", "", Message{}.bytes(1, Message{}.text(1, "guest/").text(2, "\x00")),
		func(response Message) bool { return response.at(4).uint() == 0 })
	send(etcdLease+"LeaseLeases", "", nil)
	send("/v3lockpb.Lock/Unlock", "", theirs)
	send("/v3electionpb.Election/Leader", "", Message{}.text(1, "kv/ledger"))
	send("/v3electionpb.Election/Resign", "", Message{}.bytes(1, Message{}.text(1, "guest/a").text(2, "kv/other")))
}
