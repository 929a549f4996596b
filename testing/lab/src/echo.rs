//! A server that does no work, and the table benchmark's traffic to it. It shows what a network
//! and its machines add to every call.
//!
//! A request is a byte that says whether it is a read, and padding. Requests and replies are about
//! as long as a table's.

use std::io;

use anyhow::ensure;
use stratum::cluster_file::Target;
use stratum::commands::bench::driver::{self, Operation, Workload};
use stratum::commands::bench::tally::Miss;
use stratum::commands::bench::traffic::{self, Traffic, is_read, range_of};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, BufStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

const BARE_BYTES: usize = 40;
const ROW_BYTES: usize = 640;
const BUFFER_BYTES: usize = 64 << 10;
const BATCH_MAX: usize = 1024;

/// The lengths of a request and of its reply.
fn lengths(is_read: bool) -> (usize, usize) {
    if is_read { (BARE_BYTES, ROW_BYTES) } else { (ROW_BYTES, BARE_BYTES) }
}

pub fn serve(address: &str) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?
        .block_on(async { accept(TcpListener::bind(address).await?).await })
}

async fn accept(listener: TcpListener) -> anyhow::Result<()> {
    loop {
        tokio::spawn(answer(listener.accept().await?.0));
    }
}

async fn answer(socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut socket = BufStream::with_capacity(BUFFER_BYTES, BUFFER_BYTES, socket);
    let mut padding = [0; ROW_BYTES];
    loop {
        let buffered = socket.fill_buf().await?.len();
        let (request, reply) = lengths(socket.read_u8().await? != 0);
        socket.read_exact(&mut padding[1..request]).await?;
        socket.write_all(&padding[..reply]).await?;
        if buffered <= request {
            socket.flush().await?;
        }
    }
}

pub fn run(own: traffic::Options, pace: &driver::Options, target: &Target) -> anyhow::Result<()> {
    ensure!(!target.nodes.is_empty(), "name the echo servers with --node");
    driver::run(&Echoes { traffic: Traffic::new(own)?, servers: &target.nodes }, pace, target)
}

struct Echoes<'a> {
    traffic: Traffic,
    servers: &'a [String],
}

struct Call {
    is_read: bool,
    answered: oneshot::Sender<()>,
}

impl Workload for Echoes<'_> {
    /// A connection for each range of hashes.
    type Client = Vec<mpsc::UnboundedSender<Call>>;

    fn kinds(&self) -> Vec<String> {
        self.traffic.kinds()
    }

    fn connect(&self) -> anyhow::Result<Self::Client> {
        let open = |server: &String| {
            let (sender, calls) = mpsc::unbounded_channel();
            tokio::spawn(carry(server.clone(), calls));
            sender
        };
        Ok(self.servers.iter().cycle().take(self.traffic.options.ranges.into()).map(open).collect())
    }

    async fn prepare(&self, _: &Self::Client) -> anyhow::Result<()> {
        Ok(())
    }

    fn draw(&self) -> Operation {
        self.traffic.draw()
    }

    async fn operate(&self, connections: &Self::Client, drawn: Operation) -> Result<(), Miss> {
        let (answered, answer) = oneshot::channel();
        connections[range_of(drawn)].send(Call { is_read: is_read(drawn), answered }).ok();
        answer.await.map_err(|_| Miss::Failed("the connection failed".into()))
    }

    async fn review(&self, _: &Self::Client) -> Result<(), Miss> {
        Ok(())
    }
}

async fn carry(server: String, mut calls: mpsc::UnboundedReceiver<Call>) -> io::Result<()> {
    let mut socket = TcpStream::connect(server).await?;
    socket.set_nodelay(true)?;
    let (reader, mut writer) = socket.split();
    let (sent, mut awaited) = mpsc::unbounded_channel::<Call>();
    let sending = async {
        let (mut batch, mut bytes) = (Vec::new(), Vec::new());
        while calls.recv_many(&mut batch, BATCH_MAX).await > 0 {
            bytes.clear();
            for call in batch.drain(..) {
                bytes.resize(bytes.len() + lengths(call.is_read).0, call.is_read.into());
                sent.send(call).ok();
            }
            writer.write_all(&bytes).await?;
        }
        Ok(())
    };
    let receiving = async {
        let (mut reader, mut reply) =
            (BufReader::with_capacity(BUFFER_BYTES, reader), [0; ROW_BYTES]);
        while let Some(call) = awaited.recv().await {
            reader.read_exact(&mut reply[..lengths(call.is_read).1]).await?;
            call.answered.send(()).ok();
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = sending => ended,
        ended = receiving => ended,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_call_of_a_batch_is_answered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let servers = &[listener.local_addr().unwrap().to_string()];
        tokio::spawn(accept(listener));
        let own =
            traffic::Options { keys: 99, zipf: 0.0, reads: 50.0, value_bytes: 600, ranges: 3 };
        let echoes = Echoes { traffic: Traffic::new(own).unwrap(), servers };
        let client = echoes.connect().unwrap();
        let calls = (0..5000).map(|_| echoes.operate(&client, echoes.draw()));
        assert_eq!(futures::future::try_join_all(calls).await.map(|it| it.len()), Ok(5000));
    }
}
