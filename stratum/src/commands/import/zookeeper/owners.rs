//! Who may resume each imported session. Its password is no secret, and ZooKeeper does not say whose
//! it is, so only the operator can.

use anyhow::{bail, ensure};
use stratum_namespace::machine::Record;
use stratum_namespace::model::SessionId;

const NAME_BYTES_MAX: usize = 256;

#[derive(Clone, Default, clap::Args)]
pub struct Owners {
    /// With TLS: a client that may resume the session 0xID, or without an ID, any that has no owner
    /// of its own. Repeat it for each
    #[arg(long, value_name = "[0xID=]NAME", value_parser = parse_owner)]
    session_owner: Vec<(Option<SessionId>, String)>,
    /// With TLS: let nobody resume a session that has no owner. It expires after a minute
    #[arg(long)]
    expire_unowned_sessions: bool,
    /// Without TLS a client has no name, and may do anything.
    #[arg(skip)]
    clients_have_names: bool,
}

impl Owners {
    pub fn for_cluster(self, has_tls: bool) -> anyhow::Result<Self> {
        ensure!(
            has_tls || (self.session_owner.is_empty() && !self.expire_unowned_sessions),
            "nothing was imported: without TLS clients have no names, so sessions can have no owners"
        );
        Ok(Self { clients_have_names: has_tls, ..self })
    }

    pub(super) fn record_of(&self, id: SessionId) -> anyhow::Result<Record> {
        let named = |wanted| {
            let owners = self.session_owner.iter().filter(|(id, _)| *id == wanted);
            Vec::from_iter(owners.map(|(_, name)| name.clone()))
        };
        let owners =
            Some(named(Some(id))).filter(|it| !it.is_empty()).unwrap_or_else(|| named(None));
        if self.clients_have_names && owners.is_empty() && !self.expire_unowned_sessions {
            bail!(
                "the session {:#x} has no owner, and anyone can compute its password. Name the \
                 clients that may resume sessions with --session-owner, or give \
                 --expire-unowned-sessions",
                id.0
            );
        }
        let owners = self.clients_have_names.then_some(owners);
        Ok(Record::Session { id, password: id.password_in_zookeeper(), owners })
    }
}

fn parse_owner(text: &str) -> Result<(Option<SessionId>, String), &'static str> {
    let (id, name) = match text.strip_prefix("0x").and_then(|it| it.split_once('=')) {
        Some((digits, name)) => {
            let id = u64::from_str_radix(digits, 16)
                .map_err(|_| "write the ID as ZooKeeper does, such as 0x100003a7c2e0001")?;
            (Some(SessionId(id.cast_signed())), name)
        }
        None => (None, text),
    };
    let is_name = (1..=NAME_BYTES_MAX).contains(&name.len());
    is_name.then(|| (id, name.into())).ok_or("a client's name has from 1 to 256 bytes")
}
