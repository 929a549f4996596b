//! The Auth service: managing users and roles. Only the cluster's administrators may, since a
//! password gives its name's grants in other databases too.

use std::sync::Arc;

use stratum_access::users::{
    Change, ChangeError, KeyRange, Password, Permission, ROOT_ROLE, Rejection, Use, Users,
};
use tonic::{Code, Status};

use super::grpc::Effect::{Reads, Writes};
use super::grpc::{Answer, Call, Payload, not_served};
use super::rights::administrator;
use super::{Auth, Frontend, PATIENCE, no_leader};
use crate::pb;

impl Call<'_> {
    pub(super) async fn auth(self, method: &str) -> Answer {
        use Change::*;
        let Self { frontend, permit, login, .. } = self;
        match method {
            "Authenticate" => self.unary(Reads, |it| frontend.authenticate(permit, it)).await,
            "AuthStatus" => self.unary(Reads, |it| frontend.auth_status(it)).await,
            "UserList" => {
                self.tell(|_: pb::Empty, all, header| {
                    administrator(permit)?;
                    Ok(pb::UsersResponse { header, users: all.users.keys().cloned().collect() })
                })
                .await
            }
            "RoleList" => {
                self.tell(|_: pb::Empty, all, header| {
                    administrator(permit)?;
                    Ok(pb::RolesResponse { header, roles: all.roles.keys().cloned().collect() })
                })
                .await
            }
            "UserGet" => {
                self.tell(|pb::NameRequest { name }, all, header| {
                    if login.is_none_or(|it| it.user != name) {
                        administrator(permit)?;
                    }
                    let user = all.users.get(&name).ok_or(Rejection::NoUser).map_err(rejected)?;
                    Ok(pb::RolesResponse { header, roles: user.roles.iter().cloned().collect() })
                })
                .await
            }
            "RoleGet" => {
                self.tell(|pb::RoleRequest { role }, all, header| {
                    let own = login.and_then(|it| all.users.get(&it.user));
                    if own.is_none_or(|it| !it.roles.contains(&role)) {
                        administrator(permit)?;
                    }
                    Ok(pb::PermissionsResponse { header, perm: permissions_of(all, &role)? })
                })
                .await
            }
            "AuthEnable" => self.change(|_: pb::Empty| Enable).await,
            "AuthDisable" => self.change(|_: pb::Empty| Disable).await,
            "UserAdd" => self.prepare_change(|it| frontend.new_user(it)).await,
            "UserChangePassword" => self.prepare_change(|it| frontend.new_password(it)).await,
            "UserDelete" => self.change(|pb::NameRequest { name }| DeleteUser { user: name }).await,
            "UserGrantRole" => {
                self.change(|pb::GrantRoleRequest { user, role }| GrantRole { user, role }).await
            }
            "UserRevokeRole" => {
                self.change(|pb::RevokeRoleRequest { name, role }| RevokeRole { user: name, role })
                    .await
            }
            "RoleAdd" => self.change(|pb::NameRequest { name }| AddRole { role: name }).await,
            "RoleDelete" => self.change(|pb::RoleRequest { role }| DeleteRole { role }).await,
            "RoleGrantPermission" => self.prepare_change(|it| async { grant_permission(it) }).await,
            "RoleRevokePermission" => self.change(revoke_permission).await,
            _ => Err(not_served(method)),
        }
    }

    async fn tell<In: Payload, Out: prost::Message + 'static>(
        self,
        answer: impl Fn(In, &Users, Option<pb::Header>) -> Result<Out, Status>,
    ) -> Answer {
        let (frontend, answer) = (self.frontend, &answer);
        self.unary(Reads, move |request| async move {
            let (header, users) = (frontend.stale_header().await?, frontend.users().await?);
            answer(request, &users, header)
        })
        .await
    }

    async fn change<In: Payload>(self, change: fn(In) -> Change) -> Answer {
        self.prepare_change(move |request| std::future::ready(Ok(change(request)))).await
    }

    async fn prepare_change<In: Payload, F>(self, prepare: impl Fn(In) -> F) -> Answer
    where
        F: Future<Output = Result<Change, Status>>,
    {
        let Self { frontend, path, permit, login, .. } = self;
        administrator(permit)?;
        let change_users = frontend.auth()?.change_users.as_ref().ok_or_else(|| {
            Status::failed_precondition(
                "all instances share the users; change them at the default one",
            )
        })?;
        self.unary(Writes, move |request| {
            let preparing = prepare(request);
            async move {
                let (header, change) = (frontend.stale_header().await?, preparing.await?);
                frontend.check_still_admitted(path, permit, login)?;
                administrator(permit)?;
                match permit.audited(change.to_string(), change_users(change)).await {
                    Ok(()) => Ok(pb::Done { header }),
                    Err(ChangeError::Rejected(why)) => Err(rejected(why)),
                    Err(ChangeError::Unavailable(why)) => Err(Status::unavailable(why)),
                }
            }
        })
        .await
    }
}

impl Frontend {
    fn auth(&self) -> Result<&Auth, Status> {
        self.settings.auth.as_ref().ok_or_else(|| not_served("Auth"))
    }

    async fn users(&self) -> Result<Arc<Users>, Status> {
        self.host.timeout(PATIENCE, self.auth()?.gate.users()).await.map_err(|_| no_leader())
    }

    async fn auth_status(&self, _: pb::Empty) -> Result<pb::AuthStatusResponse, Status> {
        let (users, header) = (self.users().await?, self.stale_header().await?);
        Ok(pb::AuthStatusResponse {
            header,
            enabled: users.is_enabled,
            auth_revision: users.revision + 1,
        })
    }

    async fn new_user(&self, request: pb::UserAddRequest) -> Result<Change, Status> {
        let password = match request.options {
            Some(pb::UserOptions { no_password: true }) => None,
            _ => Some(self.hash_password(&request.name, request.password, false).await?),
        };
        Ok(Change::AddUser { user: request.name, password })
    }

    /// SASL may use the new password if it could use the old.
    async fn new_password(&self, request: pb::PasswordRequest) -> Result<Change, Status> {
        let pb::PasswordRequest { name: user, password } = request;
        let is_for_sasl = self.users().await?.password_of(&user).is_some_and(Password::is_for_sasl);
        let password = self.hash_password(&user, password, is_for_sasl).await?;
        Ok(Change::ChangePassword { user, password })
    }

    async fn hash_password(
        &self,
        user: &str,
        text: String,
        is_for_sasl: bool,
    ) -> Result<Password, Status> {
        self.auth()?.gate.hash_password(&self.host, user, text, is_for_sasl).await.map_err(rejected)
    }
}

fn grant_permission(request: pb::GrantPermissionRequest) -> Result<Change, Status> {
    let given =
        request.perm.ok_or_else(|| Status::invalid_argument("etcdserver: permission not given"))?;
    let allows = match given.kind.try_into().map_err(|_| rejected(Rejection::Invalid))? {
        pb::permission::Kind::Read => Use::Read,
        pb::permission::Kind::Write => Use::Write,
        pb::permission::Kind::Readwrite => Use::ReadWrite,
    };
    let keys = KeyRange { key: given.key.into(), range_end: given.range_end.into() };
    Ok(Change::GrantPermission { role: request.name, permission: Permission { keys, allows } })
}

fn revoke_permission(request: pb::RevokePermissionRequest) -> Change {
    let keys = KeyRange { key: request.key.into(), range_end: request.range_end.into() };
    Change::RevokePermission { role: request.role, keys }
}

fn permissions_of(users: &Users, role: &str) -> Result<Vec<pb::Permission>, Status> {
    let held = users.roles.get(role).ok_or(Rejection::NoRole).map_err(rejected)?;
    let all =
        [Permission { keys: KeyRange { key: vec![], range_end: vec![0] }, allows: Use::ReadWrite }];
    let describe = |Permission { keys, allows }| {
        let kind = match allows {
            Use::Read => pb::permission::Kind::Read,
            Use::Write => pb::permission::Kind::Write,
            Use::ReadWrite => pb::permission::Kind::Readwrite,
        };
        pb::Permission { kind: kind.into(), key: keys.key.into(), range_end: keys.range_end.into() }
    };
    Ok(if role == ROOT_ROLE { &all[..] } else { held }.iter().cloned().map(describe).collect())
}

pub(super) fn rejected(why: Rejection) -> Status {
    use Rejection::*;
    let code = match why {
        EmptyUser | EmptyRole | Invalid | LongName | LongKey | BadPassword => Code::InvalidArgument,
        _ => Code::FailedPrecondition,
    };
    Status::new(code, format!("etcdserver: {why}"))
}
