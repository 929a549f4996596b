//! The four-letter words.

use crate::support::calls::*;
use crate::support::client::say;
use crate::support::cluster::{Route, address, simulate_only};

#[test]
fn each_word_tells_of_its_node() {
    simulate_only(Route::Direct, async |cluster| {
        let (mut client, host) = (cluster.client(2).await, cluster.sim.host());
        client.ok(create("/a", EPHEMERAL)).await;
        client.ok(get_and_watch("/a")).await;
        for (word, expected) in [
            ("ruok", "imok"),
            ("isro", "rw"),
            ("envi\n", "\nzookeeper.version=3.9.0"),
            ("conf", "\nmaxSessionTimeout=40000\n"),
            ("srvr", "\nOutstanding: 0\nZxid: 0x2\nMode: follower\nNode count: 5\n"),
            ("stat", "(sid=0x1,to=30000)\n\nLatency"),
            ("cons", "(sid=0x1,to=30000)\n\n"),
            ("wchs", "1 connections watching 1 paths\nTotal watches:1\n"),
            ("wchc", "wchc is not executed because it is not in the whitelist.\n"),
            ("mntr", "\nzk_watch_count\t1\nzk_ephemerals_count\t1\n"),
        ] {
            let answer = say(&host, &address(2), word.as_bytes()).await;
            assert!(answer.contains(expected), "{word}: {answer}");
        }
        assert_eq!(say(&host, &address(2), b"kill").await, "");
        cluster.shard.isolate(2);
        assert!(say(&host, &address(2), b"srvr").await.contains("not currently serving"));
    });
}
