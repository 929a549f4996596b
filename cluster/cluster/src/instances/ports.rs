//! The ports that a node has open for instances, and what other nodes ask about them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Listener, Task};
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;

use crate::map::{Purpose, Stage};
use crate::{AdminError, Instance, Node};

/// How long a node is given to follow a change, and to say whether it has.
const FOLLOW_WAIT: Duration = Duration::from_secs(3);
const ANSWER_WAIT: Duration = Duration::from_secs(4);
const LISTEN_RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Ports {
    /// Those whose instances this node serves.
    databases: Mutex<Vec<&'static str>>,
    /// How many of those have their default instance's port open.
    open_defaults: watch::Sender<usize>,
    /// For the shard of each named instance: that its port is open, or why not.
    states: watch::Sender<BTreeMap<LogId, Result<(), String>>>,
}

impl Ports {
    pub fn databases(&self) -> Vec<&'static str> {
        self.databases.lock().clone()
    }

    pub(super) fn add_database(&self, name: &'static str) {
        self.databases.lock().push(name);
    }

    pub(super) fn note_open_default(&self) {
        self.open_defaults.send_modify(|count| *count += 1);
    }

    /// Why some instance's port is closed, if any is.
    pub fn failure(&self) -> Option<String> {
        self.states.borrow().values().find_map(|state| state.clone().err())
    }
}

#[derive(Serialize, Deserialize)]
enum PortQuestion {
    CouldListen(Instance),
    /// The home shard stands for all default instances.
    HasReached(LogId, Stage),
}

impl Message for PortQuestion {
    const NAME: &'static str = "cluster.instance_port";
}

impl Request for PortQuestion {
    type Reply = Result<(), String>;
}

impl Node {
    /// Tries until it can, since a port that another program has must not stop the node. The port
    /// counts as open for as long as the task is kept.
    pub(super) async fn open_port(
        &self,
        shard: LogId,
        instance: &Instance,
    ) -> (Task, Box<dyn Listener>) {
        let states = self.ports().states.clone();
        let noted = Task::stopped_by(move || states.send_modify(|all| _ = all.remove(&shard)));
        loop {
            let listening = self.listen_for(instance).await;
            let state =
                listening.as_ref().map(drop).map_err(|why| format!("{}: {why}", instance.name));
            self.ports().states.send_modify(|all| {
                if all.insert(shard, state.clone()).as_ref() != Some(&state)
                    && let Err(why) = &state
                {
                    tracing::warn!("an instance's port is closed for now: {why}");
                }
            });
            match listening {
                Ok(listener) => return (noted, listener),
                Err(_) => self.host().sleep(LISTEN_RETRY_PAUSE).await,
            }
        }
    }

    /// Where this node listens for a named instance.
    pub fn own_port_of(&self, instance: &Instance) -> Option<u16> {
        let endpoint =
            instance.endpoint(&self.settings().listen).filter(|_| !instance.is_default());
        endpoint.map(|(_, port)| port)
    }

    async fn listen_for(&self, instance: &Instance) -> Result<Box<dyn Listener>, String> {
        let endpoint = instance.endpoint(&self.settings().listen);
        let (host, port) = endpoint.ok_or("its port is not from 1 to 65535")?;
        let address = format!("{host}:{port}");
        self.host().network().listen_for_logins(&address).await.map_err(|why| why.to_string())
    }

    /// A node that does not answer is no obstacle. Status tells if it finds the port taken later.
    pub(super) async fn check_port_is_free(&self, instance: &Instance) -> Result<(), AdminError> {
        for (node, answer) in self.ask_every_node(PortQuestion::CouldListen(instance.clone())).await
        {
            if let Some(Err(why)) = answer {
                return Err(AdminError::Invalid(format!("on {node}, {why}; take another port")));
            }
        }
        Ok(())
    }

    /// Returns the nodes that do not confirm that they have opened or dropped the instance, and why.
    pub(super) async fn confirm_stage(
        &self,
        shard: LogId,
        stage: Stage,
    ) -> BTreeMap<NodeId, String> {
        let answers = self.ask_every_node(PortQuestion::HasReached(shard, stage)).await;
        let silent = || Err("it does not answer".into());
        (answers.into_iter())
            .filter_map(|(node, answer)| Some((node, answer.unwrap_or_else(silent).err()?)))
            .collect()
    }

    /// Returns once every node that answers takes the clients of every instance.
    pub(crate) async fn await_all_ports(&self) {
        let mut confirmations = Vec::new();
        for (&shard, record) in &self.map().shards {
            let is_named = matches!(&record.purpose, Purpose::Instance(it) if !it.is_default());
            if is_named || record.purpose == Purpose::HOME {
                confirmations.push(self.confirm_stage(shard, Stage::Open));
            }
        }
        join_all(confirmations).await;
    }

    /// It leaves out drained nodes, which may be switched off for good.
    async fn ask_every_node(
        &self,
        question: PortQuestion,
    ) -> Vec<(NodeId, Option<Result<(), String>>)> {
        let members =
            self.members().into_iter().filter(|it| it.state != crate::MemberState::Drained);
        let question = &question;
        let ask =
            |node| async move { (node, self.peers().call(node, question, ANSWER_WAIT).await.ok()) };
        join_all(members.map(|member| ask(member.id))).await
    }

    pub(crate) fn serve_port_questions(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, question: PortQuestion, responder| {
            let asked = node.clone();
            let answering = async move {
                responder.reply(&match question {
                    PortQuestion::CouldListen(instance) => {
                        asked.listen_for(&instance).await.map(drop)
                    }
                    PortQuestion::HasReached(shard, stage) => asked.await_stage(shard, stage).await,
                });
            };
            node.host().spawn(answering).detach();
        })
    }

    async fn await_stage(&self, shard: LogId, stage: Stage) -> Result<(), String> {
        let mut states = self.ports().states.subscribe();
        let following = async {
            if stage == Stage::Dropped {
                self.until_map(|map| map.dropped_shards.contains(&shard)).await;
                self.until_not_hosting(shard).await;
            }
            self.until_map(|map| map.find_shard(&Purpose::HOME).is_some()).await;
            if self.map().find_shard(&Purpose::HOME) == Some(shard) {
                let mut open = self.ports().open_defaults.subscribe();
                let _ = open.wait_for(|&count| count == self.ports().databases().len()).await;
                return;
            }
            let wanted = stage.is_open().then_some(Ok(()));
            let _ = states.wait_for(|all| all.get(&shard) == wanted.as_ref()).await;
        };
        self.host().timeout(FOLLOW_WAIT, following).await.map_err(|_| {
            let failure = states.borrow().get(&shard).and_then(|state| state.clone().err());
            failure.unwrap_or("it has not heard yet".into())
        })
    }
}
