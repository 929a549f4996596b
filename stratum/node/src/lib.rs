//! `stratum node`: one server.

pub mod archive;
mod audit;
mod backups;
mod bare_logs;
pub mod config;
mod console;
mod etcd_frontend;
mod etcd_metrics;
mod extension;
pub mod findings;
mod free_memory;
mod frontends;
pub mod grants;
pub mod http;
pub mod http_cursors;
pub mod http_frontend;
pub mod huge_pages;
mod import_reports;
mod imports;
pub mod instances;
mod log_writer;
mod login;
mod machine_memory;
pub mod members;
mod members_file;
pub mod name;
mod needs;
pub mod network;
pub mod offline;
mod privacy;
mod probe;
mod process_metrics;
#[cfg(profile_generate)]
mod profile;
pub mod quotas;
mod reserve;
mod shared_pages;
pub mod store_memory;
mod stores;
pub mod table_restores;
pub mod tickets;
pub mod top;
mod tree;
pub mod typed;
mod upgrade;
mod zookeeper_frontend;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stratum_access::{AUDIT, Budget, ConnectionMemory};
pub use stratum_cluster::Node;
use stratum_cluster::{LayerSettings, Location, NodeLabels, NodeRecord, Settings, standard_layers};
use stratum_frontend::serve_http;
use stratum_host::Host;
use stratum_host::real::{self, Tcp};
use stratum_stack::{Parts, Stack, WrongStack};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use self::config::{Config, LogFormat, Port};
pub use self::extension::Extension;
pub use self::frontends::listen;
pub use self::http_frontend::{serve_database, serve_http_frontend};
use self::log_writer::LogWriter;
use self::store_memory::StoreMemory;
use self::stores::RocksStores;
pub use self::upgrade::upgrade_path;

/// Of the release.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(clap::Args)]
pub struct Args {
    /// The node's config file; `stratum up` writes examples
    #[arg(long)]
    pub config: PathBuf,
    /// Listen beyond loopback without TLS, so that whoever reaches a port may do anything
    #[arg(long)]
    pub insecure: bool,
}

impl Args {
    pub fn run(self, extension: impl Extension) -> anyhow::Result<()> {
        huge_pages::forgo();
        free_memory::limit_arenas();
        let config = Config::read(&self.config)?;
        check_stack(&extension)?;
        let format = config.tuning.log_format;
        let mut log = prepare_process(format)?;
        let runtime = real::event_loop()?;
        let served =
            runtime.block_on(serve(config, &self.config, self.insecure, Arc::new(extension)));
        // Stopping is crashing: all that was acknowledged is already durable. No destructor runs,
        // since RocksDB's would race with its own threads.
        std::mem::forget(runtime);
        if let Err(error) = &served {
            match format {
                LogFormat::Text => log.write_all(format!("stratum: {error:#}\n").as_bytes())?,
                LogFormat::Json => tracing::error!("{error:#}"),
            }
        }
        log.finish();
        #[cfg(profile_generate)]
        profile::write_counts();
        signal_hook::low_level::exit(served.is_err().into())
    }
}

fn prepare_process(format: LogFormat) -> std::io::Result<LogWriter> {
    allow_all_open_files();
    grow_file_table();
    privacy::make_new_files_private();
    let log = LogWriter::start(std::io::stderr())?;
    let (writer, last_words) = (log.clone(), log.clone());
    let filter = EnvFilter::try_from_default_env()
        .unwrap_or_else(|_| "info,openraft=off,object_store=off".into())
        .add_directive(format!("{AUDIT}=info").parse().expect("it is a target and a level"));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(move || writer.clone());
    match format {
        LogFormat::Text => logger.init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }

    // A node that has lost a task may look alive and be wrong. Its peers cope with a dead one.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        last_words.finish();
        report(panic);
        if !stratum_host::is_panic_contained() {
            std::process::abort();
        }
    }));

    // Catching this makes a file that may not grow an error of that write, as a full disk is.
    let _ = signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default());
    Ok(log)
}

/// Raises this process's limit as far as it is allowed to.
pub fn allow_all_open_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Linux doubles the table on demand. Once there are threads, that blocks whichever is accepting a
/// connection for tens of milliseconds.
fn grow_file_table() {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).clamp(1, 1 << 16);
    let _closed_at_once = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), files as i32 - 1);
}

async fn serve(
    config: Config,
    config_path: &Path,
    insecure: bool,
    extension: Arc<impl Extension>,
) -> anyhow::Result<()> {
    let credentials = network::credentials(&config, insecure).await?;
    let tcp = Tcp { source: config.source() };
    let network = network::with_passwords(
        tcp,
        credentials.clone(),
        config.tuning.passwords_replace_certificates,
    );
    if config.data.is_relative() {
        let data = std::path::absolute(&config.data)?;
        tracing::warn!(
            "`data` is relative, so a start from another folder would not find {}; write the whole path",
            data.display()
        );
    }
    let base = real::host_on(network, &config.data)?;
    privacy::close_folder(&config.data);
    let host = real::on_loops(&base, "loop", config.tuning.threads());
    // An operator's call waits behind no flood at the databases' ports.
    let http = real::on_loops(&base, "http", config.tuning.threads()).for_clients();
    let http = http.serving_clients_on(&host.for_clients());
    let (tls_failure, tls_failures) = tokio::sync::watch::channel(None);
    let _reloading = credentials
        .map(|it| network::keep_current(&host, it, &config.data, tls_failure))
        .transpose()?;
    let memory = StoreMemory::new(&host, config.tuning.store_memory_mib);
    let _following = host.spawn(memory.clone().follow_machine(host.clone()));
    let settings = settings(&host, &config, config_path, memory.clone(), extension.clone())?;
    host.run(run_node([host.clone(), http], config, settings, memory, tls_failures, extension))
        .await
}

/// A control task.
async fn run_node(
    [host, http]: [Host; 2],
    config: Config,
    settings: Settings,
    memory: StoreMemory,
    mut tls_failures: tokio::sync::watch::Receiver<Option<String>>,
    extension: Arc<impl Extension>,
) -> anyhow::Result<()> {
    let (node, _running) = Node::start(host.clone(), settings).await?;
    let reporter = node.clone();
    let _reporting = host.spawn(async move {
        while tls_failures.changed().await.is_ok() {
            reporter.frontend_health().tls_failure = tls_failures.borrow().clone();
        }
    });
    node.gate().set_budget(Budget::new(config.tuning.memory_limits()));
    let connections_bytes = config.tuning.connections_memory_mib.saturating_mul(1 << 20);
    node.gate().set_connection_memory(ConnectionMemory::new(connections_bytes));
    let budget = node.gate().budget();
    let _auditing = host.spawn(audit::keep_summing_up_denials(node.clone()));
    let _purging = host.spawn(free_memory::keep_purging(host.clone(), budget, memory));
    let backups = backups::of(&node);
    let _backing_up = host.spawn(async move { backups.run().await });
    frontends::start_serving(&node);
    let (tables, tables_as_json) = frontends::open_tables(&node, &config);
    let operators = serve_operators(http.clone(), node.clone(), config.clone(), tables_as_json);
    let clients = serve_clients(node.clone(), config, tables, extension);
    tokio::select! {
        biased;
        stopped = leave_when_told(&node) => stopped,
        why = node.until_refused() => anyhow::bail!(why),
        failed = http.run(operators) => failed,
        failed = host.for_clients().run(clients) => failed,
    }
}

async fn serve_operators(
    host: Host,
    node: Node,
    config: Config,
    tables_as_json: axum::Router,
) -> anyhow::Result<()> {
    // By the time that the first client comes, the MetaStore may be down.
    node.gate().mark_needed();
    let operators = listen(&node, &config, Port::Http).await?;
    let http = format!("{}://{}", config.scheme(), config.address(Port::Http));
    let probes = probe::serve(&host, node.clone(), &config);
    tracing::info!(version = VERSION, "{} has started; its console is at {http}/", config.node);
    let mut paths = http::routes(node.clone(), &config, &host);
    if config.tls.is_none() {
        paths = login::guard(paths, node, config.secret.clone());
    }
    let paths = paths.merge(tables_as_json);
    let paths = paths.layer(axum::middleware::map_response(console::confine));
    tokio::select! {
        biased;
        never = serve_http(host.clone(), operators, paths) => match never {},
        failed = probes => failed,
    }
}

async fn serve_clients(
    node: Node,
    config: Config,
    tables: frontends::Tables,
    extension: Arc<impl Extension>,
) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        failed = frontends::serve(&node, &config, tables) => failed,
        Err(failure) = extension.serve(&node, &config) => Err(failure),
    }
}

fn settings(
    host: &Host,
    config: &Config,
    config_path: &Path,
    memory: StoreMemory,
    extension: Arc<impl Extension>,
) -> anyhow::Result<Settings> {
    let members_file = members_file::of(config, config_path)?;
    let layers = LayerSettings { has_tls: config.tls.is_some(), ..config.tuning.layers() };
    Ok(Settings {
        cluster: config.cluster.clone(),
        secret: config.secret.0.clone().into(),
        has_tls: layers.has_tls,
        id: config.node,
        record: record(config).with_databases(stack(None, layers, &*extension).database_names()),
        listen: config.listen_address(Port::Peer),
        seeds: config.seeds.clone(),
        storage: Default::default(),
        loglets: config.tuning.loglets(),
        meta: stratum_meta::Settings {
            members_file,
            resume_after: config.tuning.resume_after,
            ..Default::default()
        },
        controller: config.tuning.controller(),
        leader_zone: config.tuning.leader_zone.clone(),
        stores: Arc::new(RocksStores::new(host, config, memory)?),
        spread_reads_above: config.tuning.spread_reads_above(),
        disk_reserve_bytes: config.tuning.disk_reserve_mib.map(|it| it.saturating_mul(1 << 20)),
        stack: Arc::new(move |parts| stack(Some(parts), layers, &*extension)),
    })
}

fn stack(parts: Option<Parts>, settings: LayerSettings, extension: &impl Extension) -> Stack {
    frontends::databases(extension.stack(standard_layers(parts, settings)))
}

/// It needs no shard, so a wrong program stops before it has touched a file or met a peer.
pub fn check_stack(extension: &impl Extension) -> Result<(), WrongStack> {
    stack(None, LayerSettings::default(), extension).check()
}

/// Fails as starting the node would, for want of a certificate, of a port or of its data folder.
pub fn check_can_start(config: &Config, insecure: bool) -> anyhow::Result<()> {
    config.check_port()?;
    let runtime = real::event_loop()?;
    runtime.block_on(network::credentials(config, insecure))?;
    let ports = [Port::Peer, Port::Http, Port::Table, Port::ZooKeeper, Port::Etcd];
    for address in
        ports.map(|it| config.listen_address(it)).into_iter().chain(config.health_address())
    {
        std::net::TcpListener::bind(&address)
            .with_context(|| format!("cannot listen on {address}"))?;
    }
    let writing = std::fs::create_dir_all(&config.data).and_then(|()| check_writable(&config.data));
    writing.with_context(|| format!("cannot write in {}", config.data.display()))
}

/// Whether this process may make files in a folder.
pub fn check_writable(folder: &Path) -> std::io::Result<()> {
    use rustix::fs::{Access, access};
    Ok(access(folder.join("."), Access::WRITE_OK)?)
}

/// What the map is to say of a node.
pub fn record(config: &Config) -> NodeRecord {
    NodeRecord {
        peer_address: config.address(Port::Peer),
        frontends: frontends::addresses(config),
        location: Location { zone: config.zone.clone(), rack: config.rack.clone() },
        labels: NodeLabels { name: config.name.clone(), version: Some(VERSION.into()) },
    }
    .of_this_build()
}

/// SIGTERM has the node hand over first. SIGINT, or a second signal, stops it at once.
async fn leave_when_told(node: &Node) -> anyhow::Result<()> {
    if until_told_to_stop().await? == SignalKind::terminate() {
        tracing::info!("{} was told to stop, and hands over", node.id());
        tokio::select! {
            biased;
            _ = until_told_to_stop() => {}
            () = node.leave() => {}
        }
    }
    Ok(())
}

/// Ends at SIGINT or SIGTERM. It listens from its first poll.
pub async fn until_told_to_stop() -> anyhow::Result<SignalKind> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(SignalKind::interrupt()),
        _ = terminate.recv() => Ok(SignalKind::terminate()),
    }
}
