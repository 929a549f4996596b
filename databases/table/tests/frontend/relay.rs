//! Stands in front of a frontend, so that a test can make its node fall silent or die.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    Open,
    /// Calls get in, and replies come at 3.3 MB/s at most, as to a client that is starved of CPU.
    SlowOut,
    /// Calls get in, and replies wait.
    InOnly,
    /// Everything waits, as for a paused process.
    Silent,
    /// Connections are closed, as by a dead one.
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    In,
    Out,
}

impl Passage {
    fn lets_through(self, way: Way) -> bool {
        matches!((self, way), (Self::Open | Self::SlowOut, _) | (Self::InOnly, Way::In))
    }
}

pub struct Relay {
    pub address: String,
    passage: watch::Sender<Passage>,
    frontend: watch::Sender<String>,
    forgetting: watch::Sender<()>,
    _tasks: JoinSet<()>,
}

impl Relay {
    pub async fn to(frontend: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (passage, watched) = watch::channel(Passage::Open);
        let (frontend, forgetting) = (watch::Sender::new(frontend), watch::Sender::new(()));
        let (target, forgotten) = (frontend.clone(), forgetting.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay(
                    client,
                    target.subscribe(),
                    watched.clone(),
                    forgotten.subscribe(),
                ));
            }
        });
        Self { address, passage, frontend, forgetting, _tasks: tasks }
    }

    pub fn set(&self, passage: Passage) {
        self.passage.send_replace(passage);
    }

    /// Closes its connections, and takes new ones to another frontend.
    pub fn redirect(&self, frontend: &str) {
        self.frontend.send_replace(frontend.into());
    }

    /// Its connections carry nothing more, and nobody is told. New ones work.
    pub fn forget(&self) {
        self.forgetting.send_replace(());
    }
}

async fn relay(
    mut client: TcpStream,
    mut target: watch::Receiver<String>,
    passage: watch::Receiver<Passage>,
    mut forgotten: watch::Receiver<()>,
) -> io::Result<()> {
    let address = target.borrow_and_update().clone();
    let mut frontend = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    frontend.set_nodelay(true)?;
    let ((from_client, to_client), (from_frontend, to_frontend)) =
        (client.split(), frontend.split());
    let mut closing = passage.clone();
    tokio::select! {
        biased;
        _ = async { closing.wait_for(|&now| now == Passage::Closed).await.is_ok() } => Ok(()),
        Ok(()) = target.changed() => Ok(()),
        Ok(()) = forgotten.changed() => std::future::pending().await,
        ended = copy(from_client, to_frontend, passage.clone(), Way::In) => ended,
        ended = copy(from_frontend, to_client, passage, Way::Out) => ended,
    }
}

async fn copy(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut passage: watch::Receiver<Passage>,
    way: Way,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    while from.read_buf(&mut buffer).await? > 0 {
        let _ = passage.wait_for(|now| now.lets_through(way)).await;
        if way == Way::Out && *passage.borrow() == Passage::SlowOut {
            tokio::time::sleep(Duration::from_nanos(300) * buffer.len() as u32).await;
        }
        to.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}
