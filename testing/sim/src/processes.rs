//! The handles of the nodes that are running.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_types::NodeId;

use crate::ms;

pub struct Processes<P> {
    sim: Sim,
    /// Each is owned by a task of its own process, and so dies with it.
    running: Arc<Mutex<BTreeMap<NodeId, Weak<P>>>>,
}

impl<P: Send + Sync + 'static> Processes<P> {
    pub fn new(sim: &Sim) -> Self {
        Self { sim: sim.clone(), running: Arc::default() }
    }

    /// Runs `starting` on `host`, and keeps what it returns. If it fails, the process exits.
    pub fn launch(
        &self,
        node: NodeId,
        host: &Host,
        starting: impl Future<Output = io::Result<P>> + Send + 'static,
    ) {
        let (sim, running) = (self.sim.clone(), self.running.clone());
        running.lock().remove(&node);
        let life = async move {
            match starting.await.map(Arc::new) {
                Ok(process) => {
                    running.lock().insert(node, Arc::downgrade(&process));
                    std::future::pending().await
                }
                Err(error) => {
                    tracing::warn!("cannot start: {error}");
                    sim.sleep(ms(100)).await;
                    sim.machine(&node.to_string()).kill();
                }
            }
        };
        host.spawn(life).detach();
    }

    pub fn get(&self, node: NodeId) -> Option<Arc<P>> {
        self.running.lock().get(&node)?.upgrade()
    }

    pub fn all(&self) -> Vec<Arc<P>> {
        self.running.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// Waits until `node` has started.
    pub async fn started(&self, node: NodeId) -> Arc<P> {
        loop {
            match self.get(node) {
                Some(process) => return process,
                None => self.sim.sleep(ms(10)).await,
            }
        }
    }
}
