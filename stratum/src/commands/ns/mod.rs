//! `stratum ns`: the namespace, through an ordinary ZooKeeper client.

mod elect;
mod get;
mod holding;
mod interrupts;
mod job;
mod lock;
mod ls;
mod queue;
mod relay;
mod rm;
mod set;
mod watch;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow};
use stratum_namespace::Namespace;
use stratum_namespace::model::path;
use stratum_stack::Database;
use zookeeper_client::{Client, Error};

use self::relay::Relay;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;

/// A session that could not be closed by then is left to expire.
const CLOSE_WAIT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A named instance, in place of the default one. Any --node is then an HTTP address
    #[arg(long, global = true, value_name = "NAME")]
    instance: Option<String>,
    /// How long a lock outlives a holder that has gone silent; nodes allow 40 at most
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(holding::SESSION_SECONDS_MIN..=3600))]
    session_timeout: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List a node's children
    Ls(ls::Args),
    /// Print a node's data
    Get(get::Args),
    /// Write a node's data, making the node and its parents if need be
    Set(set::Args),
    /// Delete a node
    Rm(rm::Args),
    /// Print a node's data, and again whenever it changes
    Watch(watch::Args),
    /// Run a command while holding a lock; it gets $STRATUM_FENCING_TOKEN
    Lock(lock::Args),
    /// Run a command while leading, as for `lock`, or with none print who leads
    Elect(elect::Args),
}

impl Args {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.connect().await?;
        let granted = client.session_timeout().as_secs();
        let result = if granted < self.session_timeout {
            Err(anyhow!("a silent session lasts {granted} s at most here; lower --session-timeout"))
        } else {
            self.command.run(&client).await
        };
        close(client).await;
        result
    }

    fn addresses(&self) -> anyhow::Result<Vec<String>> {
        let Some(name) = &self.instance else {
            return self.target.addresses(|node| node.zookeeper);
        };
        let mut all = super::instance::list(&AdminClient::of(&self.target)?)?.into_iter();
        let found = all.find(|it| it.database == Namespace::NAME && it.name == *name && it.is_open);
        let unknown = || {
            format!(
                "the namespace has no instance {name:?} that you may use; see `stratum instance list`"
            )
        };
        Ok(found.with_context(unknown)?.addresses.into_values().collect())
    }

    async fn connect(&self) -> anyhow::Result<Client> {
        let mut addresses = self.addresses()?;
        let timeout = Duration::from_secs(self.session_timeout);
        // Soon enough to leave a silent node, and reach another, while a lock is still certain.
        let mut connector =
            Client::connector().with_session_timeout(timeout).with_connection_timeout(timeout / 5);
        let (dialer, nodes, mut relay) = (self.target.dialer()?, addresses.join(","), None);
        if dialer.credentials().is_some() {
            let (secure, options) = Relay::new(dialer)?;
            for address in &mut addresses {
                *address = secure.open(address).await?;
            }
            (connector, relay) = (connector.with_tls(options), Some(secure));
        }
        connector.connect(&addresses.join(",")).await.with_context(|| {
            let why = relay.and_then(|it| it.last_failure()).map(|why| format!(" ({why})"));
            format!("no node answers at {nodes}; is the cluster up?{}", why.unwrap_or_default())
        })
    }
}

impl Command {
    async fn run(self, client: &Client) -> anyhow::Result<ExitCode> {
        match self {
            Self::Ls(args) => args.run(client).await?,
            Self::Get(args) => args.run(client).await?,
            Self::Set(args) => args.run(client).await?,
            Self::Rm(args) => args.run(client).await?,
            Self::Watch(args) => args.run(client).await?,
            Self::Lock(args) => return args.run(client).await,
            Self::Elect(args) => return args.run(client).await,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Ends the session now, so that its locks pass on without waiting for it to expire.
async fn close(client: Client) {
    let mut states = client.state_watcher();
    drop(client);
    let closing = async {
        while !states.state().is_terminated() {
            states.changed().await;
        }
    };
    let _ = tokio::time::timeout(CLOSE_WAIT, closing).await;
}

fn parse_path(text: &str) -> Result<String, &'static str> {
    let advice = "a path looks like /app/config, with no empty, `.` or `..` part";
    path::validate(text).map(|()| text.into()).map_err(|_| advice)
}

/// Asks again whenever the client has had to move to another node. For what is safe to repeat.
async fn retrying<T, F: Future<Output = Result<T, Error>>>(
    ask: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match ask().await {
            Err(error) if is_connection_loss(&error) => {}
            result => return result,
        }
    }
}

/// The library reports a reset or a silent node in words of its own.
fn is_connection_loss(error: &Error) -> bool {
    matches!(error, Error::ConnectionLoss | Error::Custom(_))
}

/// Every path below `top`, sorted, so that parents come before their children.
async fn descendants(client: &Client, top: &str) -> Result<Vec<String>, Error> {
    let (mut found, mut unlisted) = (Vec::new(), vec![top.to_owned()]);
    while let Some(parent) = unlisted.pop() {
        let names = match retrying(|| client.list_children(&parent)).await {
            Err(Error::NoNode) if parent != top => continue,
            names => names?,
        };
        let children: Vec<_> = names.iter().map(|name| path::join(&parent, name)).collect();
        found.extend(children.clone());
        unlisted.extend(children);
    }
    found.sort();
    Ok(found)
}

/// Puts what went wrong at `path` in words that say what to do.
fn at(path: &str) -> impl Fn(Error) -> anyhow::Error {
    move |error| match error {
        Error::NoNode => anyhow!("there is no {path}"),
        Error::NotEmpty => anyhow!("{path} has children; add --recursive to delete them too"),
        Error::BadVersion => anyhow!("{path} has another version; see `stratum ns get --stat`"),
        Error::NoAuth => anyhow!("an ACL forbids that at {path}, or this client lacks the right"),
        lost if is_connection_loss(&lost) => {
            anyhow!("the connection was lost; read {path} to learn whether it was changed")
        }
        other => anyhow!("{path}: {other}"),
    }
}
