//! Who may resume each imported session. Its password is no secret, and ZooKeeper does not say whose
//! it is, so only the operator can.

use anyhow::{bail, ensure};
use stratum_namespace::machine::Record;
use stratum_namespace::model::SessionId;

const NAME_BYTES_MAX: usize = 256;
/// A session's ID holds the time at which its server started, so none is shorter.
const ID_DIGITS_MIN: usize = 10;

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

    pub(super) fn named_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.session_owner.iter().filter_map(|(id, _)| *id)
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

/// Whatever begins with a number and `=` has an ID, and a lone ID is no name.
fn parse_owner(text: &str) -> Result<(Option<SessionId>, String), &'static str> {
    let (id, name) = match text.split_once('=').filter(|(id, _)| is_meant_as_id(id)) {
        Some((id, name)) => {
            let advice = "write the ID as ZooKeeper does, such as 0x100003a7c2e0001, or in decimal";
            (Some(parse_id(id).ok_or(advice)?), name)
        }
        None if text.len() >= ID_DIGITS_MIN && parse_id(text).is_some() => {
            return Err("name the session's owner too, as in 0x100003a7c2e0001=broker-1");
        }
        None => (None, text),
    };
    let is_name = (1..=NAME_BYTES_MAX).contains(&name.len());
    is_name.then(|| (id, name.into())).ok_or("a client's name has from 1 to 256 bytes")
}

fn is_meant_as_id(text: &str) -> bool {
    let digits = text.trim().trim_start_matches('-');
    digits.starts_with(|it: char| it.is_ascii_digit())
        || (digits.len() >= ID_DIGITS_MIN && digits.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Servers print it in hexadecimal, and clients in decimal, with a sign or without.
fn parse_id(text: &str) -> Option<SessionId> {
    let id = match text.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).map(u64::cast_signed),
        None => text.parse().or_else(|_| text.parse().map(u64::cast_signed)),
    };
    id.ok().map(SessionId)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_or_refused_and_never_taken_for_a_name() {
        for (text, id) in [("0x10=a", 16), ("16=a", 16), ("-2=a", -2), ("0xfffffffffffffffe=a", -2)]
        {
            assert_eq!(parse_owner(text), Ok((Some(SessionId(id)), "a".into())));
        }
        for text in ["100003a7c2e0001=a", "ff00003a7c2e0001=a", "0x=a", "0x100003a7c2e0001", "16="]
        {
            assert!(parse_owner(text).is_err(), "{text}");
        }
        for name in ["broker-1", "7", "CN=broker"] {
            assert_eq!(parse_owner(name), Ok((None, name.into())));
        }
    }
}
