//! Opens a connection to a node.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use stratum_host::{Connection, Handshake, Host};
use stratum_types::NodeId;

use crate::Peers;
use crate::frame::garbage;
use crate::handshake::{self, HANDSHAKE_TIME_MAX, Hello};
use crate::strand::Strand;
use crate::strangers::Origin;

/// TCP tries again only after a second, which every healed cut would have to wait out. So further
/// attempts start this far apart, and the first to get any answer decides.
const ATTEMPT_GAP: Duration = Duration::from_millis(200);
/// The first of them has time for the longest round trip that is allowed.
const ATTEMPTS: u32 = 8;
/// For the other machine to take the connection, which it does however busy the node on it is.
const CONNECT_TIME_MAX: Duration = ATTEMPT_GAP.saturating_mul(ATTEMPTS);

/// With what this node said of itself.
pub(crate) type Dialled = (Box<dyn Connection>, Origin);

pub(crate) async fn dial(peers: &Peers, to: NodeId, strand: Strand) -> io::Result<Dialled> {
    let address = peers.address(to).ok_or(ErrorKind::AddrNotAvailable)?;
    let mut dialled = dial_at(peers, to, &address, strand).await.map(|it| (it, address));
    if dialled.is_err() {
        for other in peers.other_addresses(to) {
            if let Ok(found) = dial_at(peers, to, &other, strand).await {
                dialled = Ok((found, other));
                break;
            }
        }
    }
    peers.note_dial(to, dialled.as_ref().err());
    let (dialled, address) = dialled?;
    peers.confirm_address(to, &address);
    Ok(dialled)
}

pub(crate) async fn dial_at(
    peers: &Peers,
    to: NodeId,
    address: &str,
    strand: Strand,
) -> io::Result<Dialled> {
    let (from, cluster) = (Arc::unwrap_or_clone(peers.identity()), peers.owner().cluster());
    let (signature, history) = (peers.affiliation().sign(&from), peers.history());
    let hello = Hello { signature, from, cluster, to, strand, history };
    let dialling = async {
        let connecting = peers.host().timeout(CONNECT_TIME_MAX, connect(peers.host(), address));
        let (mut stream, callee) = connecting.await.map_err(|_| ErrorKind::TimedOut)??.await?;
        if !callee.may_be(to) {
            return Err(garbage(format!("the certificate at {address} is that of {callee}")));
        }
        handshake::greet(&mut stream, &hello).await.inspect_err(|why| peers.note_refusal(why))?;
        Ok(stream)
    };
    let start = peers.host().now();
    match peers.host().timeout(HANDSHAKE_TIME_MAX, dialling).await {
        Ok(Ok(stream)) => Ok((stream, hello.origin())),
        // A late failure says nothing about the node: if we were paused, it gave up on us.
        Ok(Err(error)) if peers.host().now() - start < CONNECT_TIME_MAX * 9 / 10 => Err(error),
        Ok(Err(_)) | Err(_) => Err(ErrorKind::TimedOut.into()),
    }
}

/// Whether a dial failed as it does when the machine is there and the process is not. A dying
/// process may take a connection, and close it a moment later.
pub(crate) fn found_nobody(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof)
}

async fn connect(host: &Host, address: &str) -> io::Result<Handshake> {
    let attempts = (0..ATTEMPTS).map(|attempt| {
        Box::pin(async move {
            if attempt > 0 {
                host.sleep(ATTEMPT_GAP * attempt).await;
            }
            host.network().reach(address).await
        })
    });
    select_all(attempts).await.0
}
