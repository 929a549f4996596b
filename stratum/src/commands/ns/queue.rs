//! ZooKeeper's lock recipe: each claimant makes a numbered ephemeral node, and watches the one
//! before it. The client library has this too, but gives up when a connection is reset.

use std::time::Duration;

use stratum_namespace::model::path;
use tokio::time::{Instant, timeout};
use zookeeper_client::{Acls, Client, CreateMode, Error};

use super::retrying;

/// How long past its time a claimant waits to hear whether it is first.
const ANSWER_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Queue<'a> {
    pub client: &'a Client,
    pub path: &'a str,
    /// Comes just before the number in each node's name, as in Curator's recipes.
    pub kind: &'a str,
}

impl Queue<'_> {
    /// Joins with `data`, waits to be first, and returns the node. It lasts as long as the session.
    /// It returns none if another is still ahead after `wait`.
    pub async fn reach_front(self, data: &[u8], wait: Duration) -> Result<Option<String>, Error> {
        let began = Instant::now();
        // The name tells which node is ours, even if the reply to its creation was lost.
        let prefix = path::join(self.path, &format!("{}-{}", self.client.session_id(), self.kind));
        let advance = async || loop {
            let mut nodes = self.nodes().await?;
            match nodes.iter().position(|node| node.starts_with(&prefix)) {
                None => self.join(&prefix, data).await?,
                Some(0) => return Ok(Some(nodes.swap_remove(0))),
                Some(_) if began.elapsed() >= wait => return Ok(None),
                Some(place) => match self.client.get_and_watch_data(&nodes[place - 1]).await {
                    Err(Error::NoNode) => {}
                    watched => {
                        let left = wait.saturating_sub(began.elapsed());
                        drop(timeout(left, watched?.2.changed()).await);
                    }
                },
            }
        };
        let answer = timeout(wait.saturating_add(ANSWER_WAIT), retrying(&advance)).await;
        answer.unwrap_or(Err(Error::Timeout))
    }

    /// The data of whoever is first.
    pub async fn front(self) -> Result<Option<Vec<u8>>, Error> {
        let read = async || loop {
            let Some(first) = self.nodes().await?.into_iter().next() else { return Ok(None) };
            match self.client.get_data(&first).await {
                Err(Error::NoNode) => {}
                found => return Ok(Some(found?.0)),
            }
        };
        retrying(&read).await
    }

    /// Their paths, from first to last.
    async fn nodes(self) -> Result<Vec<String>, Error> {
        let names = match self.client.list_children(self.path).await {
            Err(Error::NoNode) => Vec::new(),
            names => names?,
        };
        let number = |name: &str| name.rsplit_once(self.kind)?.1.parse::<i32>().ok();
        let mut numbered: Vec<_> = names.iter().filter_map(|it| Some((number(it)?, it))).collect();
        // The parent's counter wraps round, but those that wait together are close on that circle.
        let any = numbered.first().map_or(0, |&(number, _)| number);
        numbered.sort_by_key(|&(number, name)| (number.wrapping_sub(any), name));
        Ok(numbered.into_iter().map(|(_, name)| path::join(self.path, name)).collect())
    }

    /// Makes the node, or else its parents, which stay: a container would take along any data
    /// that had been put in it.
    async fn join(self, prefix: &str, data: &[u8]) -> Result<(), Error> {
        let open = |mode: CreateMode| mode.with_acls(Acls::anyone_all());
        match self.client.create(prefix, data, &open(CreateMode::EphemeralSequential)).await {
            Err(Error::NoNode) => self.client.mkdir(self.path, &open(CreateMode::Persistent)).await,
            created => created.map(drop),
        }
    }
}
