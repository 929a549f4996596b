//! The four-letter words, which monitoring tools send in place of a handshake. They tell of this
//! node as it is. Only a gateway asks another, for the namespace's totals.

use std::time::Duration;

use super::Frontend;
use super::backend::{Backend, Condition, Role};
use crate::model::SessionId;
use crate::tree::Totals;

/// Clients read this to learn which requests they may send.
const VERSION: &str = "3.9.0-stratum, built on 01/01/1970 00:00 UTC";
const NOT_SERVING: &str = "This ZooKeeper instance is not currently serving requests\n";

struct Status {
    totals: Totals,
    role: Role,
    watches: usize,
    clients: Vec<(String, SessionId, Duration)>,
}

impl Status {
    fn connections(&self) -> String {
        let line = |(address, session, timeout): &(String, SessionId, Duration)| {
            format!(" /{address}[1](sid={:#x},to={})\n", session.0, timeout.as_millis())
        };
        self.clients.iter().map(line).collect()
    }
}

impl<B: Backend> Frontend<B> {
    /// What to say to a connection that begins with `word`, if it is one. Who is connected, and
    /// from where, is shown only to an administrator.
    pub(super) async fn answer_word(&self, word: &[u8; 4], is_admin: bool) -> Option<String> {
        let status = match word {
            b"stat" | b"cons" => self.status(is_admin).await,
            b"isro" | b"srvr" | b"wchs" | b"mntr" => self.status(false).await,
            _ => None,
        };
        let if_serving = |say: &dyn Fn(&Status) -> String| {
            status.as_ref().map_or_else(|| NOT_SERVING.into(), say)
        };
        let title = format!("Zookeeper version: {VERSION}\n");
        Some(match word {
            b"ruok" => "imok".into(),
            b"isro" => status.as_ref().map_or("null", |_| "rw").into(),
            b"envi" => format!(
                "Environment:\nzookeeper.version={VERSION}\nos.name={}\nos.arch={}\n",
                std::env::consts::OS,
                std::env::consts::ARCH
            ),
            b"conf" => self.conf(),
            b"srvr" => if_serving(&|status| format!("{title}{}", self.summary(status))),
            b"stat" => if_serving(&|status| {
                format!("{title}Clients:\n{}\n{}", status.connections(), self.summary(status))
            }),
            b"cons" => if_serving(&|status| status.connections() + "\n"),
            b"wchs" => if_serving(&|status| self.watch_summary(status)),
            // These would name paths that ACLs hide, reset what metrics count, or tell of ZooKeeper's
            // own files. Tools know this answer, since it is ZooKeeper's by default.
            b"dump" | b"wchc" | b"wchp" | b"crst" | b"srst" | b"dirs" | b"hash" | b"gtmk"
            | b"stmk" => {
                format!(
                    "{} is not executed because it is not in the whitelist.\n",
                    word.escape_ascii()
                )
            }
            b"mntr" => match &status {
                Some(status) => self.mntr(status) + &self.mntr_of_resources(status.role).await,
                None => NOT_SERVING.into(),
            },
            _ => return None,
        })
    }

    async fn status(&self, with_clients: bool) -> Option<Status> {
        let Condition { totals, role } = self.backend.condition().await?;
        let (_, status) = self.hub.with_clients(|all| {
            let listed = all.iter().take_while(|_| with_clients);
            let clients = listed.map(|it| (it.address.clone(), it.epoch.session, it.timeout));
            Status { totals, role, watches: all.watch_count(), clients: clients.collect() }
        });
        Some(status)
    }

    fn watch_summary(&self, Status { watches, .. }: &Status) -> String {
        let (_, (connections, paths)) = self.hub.with_clients(|all| all.watchers_and_paths());
        format!("{connections} connections watching {paths} paths\nTotal watches:{watches}\n")
    }

    fn conf(&self) -> String {
        let settings = &self.settings;
        format!(
            "clientPort={}\nmaxCnxns={}\nmaxClientCnxns=0\n\
             minSessionTimeout={}\nmaxSessionTimeout={}\nserverId={}\n",
            settings.port,
            settings.connections_max,
            settings.session_timeout_min.as_millis(),
            settings.session_timeout_max.as_millis(),
            self.backend.node().0,
        )
    }

    fn summary(&self, Status { totals, role, .. }: &Status) -> String {
        let (traffic, (least, mean, most)) = (&self.traffic, self.latency_in_milliseconds());
        format!(
            "Latency min/avg/max: {least}/{mean:.4}/{most}\nReceived: {}\nSent: {}\n\
             Connections: {}\nOutstanding: {}\nZxid: {:#x}\nMode: {}\nNode count: {}\n",
            traffic.received.get(),
            traffic.sent.get(),
            traffic.connections.get(),
            traffic.outstanding.get(),
            totals.zxid.0,
            role.name(),
            totals.nodes,
        )
    }

    fn mntr(&self, Status { totals, role, watches, .. }: &Status) -> String {
        let (traffic, (least, mean, most)) = (&self.traffic, self.latency_in_milliseconds());
        let lines: [(&str, &dyn std::fmt::Display); _] = [
            ("version", &VERSION),
            ("server_state", &role.name()),
            ("min_latency", &least),
            ("avg_latency", &mean),
            ("max_latency", &most),
            ("packets_received", &traffic.received.get()),
            ("packets_sent", &traffic.sent.get()),
            ("num_alive_connections", &traffic.connections.get()),
            ("outstanding_requests", &traffic.outstanding.get()),
            ("znode_count", &totals.nodes),
            ("watch_count", watches),
            ("ephemerals_count", &totals.ephemerals),
            ("global_sessions", &totals.sessions),
        ];
        lines.iter().map(|(name, value)| format!("zk_{name}\t{value}\n")).collect()
    }

    /// What ZooKeeper adds of its process and its ensemble.
    async fn mntr_of_resources(&self, role: Role) -> String {
        let counting = self.host().unblock(self.settings.count_files);
        let (files, data_bytes) = futures::join!(counting, self.backend.data_bytes());
        let (replicas, followers) = match role {
            Role::Leader { replicas, followers } => (Some(replicas as u64), Some(followers as u64)),
            Role::Follower { replicas } => (Some(replicas as u64), None),
            Role::Standalone | Role::Observer => (None, None),
        };
        let lines = [
            ("uptime", Some((self.host().now() - self.opened).as_millis() as u64)),
            ("approximate_data_size", data_bytes),
            ("open_file_descriptor_count", files.map(|[open, _]| open)),
            ("max_file_descriptor_count", files.map(|[_, most]| most)),
            ("quorum_size", replicas),
            ("followers", followers),
            ("learners", followers),
            ("synced_followers", followers),
            // A `sync` is a read barrier at the node that was asked, so none waits at the leader.
            ("pending_syncs", followers.and(Some(0))),
        ];
        let line = |(name, value): (&str, Option<u64>)| Some(format!("zk_{name}\t{}\n", value?));
        lines.into_iter().filter_map(line).collect()
    }

    fn latency_in_milliseconds(&self) -> (u128, f64, u128) {
        let latency = self.traffic.latency();
        let mean = latency.total.as_secs_f64() * 1e3 / latency.count.max(1) as f64;
        (latency.least.unwrap_or_default().as_millis(), mean, latency.most.as_millis())
    }
}
