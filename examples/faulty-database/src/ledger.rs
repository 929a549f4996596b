//! A sharded bank, with the ordinary bugs of somebody's first database. Each is marked.

use std::collections::HashMap;

use stratum::prelude::*;

const BALANCE: Keyspace<(), u64> = Keyspace::new(0);
/// A bug: it has the balance's number.
const OWNER: Keyspace<(), String> = Keyspace::new(0);
const LABELS: Keyspace<(), Labels> = Keyspace::new(1);
const WRITER: Keyspace<(), u32> = Keyspace::new(2);

/// No code here iterates over it.
type Labels = HashMap<String, String>;

#[derive(Debug, Serialize, Deserialize)]
struct Add {
    account: Partition,
    amount: i64,
    /// It is taken only in every other hundredth of a second, which stands for "until the market closes".
    is_timed: bool,
    labels: Option<Labels>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Rejection {
    OutOfRange,
    Closed,
}

struct Ledger;

impl Database for Ledger {
    const NAME: &'static str = "ledger";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    const NEEDS: &'static [&'static str] = &["time"];
    type Command = Add;
    type Reply = u64;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(
        &self,
        txn: &mut Txn,
        add: Add,
        _: &mut Vec<Infallible>,
    ) -> Result<u64, Abort<Rejection>> {
        // A bug: whether a transaction's part is accepted must not depend on the time.
        if add.is_timed && (txn.now().0 / 10) % 2 == 1 {
            return Err(Abort::Rejected(Rejection::Closed));
        }
        let old = BALANCE.get(txn, &add.account, &())?.unwrap_or(0);
        let new =
            old.checked_add_signed(add.amount).ok_or(Abort::Rejected(Rejection::OutOfRange))?;
        BALANCE.put(txn, &add.account, &(), &new);
        if add.amount == 0 {
            // A bug: it differs on each replica.
            WRITER.put(txn, &add.account, &(), &std::process::id());
        }
        if let Some(labels) = add.labels {
            LABELS.put(txn, &add.account, &(), &labels);
        }
        Ok(new)
    }
}

impl Sharded for Ledger {
    fn place_of(command: &Add) -> Option<Place> {
        Some(command.account.place())
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        Partition::hash_in_key(key)
    }
}

/// An account's balance, divided among so many.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Share(Partition, u64);

impl Query for Share {
    type Database = Ledger;
    const NAME: &'static str = "share";
    type Answer = u64;

    fn place(&self) -> Option<Place> {
        Some(self.0.place())
    }

    fn read(&self, view: &View) -> Result<u64, Fault> {
        // A bug: there may be nobody.
        Ok(BALANCE.get(view, &self.0, &())?.unwrap_or(0) / self.1)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Owner(Partition);

impl Query for Owner {
    type Database = Ledger;
    const NAME: &'static str = "owner";
    type Answer = Option<String>;

    fn place(&self) -> Option<Place> {
        Some(self.0.place())
    }

    fn read(&self, view: &View) -> Result<Option<String>, Fault> {
        OWNER.get(view, &self.0, &())
    }
}

async fn owner(caller: Caller<Ledger>, Path(name): Path<String>) -> Reply<Option<String>> {
    let account = account(&caller, name).await?;
    Ok(Json(caller.read(Owner(account)).await?))
}

async fn label(
    caller: Caller<Ledger>,
    id: RequestId,
    Path(name): Path<String>,
    Json(labels): Json<Labels>,
) -> Reply<Answer<Ledger>> {
    let add = Add {
        account: account(&caller, name).await?,
        amount: 1,
        is_timed: false,
        labels: Some(labels),
    };
    Ok(Json(caller.propose_once(id, add).await?))
}

async fn account(caller: &Caller<Ledger>, name: String) -> Result<Partition, Failed> {
    Ok(Partition::new(caller.dataset("accounts").await?, name))
}

async fn share(caller: Caller<Ledger>, Path((name, among)): Path<(String, u64)>) -> Reply<u64> {
    let account = account(&caller, name).await?;
    Ok(Json(caller.read(Share(account, among)).await?))
}

/// A bug: there may be nobody here either.
async fn divide(Path((amount, among)): Path<(u64, u64)>) -> Json<u64> {
    Json(amount / among)
}

async fn deposit(
    caller: Caller<Ledger>,
    id: RequestId,
    Path((name, amount)): Path<(String, u32)>,
) -> Reply<Answer<Ledger>> {
    let add = Add {
        account: account(&caller, name).await?,
        amount: amount.into(),
        is_timed: false,
        labels: None,
    };
    Ok(Json(caller.propose_once(id, add).await?))
}

async fn transfer(
    caller: Caller<Ledger>,
    id: RequestId,
    Path((from, to, amount, is_timed)): Path<(String, String, u32, bool)>,
) -> Reply<Transacted<Ledger>> {
    let debit = Add {
        account: account(&caller, from).await?,
        amount: -i64::from(amount),
        is_timed: false,
        labels: None,
    };
    let credit =
        Add { account: account(&caller, to).await?, amount: amount.into(), is_timed, labels: None };
    Ok(Json(caller.transact_once(id, debit, [credit]).await?))
}

pub struct WithLedger;

impl Extension for WithLedger {
    fn stack(&self, standard: Stack) -> Stack {
        standard.serve(Ledger)
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        let ledger = serve_database::<Ledger>(node, config)
            .answering::<Share>()
            .answering::<Owner>()
            .transacting();
        let routes = Router::new()
            .route("/share/{name}/{among}", get(share))
            .route("/divide/{amount}/{among}", get(divide))
            .route("/owner/{name}", get(owner))
            .route("/label/{name}", post(label))
            .route("/deposit/{name}/{amount}", post(deposit))
            .route("/transfer/{from}/{to}/{amount}/{is_timed}", post(transfer));
        serve_http_frontend(node, config, ledger, routes).await
    }
}
