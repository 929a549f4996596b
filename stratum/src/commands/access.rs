//! `stratum access`.

use std::collections::BTreeMap;
use std::io::IsTerminal;

use anyhow::{Context, bail, ensure};
use stratum_access::{Grant, Right};
use stratum_cluster::Instance;

use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::grants::{Amendment, NewPassword, Unsealing};

const PATH: &str = "/v1/access";
const USERS: &str = "/v1/users";
const SEALED: &str = "/v1/users/sealed";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give a client a right, such as `grant billing write table invoices --prefix eu-`
    Grant(Words),
    /// Take away a right, written as it was given, and close the client's connections
    Revoke(Words),
    /// Take away all of a client's rights, and its password and roles
    Remove { client: String },
    /// Check that every node goes by a client's present rights, as `revoke` and `remove` do
    Confirm { client: String },
    /// Set a client's password for etcd and for ZooKeeper's SASL, from a line of standard input
    Password { client: String },
    /// After a restore, let SASL use the restored passwords. It reads the `secret` of the cluster
    /// that was backed up from a line of standard input
    Unseal,
    /// Show who has which rights
    List,
}

#[derive(clap::Args)]
struct Words {
    /// The name in its certificate
    client: String,
    /// Each includes those before it
    #[arg(value_parser = ["read", "write", "admin"])]
    right: String,
    /// table, kv, namespace, log or cluster. Whoever administers the cluster has every right
    on: String,
    /// One table or log [default: all of them], or one instance of kv or namespace [default: the default one]
    name: Option<String>,
    /// Only the kv keys, or a table's partition keys, that begin with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
}

impl Words {
    fn parse(self) -> anyhow::Result<(String, Grant)> {
        let Self { client, right, mut on, mut name, prefix } = self;
        // An instance may also be written as it is listed.
        let is_qualified = on.contains('/');
        if let (Some((database, instance)), None) = (on.clone().split_once('/'), &name) {
            (on, name) = (database.into(), Some(instance.into()));
        }
        let is_in = |databases: &[&str]| databases.contains(&&*on);
        ensure!(name.is_none() || on != "cluster", "{on} takes no name");
        ensure!(
            prefix.is_empty() || !is_in(&["log", "namespace", "cluster"]),
            "{on} takes no --prefix"
        );
        if !is_in(&["table", "kv", "namespace", "log", "cluster"]) {
            eprintln!("Unless your program adds a database named {on:?}, this covers nothing.");
        }
        let right: Right = serde_json::from_value(right.into())?;
        if (is_qualified || is_in(&["kv", "namespace"]))
            && let Some(instance) = name.take().filter(|it| it != Instance::DEFAULT)
        {
            on = format!("{on}/{instance}");
        }
        Ok((client, Grant { right, on, name, prefix }))
    }
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        let list = || admin.get::<BTreeMap<String, Vec<Grant>>>(PATH);
        let users = || admin.get::<BTreeMap<String, Vec<String>>>(USERS);
        let of = |client| Amendment { client, revoke_all: false, revoke: vec![], grant: vec![] };
        let amendment = match self.command {
            Command::Grant(words) => {
                let (client, grant) = words.parse()?;
                Amendment { grant: vec![grant], ..of(client) }
            }
            Command::Revoke(words) => {
                let (client, grant) = words.parse()?;
                let is_held = list()?.get(&client).is_some_and(|held| held.contains(&grant));
                let amendment = Amendment { revoke: vec![grant.clone()], ..of(client.clone()) };
                if !is_held {
                    // The grant may still be on its way, and this voids it.
                    admin
                        .post::<Vec<Grant>>(PATH, &amendment)
                        .with_context(|| format!("{client} was not given `{grant}`"))?;
                    bail!(
                        "{client} was not given `{grant}`; write it as `stratum access list` does"
                    );
                }
                amendment
            }
            Command::Remove { client } => Amendment { revoke_all: true, ..of(client) },
            Command::Confirm { client } => of(client),
            Command::Password { client } => {
                admin.post::<()>(
                    USERS,
                    &NewPassword { user: client.clone(), password: read_hidden("password")? },
                )?;
                println!("{client} has a new password");
                return Ok(());
            }
            Command::Unseal => return unseal(&admin),
            Command::List => {
                list()?.iter().for_each(|(client, grants)| print(client, grants));
                users()?.iter().for_each(|(user, roles)| print_user(user, roles));
                tell_of_sealed_passwords(&admin);
                return Ok(());
            }
        };
        // Asked first, since callers may take away their own right to ask.
        let client = &amendment.client;
        let roles = if amendment.revoke_all { None } else { users()?.remove(client) };
        let grants = admin.post::<Vec<Grant>>(PATH, &amendment)?;
        print(client, &grants);
        match roles {
            Some(roles) if !roles.is_empty() => print_user(client, &roles),
            _ if grants.is_empty() => println!("{client} has no rights"),
            _ => {}
        }
        Ok(())
    }
}

fn unseal(admin: &AdminClient) -> anyhow::Result<()> {
    admin.post::<()>(SEALED, &Unsealing { secret: read_hidden("secret")? })?;
    let left: Vec<String> = admin.get(SEALED)?;
    ensure!(
        left.is_empty(),
        "that secret does not unseal the passwords of {left:?}; give the `secret` from a config of \
         the cluster that was backed up, without quotes, or set those passwords again"
    );
    println!("no password is sealed now");
    Ok(())
}

/// It says nothing if the caller may not ask, or the node is of an earlier release.
pub(super) fn tell_of_sealed_passwords(admin: &AdminClient) {
    if let Ok(names @ [_, ..]) = admin.get::<Vec<String>>(SEALED).as_deref() {
        eprintln!(
            "! {names:?} cannot log in by SASL, since a backup's passwords are sealed. Give \
             `stratum access unseal` the `secret` of the cluster that was backed up, or set them again."
        );
    }
}

fn read_hidden(what: &str) -> anyhow::Result<String> {
    let input = std::io::stdin();
    ensure!(!input.is_terminal(), "a terminal would show the {what}; give it by a pipe or a file");
    let line = input.lines().next().transpose();
    let line = line.with_context(|| format!("cannot read the {what}"))?.unwrap_or_default();
    ensure!(
        !line.starts_with('\u{feff}'),
        "the {what} begins with a byte order mark; save it without"
    );
    Ok(line)
}

fn print_user(user: &str, roles: &[String]) {
    println!("{} is a user, with the roles {roles:?}", user.escape_debug());
}

fn print(client: &str, grants: &[Grant]) {
    grants.iter().for_each(|grant| println!("{client} {grant}"));
}
