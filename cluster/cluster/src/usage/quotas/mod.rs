//! Quotas of rate and space. They are on the map, and each node holds the calls at its own ports to them.
//!
//! No call waits for another node. Once a second the MetaStore's leader collects what each node has
//! seen, and tells all of them the last totals, from which each works out its `shares`. Space comes
//! from `counting` rows, and `space` paces the writes between counts. A node that has heard
//! no count goes by the `stored` one. None of that runs while there is no quota.

mod counting;
mod shares;
mod space;
mod stored;

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use stratum_access::Right;
use stratum_serving::Collection;
use stratum_stack::Feature;

pub use self::shares::Used;
pub(super) use self::shares::{AskUse, Shares};
pub(crate) use self::stored::StoredCounts;
use super::parts::Part;
use crate::admin::unavailable;
use crate::map::Key;
use crate::{AdminError, Node};

const QUOTAS_MAX: usize = 1000;
const CLIENT_BYTES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuotaSubject {
    /// Its space is that of the collections which its grants let it write.
    Client(String),
    Collection(Collection),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub subject: QuotaSubject,
    /// A large call counts as several: see [`stratum_serving::CALL_UNIT_BYTES`].
    pub calls_per_second: Option<u64>,
    pub bytes: Option<u64>,
}

impl fmt::Display for QuotaSubject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client(name) => write!(f, "client {name:?}"),
            Self::Collection(it) if it.table.is_empty() => write!(f, "instance {:?}", it.database),
            Self::Collection(it) => write!(f, "{} {:?}", it.database.escape_debug(), it.table),
        }
    }
}

impl Node {
    /// Every quota, with what its subject uses now.
    pub async fn quotas(&self) -> Result<Vec<(Quota, Used)>, AdminError> {
        self.refresh_own_map().await?;
        let (totals, quotas) = (self.collect_use(None).await, self.map().quotas.clone());
        let used = |quota: &Quota| totals.get(&quota.subject).map(|it| it.used).unwrap_or_default();
        Ok(quotas.iter().map(|quota| (quota.clone(), used(quota))).collect())
    }

    /// A limit that `new` leaves out stays as it was. Gives the quota as it is then.
    pub async fn set_quota(&self, new: Quota) -> Result<Quota, AdminError> {
        self.refresh_whole_map().await?;
        self.check_quota(&new)?;
        let amending = self.amend(Key::Quotas, |_, quotas: Option<Vec<Quota>>| {
            let mut quotas = quotas.unwrap_or_default();
            match quotas.binary_search_by_key(&&new.subject, |it| &it.subject) {
                Ok(index) => {
                    let Quota { calls_per_second: rate, bytes, .. } = &mut quotas[index];
                    (*rate, *bytes) = (new.calls_per_second.or(*rate), new.bytes.or(*bytes));
                }
                Err(index) if quotas.len() < QUOTAS_MAX => quotas.insert(index, new.clone()),
                Err(_) => {
                    let why = format!("a cluster may have {QUOTAS_MAX} quotas; remove one first");
                    return Err(AdminError::Invalid(why));
                }
            }
            Ok(quotas)
        });
        amending.await?;
        Ok(self.map().quotas.iter().find(|it| it.subject == new.subject).unwrap_or(&new).clone())
    }

    /// Says whether there was one.
    pub async fn remove_quota(&self, subject: &QuotaSubject) -> Result<bool, AdminError> {
        self.refresh_whole_map().await?;
        let remove = |quotas: Option<Vec<Quota>>| {
            let mut quotas = quotas?;
            quotas.remove(quotas.iter().position(|it| it.subject == *subject)?);
            Some(quotas)
        };
        self.update(Key::Quotas, remove).await.map_err(unavailable)
    }

    fn check_quota(&self, quota: &Quota) -> Result<(), AdminError> {
        if !self.map().format.has(Feature::Usage) {
            return Err(AdminError::Invalid("quotas need format 8; upgrade every node first, and finalize the upgrade if it is held".into()));
        }
        let Quota { subject, calls_per_second, bytes } = quota;
        let has_no_data = self.parts_charged_to(subject).is_empty();
        let why = match subject {
            _ if calls_per_second.or(*bytes).is_none() => "give a rate, a space, or both".into(),
            QuotaSubject::Client(name) if !(1..=CLIENT_BYTES_MAX).contains(&name.len()) => {
                format!("a client's name has 1 to {CLIENT_BYTES_MAX} bytes")
            }
            QuotaSubject::Client(_) if bytes.is_some() && has_no_data => format!(
                "a client's space is that of the tables and instances which it is granted to write, \
                 and {subject} has none; grant it one first, or give the table a quota"
            ),
            QuotaSubject::Collection(_) if has_no_data => {
                format!("there is no {subject}; check the name, or create it")
            }
            _ => return Ok(()),
        };
        Err(AdminError::Invalid(why))
    }

    fn parts_charged_to(&self, subject: &QuotaSubject) -> BTreeSet<Part> {
        match subject {
            QuotaSubject::Collection(Collection { database, table }) => {
                self.parts_of(database, Some(table)).into_iter().collect()
            }
            QuotaSubject::Client(client) => {
                let grants = self.map().grants_of(client);
                let to_write = grants.iter().filter(|grant| grant.right >= Right::Write);
                to_write.flat_map(|grant| self.parts_of(&grant.on, grant.name.as_deref())).collect()
            }
        }
    }
}
