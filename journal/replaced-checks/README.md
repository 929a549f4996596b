# Replaced checks

Tests that were themselves wrong, and why each replacement is as strict.

- [The customer's `divergence` can no longer set its scene, and `flipped_bit` replaces it](divergence-check.md)
- [The audit's multi that is too much work was no longer too much](multi-in-the-audit.md)
- [The customer's `power` and `mayhem` give no verdict, and `power_in_bulk` replaces the two scenarios at fault](power-in-bulk.md)
- [Checks in which a rebooted majority went on unaided](waits-of-the-log.md)
- [The simulations' fourth ending took seeds from the other three](ending-of-the-simulations.md)
- [`testing/promises/room.py` filled a disk under a compaction](scene-of-room.md)
- [The customer's `skips` has a race, and `skipped_command` replaces it](skips-check.md)
- [The simulation planted a stray row in a store that could take none](stray-row-on-a-failing-disk.md)
- [The simulation `wide` took a rightly refused snapshot for a failed one](check-of-wide.md)
- [The simulator's changes from 0554a2cf to 6a16fc57 left its checks as strict](simulator-changes-checked.md)
- [The audit's wait for a change of a table: c05258fb is as strict](wait-in-the-audit.md)
- [The full disk of a test was not full](full-disk-that-was-not-full.md)
- [The MetaStore's tests, once a voter is one life](meta-store-under-lives.md)
- [Checks that changed with token floors, and with marks in backups](tokens-and-marks-in-backups.md)
- [Members of another recovery no longer rejoin until they are emptied](members-of-another-recovery.md)
- [Four tests asserted what the frontends no longer do](frontends-that-changed-on-purpose.md)
- [Checks on real processes that expected service where the cluster now waits](checks-that-now-wait.md)
- [Checks that changed when `recover` stopped guessing](recover-without-guesses.md)
- [Checks of restores that had not followed two changes](restores-that-leap.md)
- [The forger of rows follows their new layout](forging-a-row.md)
- [SASL is no longer expected to be unimplemented](sasl-is-served.md)
- [Each client's own fault tests became one suite](one-suite-for-clients.md)
- [A third recovery must ask which history to keep](diverged-histories.md)
- [A disk was mended before it had failed](disks-that-had-not-failed.md)
- [Three simulated scenes had relied on winning a race](scenes-that-won-a-race.md)
- [The simulated operator could not choose between two histories](an-operator-who-chooses.md)
- [A second reading of the checks that changed from 151918b8 to 6344f0f1](checks-since-151918b8.md)
- [Two checks of recoveries depended on chance](recoveries-by-chance.md)
- [`repair_among_old_spares` required the early raise that caused its bug](repair-among-old-spares.md)
- [Checks that expected a damaged store to pass for an empty one](stores-that-will-not-open.md)
- [Two checks expected a lease's end to take several revisions, and one administered without a password](leases-in-one-revision.md)
- [A scene that ended a segment without sealing it](a-chain-forged-without-a-seal.md)
- [A check required a second odd `:authority` to stay](every-odd-authority.md)
- [Checks that changed with time by a majority's poll](time-by-polls.md)
- [Checks that changed with time between two bounds](time-between-two-bounds.md)
- [Two checks that demanded a bug](cut-links-and-create2.md)
- [`NoNeedlessLoss` owed a write that was never committed](a-write-inside-the-gap.md)
- [Checks that changed when large clusters kept both defaults on one shard](defaults-on-one-shard.md)
- [Checks that were made as strict as they had been](made-as-strict-as-before.md)
- [`stopping_relay_swallows_requests` measured time](stopping-relay.md)
- [A test took rights away during a restore](rights-during-a-restore.md)
- [Checks of missed events, and of `exists`](missed-events-and-exists.md)
- [The scene of a delete under a new lock](delete-under-a-new-lock.md)
- [Checks that changed when writes in doubt came to be refused during an upgrade](writes-in-doubt-during-an-upgrade.md)
- [A second reading of checks that changed from 19faeba8 to c6f276d1](checks-since-19faeba8.md)
- [`NotBeforeItsTime`, once a row names the latest end of its life](rows-cut-back.md)
- [Checks that changed when the shard's throttle was deleted](catching-up-without-a-throttle.md)
- [Checks that changed when CI came to upgrade from the real last release](upgrades-from-97c10ed1.md)
- [Imports that now say what the last zxid is](imports-with-last-zxid.md)
- [Recoveries that now send the operator's time](recover-with-a-witness.md)
- [Clusters of one that are now founded with `--may-grow`](growth-is-declared.md)
- [Tests from before persistent watches were recorded](watches-on-record.md)
- [Imports that now name their sessions' owners](sessions-have-owners.md)
- [Checks of the time that changed when plain writes ceased to poll](plain-writes-do-not-poll.md)
- [Checks that changed when backups went from moments to points](points-for-moments.md)
- [The keys that a dropped table leaves](dropped-tables-last-version.md)
- [Checks that looked for a relay, where there is now a gateway](relays-that-became-gateways.md)
- [A second reading of checks that changed after 59003223](checks-since-59003223.md)
- [Checks that need a join to fail after its admission](joins-that-fail-late.md)
- [Scenes that raced](two-scenes-that-raced.md)
- [A script of 1,300 restores, which now runs to its end](restores-that-no-longer-run-out.md)
- [The witness replaces two recorders of transactions, and `restore_points` gets disks of its own](recorders-that-the-witness-covers.md)
- [A first node that is put back now waits](a-first-node-that-waits.md)
- [A mass catch-up no longer shares audits](audits-in-a-mass-catch-up.md)
- [A gateway was restarted before its quota's count was stored](a-quota-that-was-not-yet-stored.md)
- [The witness took a habit of etcd's client for a repeated event](a-resumed-watch-from-now.md)
- [A test's ZooKeeper wrote past its log's padding](a-zookeeper-that-overran-its-padding.md)
- [Three scripts upgraded from 0.7.0 node by node](scenes-that-need-0.7.0.md)
- [Scripts that upgraded 0.7.0 node by node](upgrades-from-070.md)
- [A multi no longer empties the replicas' histories](a-multi-that-no-longer-empties-the-history.md)
- [A transfer's least rate is eight times the log's growth](a-transfers-least-rate.md)
- [A stored `HashSet` is no longer a flaw](a-hash-set-that-is-no-flaw.md)
- [One member of the MetaStore stays in a silent zone](one-member-stays-in-a-silent-zone.md)
- [Two checks of the witness were relaxed too far](two-checks-of-the-witness-that-were-too-loose.md)
- [Edits that a second reader asked for, and that are not made yet](readings-with-edits-left.md)
- [A session's ID is one byte longer](a-session-that-is-one-byte-longer.md)
- [The window's model of a flood was eased, and is strict again](the-windows-flood-was-eased.md)
