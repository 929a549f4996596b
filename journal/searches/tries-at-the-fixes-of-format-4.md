# What testers found in and around the fixes of format 4

Independent testers (models) read each group of fixes, and tried to break it on real processes. The finds that were mended have entries of their own.
These are open. Each has a script in `testing/defects`, and its cause comes from reading.

| script | new with the fixes? | cause | what was weighed |
| --- | --- | --- | --- |
| `frozen_node_backdates_write` | no | A freeze of both clocks does not age the last poll, and only writes with a time to live poll anew. | A poll for every write, or a stamp in the log with each of the backup's heads. Neither was tried. |
| `expiry_fills_disks` | not run on a3b352b3 | Nothing paces expiries, and each adds to the feed before compaction frees anything. So our reason for exempting them was wrong. Seen once, with no control. | Ticks could wait as jobs' steps do. Not tried. |
| `full_server_expires_password_client` | yes | A caller who has not logged in renews nothing, or a removed user would keep its lock. A full server offers no login. | It could welcome, take the login, renew and hang up. That tells a client that it is connected, and lets strangers hold the reserve. |
| `restarted_relay_needs_meta_store` | no | A relay opens its ports only once it has heard the map. | Not tried. |

## Leads, with no script
- A move that is taken back seals nothing, so its late order stays valid. Eight runs did not show it. A sender that is paused between its own retries could also undo a later switch.
- `recover` takes a store that will not open for none, so a split child's last copy may be deleted. [Since mended](../bugs/recovery/fork-replaced-an-unopened-store.md).
- Until format 4 begins, lasting watches have their old bugs. A checker also flagged three deletions there that nobody examined.
- The ring of deletions can add 64 MB on full disks, and many changes of ACLs push deletions out of it.
- Forwarded renewals are credited to the forwarder, so a cut and then a crash may lose pings.
- An outdated node may stay controller in an idle cluster.

## Checks that they judged weaker
- `NoFalseAlarm` counts across the cluster, so a rotten store that raises no alarm excuses a false one elsewhere.
- `repair_among_old_spares` no longer has an outdated replica that returns. It, and the other scripts that need `OLD`, do not run in CI.
- The default `backup wait` took 27 to 30 s, and 17 to 20 s on a3b352b3.
- ["Every replica serves"](../replaced-checks/time-by-polls.md) excuses too much, and the old check was not wrong: a3b352b3 took those writes. Its excuse matches a text that other refusals share.
  It should demand a plain write and a read before it aligns the clocks.
- The test of a compacted revocation runs only in format 3.
