//! Accounts that are spread over shards, with transfers between them. See `docs/write-a-database.md`.

use stratum::prelude::*;

/// Each account is a partition, with one row.
const BALANCE: Keyspace<(), u64> = Keyspace::new(0);

/// The only command. A negative amount is a withdrawal.
#[derive(Debug, Serialize, Deserialize)]
struct Add {
    account: Partition,
    amount: i64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Rejection {
    NotEnough,
    TooMuch,
}

struct Bank;

impl Database for Bank {
    const NAME: &'static str = "bank";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = Add;
    type Reply = u64;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(
        &self,
        txn: &mut Txn,
        Add { account, amount }: Add,
        _: &mut Vec<Infallible>,
    ) -> Result<u64, Abort<Rejection>> {
        let old = BALANCE.get(txn, &account, &())?.unwrap_or(0);
        let rejection = if amount < 0 { Rejection::NotEnough } else { Rejection::TooMuch };
        let new = old.checked_add_signed(amount).ok_or(Abort::Rejected(rejection))?;
        BALANCE.put(txn, &account, &(), &new);
        Ok(new)
    }
}

impl Sharded for Bank {
    fn place_of(command: &Add) -> Option<Place> {
        Some(command.account.place())
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        Partition::hash_in_key(key)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Balance(Partition);

impl Query for Balance {
    type Database = Bank;
    const NAME: &'static str = "balance";
    type Answer = u64;

    fn place(&self) -> Option<Place> {
        Some(self.0.place())
    }

    fn read(&self, view: &View) -> Result<u64, Fault> {
        Ok(BALANCE.get(view, &self.0, &())?.unwrap_or(0))
    }
}

async fn account(caller: &Caller<Bank>, name: String) -> Result<Partition, Failed> {
    Ok(Partition::new(caller.dataset("accounts").await?, name))
}

async fn balance(caller: Caller<Bank>, Path(name): Path<String>) -> Reply<u64> {
    let account = account(&caller, name).await?;
    Ok(Json(caller.read(Balance(account)).await?))
}

async fn deposit(
    caller: Caller<Bank>,
    id: RequestId,
    Path((name, amount)): Path<(String, u32)>,
) -> Reply<Answer<Bank>> {
    let add = Add { account: account(&caller, name).await?, amount: amount.into() };
    Ok(Json(caller.propose_once(id, add).await?))
}

async fn transfer(
    caller: Caller<Bank>,
    id: RequestId,
    Path((from, to, amount)): Path<(String, String, u32)>,
) -> Reply<Transacted<Bank>> {
    let debit = Add { account: account(&caller, from).await?, amount: -i64::from(amount) };
    let credit = Add { account: account(&caller, to).await?, amount: amount.into() };
    Ok(Json(caller.transact_once(id, debit, [credit]).await?))
}

struct WithBank;

impl Extension for WithBank {
    fn stack(&self, standard: Stack) -> Stack {
        standard.serve(Bank)
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        let bank = serve_database::<Bank>(node, config).answering::<Balance>().transacting();
        let routes = Router::new()
            .route("/balance/{name}", get(balance))
            .route("/deposit/{name}/{amount}", post(deposit))
            .route("/transfer/{from}/{to}/{amount}", post(transfer));
        serve_http_frontend(node, config, bank, routes).await
    }
}

fn main() -> ExitCode {
    stratum::main(WithBank)
}
