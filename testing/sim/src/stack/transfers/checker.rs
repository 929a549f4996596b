//! Judges strict serializability from what clients were told, and from the order in which each account says
//! that it was written. It knows nothing of the protocol, and uses none of Stratum's code.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub type Account = usize;
pub type CallId = usize;

pub const OPENING_BALANCE: i64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub balance: i64,
    /// How often the account had been written.
    pub writes: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Call {
    pub began: Duration,
    /// When it was first answered.
    pub answered: Option<Duration>,
    /// What it adds to each account, if it takes effect.
    pub amounts: BTreeMap<Account, i64>,
    /// Whether it has, if its client was told.
    pub is_applied: Option<bool>,
    /// Before its own writes.
    pub seen: BTreeMap<Account, Seen>,
}

/// `writers` has the calls that wrote each account, in order.
pub fn check(calls: &[Call], writers: &[Vec<CallId>]) -> Result<(), String> {
    check_all_or_none(calls, writers)?;
    let mut before = vec![BTreeSet::new(); calls.len()];
    for pair in writers.iter().flat_map(|all| all.windows(2)) {
        before[pair[1]].insert(pair[0]);
    }
    for (id, call) in calls.iter().enumerate() {
        for (&account, seen) in &call.seen {
            let wrong =
                || format!("Balance: call {id} saw what account {account} never had: {call:?}");
            let (earlier, later) =
                writers[account].split_at_checked(seen.writes).ok_or_else(wrong)?;
            let added: i64 = earlier.iter().map(|&it| calls[it].amounts[&account]).sum();
            if seen.balance != OPENING_BALANCE + added || seen.balance < 0 {
                return Err(wrong());
            }
            before[id].extend(earlier.last());
            if let Some(&next) = later.first().filter(|&&next| next != id) {
                before[next].insert(id);
            }
        }
    }
    find_order(calls, &before)
}

fn check_all_or_none(calls: &[Call], writers: &[Vec<CallId>]) -> Result<(), String> {
    let mut written = vec![Vec::new(); calls.len()];
    for (account, all) in writers.iter().enumerate() {
        all.iter().for_each(|&id| written[id].push(account));
    }
    for (id, (call, written)) in calls.iter().zip(written).enumerate() {
        let is_whole = written.iter().eq(call.amounts.keys());
        if !(is_whole && call.is_applied != Some(false)
            || written.is_empty() && call.is_applied != Some(true))
        {
            return Err(format!("AllOrNone: call {id} wrote {written:?}: {call:?}"));
        }
    }
    Ok(())
}

/// Takes calls that need nothing before them, and that began before every call that is left was answered.
fn find_order(calls: &[Call], before: &[BTreeSet<CallId>]) -> Result<(), String> {
    let mut left = BTreeSet::from_iter(0..calls.len());
    while !left.is_empty() {
        let first_answer =
            left.iter().filter_map(|&id| calls[id].answered).min().unwrap_or(Duration::MAX);
        let begun = || left.iter().copied().filter(|&id| calls[id].began <= first_answer);
        let next =
            Vec::from_iter(begun().filter(|&id| before[id].iter().all(|it| !left.contains(it))));
        if next.is_empty() {
            let stuck = Vec::from_iter(begun().map(|id| (id, &before[id], &calls[id])));
            return Err(format!("StrictlySerializable: none of these can be next: {stuck:?}"));
        }
        next.iter().for_each(|id| _ = left.remove(id));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call([began, answered]: [u64; 2], amounts: &[i64], seen: &[(Account, i64, usize)]) -> Call {
        Call {
            began: Duration::from_secs(began),
            answered: Some(Duration::from_secs(answered)),
            amounts: amounts.iter().copied().enumerate().collect(),
            is_applied: Some(true),
            seen: seen
                .iter()
                .map(|&(account, balance, writes)| (account, Seen { balance, writes }))
                .collect(),
        }
    }

    #[test]
    fn it_passes_a_sound_history_and_catches_each_forgery() {
        let transfer = || call([2, 4], &[-5, 5], &[]);
        let read =
            |times, seen: &[_]| check(&[transfer(), call(times, &[], seen)], &[vec![0], vec![0]]);
        assert_eq!(read([3, 6], &[(0, 100, 0), (1, 100, 0)]), Ok(()));
        assert_eq!(read([1, 3], &[(0, 95, 1), (1, 105, 1)]), Ok(()));
        let refused = Call { is_applied: Some(false), ..transfer() };
        for (verdict, checker) in [
            (read([3, 6], &[(0, 95, 1), (1, 100, 0)]), "StrictlySerializable"),
            (read([5, 6], &[(1, 100, 0)]), "StrictlySerializable"),
            (read([0, 1], &[(0, 95, 1)]), "StrictlySerializable"),
            (read([5, 6], &[(0, 90, 1)]), "Balance"),
            (check(&[transfer(), transfer()], &[vec![0, 1], vec![1, 0]]), "StrictlySerializable"),
            (check(&[transfer()], &[vec![0], vec![]]), "AllOrNone"),
            (check(&[transfer()], &[vec![0], vec![0, 0]]), "AllOrNone"),
            (check(&[transfer()], &[vec![], vec![]]), "AllOrNone"),
            (check(&[refused], &[vec![0], vec![0]]), "AllOrNone"),
        ] {
            assert!(
                verdict.as_ref().is_err_and(|why| why.starts_with(checker)),
                "{checker}: {verdict:?}"
            );
        }
    }
}
