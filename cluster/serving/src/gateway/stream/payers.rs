//! A gateway's clients are charged at the replica too, as if they had come to its own door.

use stratum_access::{Account, Budget, Entrance};

#[derive(Default)]
pub struct Payers(Budget);

impl Payers {
    pub fn at(entrance: &Entrance) -> Self {
        Self(entrance.budget.clone())
    }

    /// The gateway names a `client` by its certificate, or else by its address.
    pub fn open_account(&self, client: &str, has_certificate: bool) -> Account {
        match has_certificate {
            true => self.0.open_account(client),
            false => self.0.open_anonymous_account(client),
        }
    }
}
