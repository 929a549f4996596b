# Bugs: the clients and the command line

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A8: an import deleted rows that never expire](a8-import-expiry-zero.md)
- [B1: a command of `stratum ns lock` ran beside the next holder's](b1-command-outlived-its-lock.md)
- [B2: "nothing changed" was said of a write that took effect](b2-refused-while-in-doubt.md)
- [B10: success that was not](b10-success-that-is-not.md)
- [D9: a bare log's clients stayed on a node that was cut off](d9-bare-log-cut-off-node.md)
- [D9: the Rust client hung, or failed every write, until it was restarted](d9-rust-client-stuck.md)
- [E2: valid rows could not be imported](e2-import-refuses-valid-rows.md)
- [The command line sent a request again after a lost answer, and reported only the last node's word](admin-resends.md)
- [The client of bare logs did not get past many dead nodes](bare-log-client-and-dead-nodes.md)
- [The client of bare logs did not get past many machines that were off](bare-log-client-and-unreachable-nodes.md)
- [The Rust client kept calls on nodes that it had lost](calls-stay-on-lost-nodes.md)
- [`layer list` and `node list` answered without knowing](lists-that-nobody-gave.md)
- [`layer list` took the word of a replica that was cut off](layer-list-from-a-cut-off-replica.md)
- [A starved client's new calls waited behind replies that nobody awaited](replies-that-nobody-awaited.md)
- [A late first try brought back a dropped table, or removed an index or a feed](late-retry-undid-a-tables-settings.md)
- [`ns lock` made its ancestors containers, and data in them vanished](ns-lock-made-containers.md)
- [Two held one lock when its counter wrapped](ns-lock-at-the-counters-wrap.md)
- [`ns lock --wait 0` called a free lock held](ns-lock-called-a-free-lock-held.md)
- [`ns lock` let a logout end a job that ran under `nohup`](ns-lock-defeated-nohup.md)
- [`ns watch` fell silent after one reconnect](ns-watch-deaf-after-a-reconnect.md)
- [`ns get` succeeded though its output was lost](ns-get-lost-its-output.md)
- [`ns lock --wait` hung for as long as the cluster stalled](lock-overstayed-its-wait.md)
- [Calls that changed nothing kept a real change of a table out](idle-changes-starved-a-real-one.md)
- [Any revocation stopped some sound Python clients](python-tunnel-stopped-sound-clients.md)
- [The Python client's tunnel failed where gRPC had connected](python-tunnel-could-not-connect.md)
- [Python and Rust clients opened every session at a node that was cut off](sessions-from-a-cut-off-seed.md)
- [A distant client never got a large reply](distant-client-never-got-a-page.md)
- [A Go client opened every session at a node that was cut off](go-sessions-from-a-cut-off-node.md)
- [A different write under a used request ID takes effect on another shard (open)](request-id-reused-on-another-shard.md)
- [A client that only watched never learnt of other nodes](watcher-knew-only-its-first-nodes.md)
- [An import's fence needed every shard, and was lost when the file changed](imports-fence-too-wide-or-lost.md)
- [An import of expiring rows went on in a table that lacked the earlier ones](import-of-expiring-rows-resumed-blindly.md)
- [A killed import's late writes replaced later lines](killed-import-overwrote-later-lines.md)
- [A late try undid a call that had changed nothing, within a second of another](prompt-idle-change-voided-nothing.md)
- [An empty partition key, and a token with no lock, were passed over](empty-key-and-lone-token-passed-over.md)
- [Over plain HTTP/2 every request got 200](http2-caller-was-told-200.md)
- [The JSON gateway put several of a watch's answers in one chunk](json-watch-joined-answers.md)
- [curl lost a refusal that came before its request had ended](early-refusal-was-reset.md)
- [A Python program could hang as it exited](python-hung-at-exit.md)
- [Another cluster acknowledged a client's write](old-route-into-another-cluster.md)
- [A client with one seed left its living cluster](lone-seed-into-another-cluster.md)
- [A look-up's page, and a transaction's session, passed for a table that was made again](kept-for-a-namesake.md)
- [A transaction took effect twice, when its retry had the parts in another order](transaction-in-another-order.md)
- [A write under a stale token took effect, in two ways](stale-fence-held.md)
- [`transaction` gave results that no serial order gives](transaction-failed-on-stale-reads.md)
- [A function's own check failed in a state that never was](own-check-taken-for-the-librarys.md)
- [Three clients trusted a node below an expired intermediate](clients-below-an-expired-intermediate.md)
- [An import went on past a restore that had taken rows back](import-resumed-past-a-restore.md)
- [Five small untruths of clients and commands](small-untruths.md)
- [A transaction forgot the fence of a row that it had read before](transaction-forgot-a-fence.md)
- [A retry in another order took effect twice across the upgrade](retry-in-another-order-across-the-upgrade.md)
- [A client took a new cluster at its seed's address for a restore](seed-led-into-a-new-cluster.md)
- [A redirect hid why a bare log waits](redirect-hid-why-a-log-waits.md)
