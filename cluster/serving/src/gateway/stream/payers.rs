//! A gateway's clients are charged at the replica too, as if they had come to its own door.

use stratum_access::{Account, Budget, Charge, Entrance};

#[derive(Default)]
pub struct Payers(Budget);

impl Payers {
    pub fn at(entrance: &Entrance) -> Self {
        Self(entrance.budget.clone())
    }

    /// For what a stream holds for all its clients, such as their subscriptions. Each client's budget at the
    /// gateway bounds its part. It counts when the node decides what to refuse. But a stream does not heed
    /// an eviction, since that would let one client end it for all.
    pub(super) fn open_shared_charge(&self) -> Charge {
        self.0.open_account("(gateways)").hold(0)
    }

    /// The gateway names a `client` by its certificate, or else by its address.
    pub fn open_account(&self, client: &str, has_certificate: bool) -> Account {
        match has_certificate {
            true => self.0.open_account(client),
            false => self.0.open_anonymous_account(client),
        }
    }
}
