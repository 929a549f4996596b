//! Stands in front of a frontend, so that a test can make its node fall silent or die.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    Open,
    /// Calls get in, and replies wait.
    InOnly,
    /// Everything waits, as for a paused process.
    Silent,
    /// Connections are closed, as by a dead one.
    Closed,
}

pub struct Relay {
    pub address: String,
    passage: watch::Sender<Passage>,
    _tasks: JoinSet<()>,
}

impl Relay {
    pub async fn to(frontend: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (passage, watched) = watch::channel(Passage::Open);
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay(client, frontend.clone(), watched.clone()));
            }
        });
        Self { address, passage, _tasks: tasks }
    }

    pub fn set(&self, passage: Passage) {
        self.passage.send_replace(passage);
    }
}

async fn relay(
    mut client: TcpStream,
    frontend: String,
    passage: watch::Receiver<Passage>,
) -> io::Result<()> {
    let mut frontend = TcpStream::connect(frontend).await?;
    client.set_nodelay(true)?;
    frontend.set_nodelay(true)?;
    let ((from_client, to_client), (from_frontend, to_frontend)) =
        (client.split(), frontend.split());
    let mut closing = passage.clone();
    tokio::select! {
        biased;
        _ = closing.wait_for(|&now| now == Passage::Closed) => Ok(()),
        ended = copy(from_client, to_frontend, passage.clone(), &[Passage::Open, Passage::InOnly]) => ended,
        ended = copy(from_frontend, to_client, passage, &[Passage::Open]) => ended,
    }
}

async fn copy(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut passage: watch::Receiver<Passage>,
    passable: &[Passage],
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    while from.read_buf(&mut buffer).await? > 0 {
        let _ = passage.wait_for(|now| passable.contains(now)).await;
        to.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}
