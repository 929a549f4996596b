//! Streams between two parties, in memory.

use std::fs;
use std::io;
use std::time::{Duration, SystemTime};

use stratum_tls::{
    Authority, Credentials, Dialer, HandshakeLimits, Handshakes, Secured, Source, Validity,
};
use stratum_types::{NodeId, Principal};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::net::{TcpListener, TcpStream};

const ADDRESS: &str = "n1.example:7000";

type Stream = Secured<DuplexStream>;

struct Parties {
    authority: Authority,
    node: Credentials,
    folder: TempDir,
}

impl Parties {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(folder.path()).unwrap();
        let files = authority.issue_node(NodeId(1), &["n1.example".into()], Authority::days(1));
        let node = Credentials::load_for_node(files.unwrap(), ADDRESS).unwrap();
        Self { authority, node, folder }
    }

    fn client(&self, valid: Validity) -> Credentials {
        Credentials::load(self.authority.issue_client("ada", valid).unwrap()).unwrap()
    }
}

/// The pipe is much smaller than a record, so that writers are forever held up in mid-record.
async fn join(
    caller: &Credentials,
    callee: &Credentials,
    at: &str,
) -> io::Result<(Stream, Stream)> {
    let (near, far) = duplex(3000);
    tokio::try_join!(caller.connect(near, at), callee.accept(far))
}

#[tokio::test]
async fn what_is_written_arrives_with_no_flush() {
    let parties = Parties::new();
    let client = parties.client(Authority::days(1));
    let (mut near, mut far) = join(&client, &parties.node, ADDRESS).await.unwrap();
    assert_eq!(near.principal(), &Principal::Node(NodeId(1)));
    assert_eq!(far.principal(), &Principal::Client("ada".into()));
    for length in [1, 2999, 16_384, 16_385, 70_000, 1 << 20] {
        let sent = Vec::from_iter((0..length).map(|index: u32| (index % 251) as u8));
        let mut received = vec![0; sent.len()];
        tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap();
        assert!(sent == received);
    }
}

#[tokio::test]
async fn a_caller_takes_only_the_node_at_that_address() {
    let parties = Parties::new();
    let client = parties.client(Authority::days(1));
    assert!(join(&client, &parties.node, "n2.example:7000").await.is_err());
    assert!(join(&parties.node, &client, ADDRESS).await.is_err());
    assert!(join(&client, &Parties::new().node, ADDRESS).await.is_err());
}

#[tokio::test]
async fn an_open_stream_ends_when_its_certificate_is_revoked() {
    let parties = Parties::new();
    let client = parties.client(Authority::days(1));
    let (mut near, mut far) = join(&client, &parties.node, ADDRESS).await.unwrap();
    near.write_all(b"ab").await.unwrap();
    far.read_u8().await.unwrap();
    parties.authority.revoke(&client.files().cert).unwrap();
    assert!(parties.node.reload().unwrap());
    assert!(far.read_u8().await.is_err() && far.write_u8(0).await.is_err());
}

#[tokio::test]
async fn a_clients_open_stream_ends_when_its_node_is_revoked() {
    let parties = Parties::new();
    let dialer = Dialer::with_tls(parties.client(Authority::days(1)).files().clone()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let far = listener.accept().await.unwrap().0;
    let (mut near, _far) =
        tokio::try_join!(dialer.adopt(near, ADDRESS), parties.node.accept(far)).unwrap();
    near.write_u8(0).await.unwrap();
    parties.authority.revoke(&parties.node.files().cert).unwrap();
    for _ in 0..600 {
        if let Err(why) = near.write_u8(0).await {
            return assert!(why.to_string().contains("Revoked"), "{why}");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the client still writes to the revoked node");
}

#[test]
fn an_authority_does_not_call_revoked_what_its_list_would_not_shut_out() {
    let (old, new) = (Parties::new(), Parties::new());
    assert!(new.authority.revoke(&old.client(Authority::days(1)).files().cert).is_err());
    assert!(new.authority.revoke(&new.node.files().ca).is_err());
}

#[tokio::test]
async fn a_running_node_forgets_no_revocation() {
    let (parties, other) = (Parties::new(), Parties::new());
    let revoke = |parties: &Parties| {
        let client = parties.client(Authority::days(1));
        let list = parties.authority.revoke(&client.files().cert).unwrap();
        (client, fs::read_to_string(list).unwrap())
    };
    let ((_, foreign), (_, older), (thief, whole)) =
        (revoke(&other), revoke(&parties), revoke(&parties));
    let file = parties.node.files().crl.as_ref().unwrap();
    for list in [Some(&*whole), Some(""), None, Some(&older), Some(&foreign)] {
        list.map_or_else(|| fs::remove_file(file), |list| fs::write(file, list)).unwrap();
        let _ = parties.node.reload();
        assert!(join(&thief, &parties.node, ADDRESS).await.is_err(), "{list:?}");
    }
}

#[test]
fn a_node_does_not_start_with_an_emptied_list() {
    let parties = Parties::new();
    let files = parties.node.files();
    fs::write(files.crl.as_ref().unwrap(), "").unwrap();
    assert!(Credentials::load_for_node(files.clone(), ADDRESS).is_err());
}

#[tokio::test]
async fn two_authorities_share_their_files_while_one_replaces_the_other() {
    let (old, new) = (Parties::new(), Parties::new());
    let thieves = [&old, &new].map(|it| it.authority.issue_client("eve", Authority::days(1)));
    let thieves = thieves.map(Result::unwrap);
    let both = thieves.each_ref().map(|it| fs::read_to_string(&it.ca).unwrap()).concat();
    thieves.iter().for_each(|it| fs::write(&it.ca, &both).unwrap());
    let old_list = old.authority.revoke(&thieves[0].cert).unwrap();
    fs::copy(old_list, thieves[1].crl.as_ref().unwrap()).unwrap();
    Authority::open(new.folder.path()).unwrap().revoke(&thieves[1].cert).unwrap();

    let node = Credentials::load_for_node(new.node.files().clone(), ADDRESS).unwrap();
    for thief in thieves {
        assert!(join(&Credentials::load(thief).unwrap(), &node, ADDRESS).await.is_err());
    }
    assert!(join(&old.client(Authority::days(1)), &node, ADDRESS).await.is_ok());
}

#[tokio::test]
async fn an_open_stream_ends_when_its_certificate_expires() {
    let (parties, mut life) = (Parties::new(), Duration::from_secs(1));
    // A busy machine may miss so short a life altogether.
    let (end, (mut near, mut far)) = loop {
        life *= 2;
        let end = SystemTime::now() + life;
        match join(&parties.client(Authority::days(1).start..end), &parties.node, ADDRESS).await {
            Ok(streams) => break (end, streams),
            Err(why) => assert!(life < Duration::from_secs(100), "{why}"),
        }
    };
    while SystemTime::now() < end + Duration::from_secs(1) {
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(!parties.node.reload().unwrap());
    near.write_u8(0).await.unwrap();
    assert!(far.read_u8().await.is_err());
}

#[tokio::test]
async fn a_node_keeps_its_certificate_if_the_new_one_would_cut_it_off() {
    let parties = Parties::new();
    let renew = |host: &str| {
        parties.authority.issue_node(NodeId(1), &[host.into()], Authority::days(9)).unwrap();
        parties.node.reload()
    };
    let first = parties.node.own();
    assert!(renew("mistyped.example").is_err());
    assert_eq!(parties.node.own(), first);
    assert!(renew("n1.example").unwrap());
    assert!(parties.node.own().expires > first.expires);
}

const SOURCE: Source = Source { listener: 0, address: None };

#[tokio::test]
async fn stalled_handshakes_make_room_for_a_newcomer() {
    let parties = Parties::new();
    let limits = HandshakeLimits { threads: 2, count_max: usize::MAX, bytes_max: 16 << 20 };
    let handshakes = Handshakes::new(limits);
    let (mut stalled, mut callers) = (tokio::task::JoinSet::new(), Vec::new());
    for _ in 0..3000 {
        let (mut near, far) = duplex(3000);
        near.write_all(b"\x16\x03\x01\x10\x00half a hello").await.unwrap();
        callers.push(near);
        let (handshakes, node) = (handshakes.clone(), parties.node.clone());
        stalled.spawn(async move { handshakes.accept(node, far, SOURCE).await.is_err() });
    }
    for _ in 0..900 {
        assert!(stalled.join_next().await.unwrap().unwrap());
    }
    let (client, (near, far)) = (parties.client(Authority::days(1)), duplex(3000));
    let accepting = handshakes.accept(parties.node.clone(), far, SOURCE);
    let (mut near, mut far) = tokio::try_join!(client.connect(near, ADDRESS), accepting).unwrap();
    // It is no longer held to what a stranger may send.
    let (sent, mut received) = (vec![1; 100_000], vec![0; 100_000]);
    tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap();
}
