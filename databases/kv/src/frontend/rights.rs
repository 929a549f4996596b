//! Which right each request takes. A method cannot be served until its request says so here.

use bytes::Bytes;
use stratum_access::{Keys, Need, Permit, Resource, Right};
use stratum_stack::Database;
use tonic::Status;

use super::locks::line;
use crate::history::Span;
use crate::pb::request_op::Request;
use crate::{Kv, pb};

/// As etcd words it, since its clients go by the words.
pub(super) const DENIED: &str = "etcdserver: permission denied";

type Checked = Result<(), Status>;

/// Every method is open to whoever may connect, as far as its request is [`Guarded`].
pub fn needs(path: &str) -> Option<Need> {
    Some(if path == "/metrics" { Need::Cluster(Right::Read) } else { Need::Database(Kv::NAME) })
}

pub(super) trait Guarded {
    fn check(&self, permit: &Permit) -> Checked;
}

pub(super) fn keys(permit: &Permit, right: Right, keys: Keys) -> Checked {
    let checked = permit.check(right, Resource { keys, ..Resource::all_of(Kv::NAME) });
    checked.map_err(|_| Status::permission_denied(DENIED))
}

pub(super) fn span(permit: &Permit, right: Right, key: &Bytes, range_end: &Bytes) -> Checked {
    if range_end.is_empty() {
        return keys(permit, right, Keys::One(key));
    }
    let Span { from, until } = Span::new(key, range_end);
    keys(permit, right, Keys::Range(&from, until.as_deref()))
}

/// A role may allow writing alone, and then shows nothing of what was there.
fn write(permit: &Permit, key: &Bytes, range_end: &Bytes, shows_previous: bool) -> Checked {
    span(permit, Right::Write, key, range_end)?;
    if shows_previous { span(permit, Right::Read, key, range_end) } else { Ok(()) }
}

pub(super) fn administrator(permit: &Permit) -> Checked {
    permit.check(Right::Admin, Resource::CLUSTER).map_err(|_| Status::permission_denied(DENIED))
}

/// To the keys of all who contend for a lock.
fn contenders(permit: &Permit, right: Right, name: &[u8]) -> Checked {
    let line = line(name, pb::SortOrder::Ascend);
    span(permit, right, &line.key, &line.range_end)
}

macro_rules! guarded {
    ($($request:ident: |$it:pat_param, $permit:ident| $check:expr;)+) => {$(
        impl Guarded for pb::$request {
            fn check(&self, $permit: &Permit) -> Checked {
                let $it = self;
                $check
            }
        }
    )+};
}

guarded! {
    RangeRequest: |it, permit| span(permit, Right::Read, &it.key, &it.range_end);
    PutRequest: |it, permit| write(permit, &it.key, &Bytes::new(), it.prev_kv);
    DeleteRequest: |it, permit| write(permit, &it.key, &it.range_end, it.prev_kv);
    HashRequest: |_, permit| keys(permit, Right::Admin, Keys::All);
    CompactRequest: |_, permit| keys(permit, Right::Admin, Keys::All);
    // Each watch is checked as it is made, so that a refusal spares the stream's others.
    WatchRequest: |_, permit| keys(permit, Right::Read, Keys::Any);
    GrantRequest: |_, permit| keys(permit, Right::Write, Keys::Any);
    LeaseId: |_, permit| keys(permit, Right::Write, Keys::Any);
    TimeToLiveRequest: |_, permit| keys(permit, Right::Read, Keys::Any);
    CampaignRequest: |it, permit| contenders(permit, Right::Write, &it.name);
    UnlockRequest: |it, permit| keys(permit, Right::Write, Keys::One(&it.key));
    ProclaimRequest: |it, permit| {
        keys(permit, Right::Write, Keys::One(it.leader.as_ref().map_or(&[], |leader| &leader.key)))
    };
    LeaderRequest: |it, permit| contenders(permit, Right::Read, &it.name);
    AlarmRequest: |_, permit| keys(permit, Right::Read, Keys::Any);
    Empty: |_, permit| keys(permit, Right::Read, Keys::Any);
    // Each also serves to log in, or to ask about oneself. Their other methods check for themselves.
    PasswordRequest: |_, _permit| Ok(());
    NameRequest: |_, _permit| Ok(());
    RoleRequest: |_, _permit| Ok(());
    UserAddRequest: |_, permit| administrator(permit);
    GrantRoleRequest: |_, permit| administrator(permit);
    RevokeRoleRequest: |_, permit| administrator(permit);
    GrantPermissionRequest: |_, permit| administrator(permit);
    RevokePermissionRequest: |_, permit| administrator(permit);
}

/// Both branches count, whichever is taken.
impl Guarded for pb::TxnRequest {
    fn check(&self, permit: &Permit) -> Checked {
        keys(permit, Right::Read, Keys::Any)?;
        self.compare.iter().try_for_each(|it| span(permit, Right::Read, &it.key, &it.range_end))?;
        self.success.iter().chain(&self.failure).try_for_each(|op| match &op.request {
            Some(Request::Range(range)) => range.check(permit),
            Some(Request::Put(put)) => put.check(permit),
            Some(Request::Delete(delete)) => delete.check(permit),
            Some(Request::Txn(txn)) => txn.check(permit),
            None => Ok(()),
        })
    }
}
