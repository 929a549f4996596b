//! The four-letter words, which monitoring tools send in place of a handshake. They tell of this
//! replica as it is, and ask no other node.

use std::time::Duration;

use super::Frontend;
use crate::model::SessionId;
use crate::tree::Totals;

/// Clients read this to learn which requests they may send.
const VERSION: &str =
    concat!("3.9.0-stratum-", env!("CARGO_PKG_VERSION"), ", built on 01/01/1970 00:00 UTC");
const NOT_SERVING: &str = "This ZooKeeper instance is not currently serving requests\n";

struct Status {
    totals: Totals,
    mode: &'static str,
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

impl Frontend {
    /// What to say to a connection that begins with `word`, if it is one. Who is connected, and
    /// from where, is shown only to an administrator.
    pub(super) fn answer_word(&self, word: &[u8; 4], is_admin: bool) -> Option<String> {
        let if_serving = |say: &dyn Fn(Status) -> String| {
            self.status(is_admin && matches!(word, b"stat" | b"cons"))
                .map_or_else(|| NOT_SERVING.into(), say)
        };
        let title = format!("Zookeeper version: {VERSION}\n");
        Some(match word {
            b"ruok" => "imok".into(),
            b"isro" => self.status(false).map_or("null", |_| "rw").into(),
            b"envi" => format!(
                "Environment:\nzookeeper.version={VERSION}\nos.name={}\nos.arch={}\n",
                std::env::consts::OS,
                std::env::consts::ARCH
            ),
            b"conf" => self.conf(),
            b"srvr" => if_serving(&|status| format!("{title}{}", self.summary(&status))),
            b"stat" => if_serving(&|status| {
                format!("{title}Clients:\n{}\n{}", status.connections(), self.summary(&status))
            }),
            b"cons" => if_serving(&|status| status.connections() + "\n"),
            b"wchs" => self.watch_summary().unwrap_or_else(|| NOT_SERVING.into()),
            // These would name paths that ACLs hide, reset what metrics count, or tell of ZooKeeper's
            // own files. Tools know this answer, since it is ZooKeeper's by default.
            b"dump" | b"wchc" | b"wchp" | b"crst" | b"srst" | b"dirs" | b"hash" | b"gtmk"
            | b"stmk" => {
                format!(
                    "{} is not executed because it is not in the whitelist.\n",
                    word.escape_ascii()
                )
            }
            b"mntr" => if_serving(&|status| self.mntr(&status)),
            _ => return None,
        })
    }

    fn status(&self, with_clients: bool) -> Option<Status> {
        let replica = self.handle.replica();
        replica.check_writable().ok()?;
        let members = replica.members();
        let mode = match members.replicas.len() {
            1 => "standalone",
            _ if members.leader == replica.node() => "leader",
            _ => "follower",
        };
        let (moment, (watches, clients)) = (self.hub)
            .at_moment(|_, clients| {
                let listed = clients.iter().take_while(|_| with_clients);
                let listed = listed.map(|it| (it.address.clone(), it.epoch.session, it.timeout));
                Ok((clients.watch_count(), listed.collect()))
            })
            .ok()?;
        Some(Status { totals: Totals::load(&moment.view).ok()?, mode, watches, clients })
    }

    fn watch_summary(&self) -> Option<String> {
        let counted = self
            .hub
            .at_moment(|_, clients| Ok((clients.watchers_and_paths(), clients.watch_count())));
        let (_, ((connections, paths), watches)) = counted.ok()?;
        Some(format!("{connections} connections watching {paths} paths\nTotal watches:{watches}\n"))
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
            self.handle.replica().node().0,
        )
    }

    fn summary(&self, Status { totals, mode, .. }: &Status) -> String {
        let (traffic, (least, mean, most)) = (&self.traffic, self.latency_in_milliseconds());
        format!(
            "Latency min/avg/max: {least}/{mean:.4}/{most}\nReceived: {}\nSent: {}\n\
             Connections: {}\nOutstanding: {}\nZxid: {:#x}\nMode: {mode}\nNode count: {}\n",
            traffic.received.get(),
            traffic.sent.get(),
            traffic.connections.get(),
            traffic.outstanding.get(),
            totals.zxid.0,
            totals.nodes,
        )
    }

    fn mntr(&self, Status { totals, mode, watches, .. }: &Status) -> String {
        let (traffic, (least, mean, most)) = (&self.traffic, self.latency_in_milliseconds());
        let lines: [(&str, &dyn std::fmt::Display); _] = [
            ("version", &VERSION),
            ("server_state", mode),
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

    fn latency_in_milliseconds(&self) -> (u128, f64, u128) {
        let latency = self.traffic.latency();
        let mean = latency.total.as_secs_f64() * 1e3 / latency.count.max(1) as f64;
        (latency.least.unwrap_or_default().as_millis(), mean, latency.most.as_millis())
    }
}
