//! What etcd's roles permit. Unlike a grant, a permission may be for any range of keys, and for
//! writing alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ROOT_ROLE, User, as_hex};
use crate::{Keys, Resource, Right};

/// The database that permissions are about.
const KV: &str = "kv";
/// Its longest key, and the byte by which a range ends just past that.
pub(super) const KEY_BYTES_MAX: usize = (32 << 10) + 1;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permission {
    pub keys: KeyRange,
    pub allows: Use,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Use {
    Read,
    Write,
    ReadWrite,
}

/// By etcd's rule: no end means one key, and an end of one zero means all that follow.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRange {
    #[serde(with = "as_hex")]
    pub key: Vec<u8>,
    #[serde(with = "as_hex")]
    pub range_end: Vec<u8>,
}

impl KeyRange {
    /// The first key past the range, if there is one.
    fn until(&self) -> Option<Vec<u8>> {
        match self.range_end[..] {
            [] => Some([&self.key[..], &[0]].concat()),
            [0] => None,
            _ => Some(self.range_end.clone()),
        }
    }

    /// No key is empty, so the first of all is one zero.
    pub(super) fn is_empty(&self) -> bool {
        self.until().is_some_and(|until| until <= self.key || until == [0])
    }
}

/// The keys of each role, by its name. All of a role's users share them.
#[derive(Default)]
pub(crate) struct Roles(BTreeMap<Arc<str>, Arc<RoleKeys>>);

#[derive(Default)]
struct RoleKeys {
    readable: KeySet,
    writable: KeySet,
}

/// What all of one user's roles come to.
#[derive(Default)]
pub(crate) struct RoleRights {
    is_root: bool,
    roles: Roles,
}

/// A range's first key, and the first past it if there is one.
pub type Bounds = (Vec<u8>, Option<Vec<u8>>);

/// Ranges in order, none touching the next.
#[derive(Default)]
struct KeySet(Vec<Bounds>);

impl Roles {
    pub fn new(roles: &BTreeMap<String, Vec<Permission>>) -> Self {
        let keys_of = |permissions: &[Permission]| {
            let all_but = |other| {
                let permitted = permissions.iter().filter(|it| it.allows != other);
                KeySet::of(permitted.map(|it| (it.keys.key.clone(), it.keys.until())).collect())
            };
            Arc::new(RoleKeys { readable: all_but(Use::Write), writable: all_but(Use::Read) })
        };
        Self(roles.iter().map(|(name, held)| (name.as_str().into(), keys_of(held))).collect())
    }

    pub fn rights_of(&self, User { roles, .. }: &User) -> RoleRights {
        let own = roles.iter().filter_map(|name| self.0.get_key_value(name.as_str()));
        let own = own.map(|(name, keys)| (name.clone(), keys.clone())).collect();
        RoleRights { is_root: roles.contains(ROOT_ROLE), roles: Self(own) }
    }

    /// Of each role, the ranges that it does not have whole in `newer`.
    pub fn lost_in(&self, newer: &Self) -> Self {
        let none = Arc::default();
        let losses = self.0.iter().map(|(name, old)| {
            let new = newer.0.get(name).unwrap_or(&none);
            let (readable, writable) =
                (old.readable.beyond(&new.readable), old.writable.beyond(&new.writable));
            (name.clone(), Arc::new(RoleKeys { readable, writable }))
        });
        Self(losses.collect())
    }
}

impl RoleKeys {
    fn keys_for(&self, right: Right) -> Option<&KeySet> {
        match right {
            Right::Read => Some(&self.readable),
            Right::Write => Some(&self.writable),
            Right::Admin => None,
        }
    }
}

impl RoleRights {
    pub fn is_empty(&self) -> bool {
        !self.reach(KV)
    }

    pub fn reach(&self, database: &str) -> bool {
        self.is_root || database == KV && (self.has_any(Right::Read) || self.has_any(Right::Write))
    }

    pub fn cover(&self, right: Right, resource: Resource) -> bool {
        if self.is_root || resource.database != KV {
            return self.is_root;
        }
        match resource.keys {
            Keys::One(key) => self.keys_for(right).any(|held| held.end_from(key).is_some()),
            Keys::Range(from, until) => self.has(right, from, until),
            Keys::All => self.has(right, &[0], None),
            Keys::Any if right == Right::Read => self.reach(KV),
            Keys::Any => self.has_any(right),
        }
    }

    pub fn ranges(&self, right: Right, database: &str) -> Vec<Bounds> {
        if self.is_root {
            return vec![(Vec::new(), None)];
        }
        let held = self.keys_for(right).filter(|_| database == KV);
        KeySet::of(held.flat_map(|it| it.0.clone()).collect()).0
    }

    /// Whether these have all that the user's `older` rights had. Of a role that it still has, only
    /// what is [`lost`](Roles::lost_in) needs a look.
    pub fn include(&self, older: &Self, lost: &Roles) -> bool {
        let is_covered = |keys: &RoleKeys| {
            [(Right::Read, &keys.readable), (Right::Write, &keys.writable)].iter().all(
                |(right, set)| set.0.iter().all(|(from, to)| self.has(*right, from, to.as_deref())),
            )
        };
        let mut in_doubt = older.roles.0.iter().map(|(name, keys)| {
            lost.0.get(name).filter(|_| self.roles.0.contains_key(name)).unwrap_or(keys)
        });
        self.is_root || !older.is_root && in_doubt.all(|keys| is_covered(keys))
    }

    fn keys_for(&self, right: Right) -> impl Iterator<Item = &KeySet> {
        self.roles.0.values().filter_map(move |role| role.keys_for(right))
    }

    fn has_any(&self, right: Right) -> bool {
        self.keys_for(right).any(|held| !held.0.is_empty())
    }

    /// One role may go on where another ends.
    fn has<'a>(&'a self, right: Right, mut from: &'a [u8], until: Option<&[u8]>) -> bool {
        while !self.keys_for(right).any(|held| held.has(from, until)) {
            match self.keys_for(right).filter_map(|held| held.end_from(from)?).max() {
                Some(end) => from = end,
                None => return false,
            }
        }
        true
    }
}

impl KeySet {
    fn of(mut ranges: Vec<Bounds>) -> Self {
        ranges.sort();
        let mut joined: Vec<Bounds> = Vec::new();
        for (from, until) in ranges {
            match joined.last_mut() {
                Some((_, end)) if end.as_ref().is_none_or(|end| from <= *end) => {
                    *end = end.take().zip(until).map(|(one, other)| one.max(other));
                }
                _ => joined.push((from, until)),
            }
        }
        Self(joined)
    }

    /// The ranges that `other` does not have whole.
    fn beyond(&self, other: &Self) -> Self {
        let lacking = self.0.iter().filter(|(from, until)| !other.has(from, until.as_deref()));
        Self(lacking.cloned().collect())
    }

    /// Where the range that has `key` ends, if one has it.
    fn end_from(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let (_, end) = self.0[..self.0.partition_point(|(from, _)| &from[..] <= key)].last()?;
        Some(end.as_deref()).filter(|end| end.is_none_or(|end| key < end))
    }

    fn has(&self, from: &[u8], until: Option<&[u8]>) -> bool {
        let reaches = |end: Option<&[u8]>| end.is_none_or(|end| until.is_some_and(|it| it <= end));
        self.end_from(from).is_some_and(reaches)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_permitted_exactly_if_each_of_its_keys_is() {
        let sim = stratum_host::sim::Sim::new(0);
        let keys = Vec::from_iter((1..8).flat_map(|byte| [vec![byte], vec![byte, 0]]));
        let draw = || {
            let range_end = match sim.below(9) as u8 {
                8 => vec![],
                byte => vec![byte],
            };
            KeyRange { key: vec![1 + sim.below(6) as u8], range_end }
        };
        let has = |it: &KeyRange, key: &Vec<u8>| {
            *key >= it.key && it.until().is_none_or(|end| *key < end)
        };
        for _ in 0..20_000 {
            let allows = || [Use::Read, Use::Write, Use::ReadWrite][sim.below(3) as usize];
            let held = (0..sim.below(5)).map(|_| Permission { keys: draw(), allows: allows() });
            let held = Vec::from_iter(held.filter(|it| !it.keys.is_empty()));
            let mut roles = BTreeMap::<String, Vec<Permission>>::new();
            for permission in &held {
                roles.entry(sim.below(3).to_string()).or_default().push(permission.clone());
            }
            let mut user = User { roles: roles.keys().cloned().collect(), ..User::default() };
            let (before, asked) = (Roles::new(&roles), draw());
            let rights = before.rights_of(&user);
            let until = asked.until();
            let resource = Resource {
                keys: Keys::Range(&asked.key, until.as_deref()),
                ..Resource::all_of(KV)
            };
            for (right, other) in [(Right::Read, Use::Write), (Right::Write, Use::Read)] {
                let is_held = |key| held.iter().any(|it| it.allows != other && has(&it.keys, key));
                let expected = keys.iter().filter(|key| has(&asked, key)).all(is_held);
                assert!(
                    asked.is_empty() || rights.cover(right, resource) == expected,
                    "{held:?} {asked:?}"
                );
                assert!(!rights.cover(right, Resource { database: "table", ..resource }));
            }
            assert!(!rights.cover(Right::Admin, resource));

            roles.values_mut().for_each(|held| held.retain(|_| sim.below(4) > 0));
            user.roles.retain(|_| sim.below(4) > 0);
            let after = Roles::new(&roles);
            let left = after.rights_of(&user);
            let is_kept = |key: &Vec<u8>| {
                let one = Resource { keys: Keys::One(key), ..resource };
                [Right::Read, Right::Write]
                    .iter()
                    .all(|&it| left.cover(it, one) == rights.cover(it, one))
            };
            assert_eq!(left.include(&rights, &before.lost_in(&after)), keys.iter().all(is_kept));
        }
    }

    /// Releases before format 4 stored permissions of any size.
    #[test]
    fn the_users_of_a_role_share_its_keys() {
        let keys = KeyRange { key: vec![1; 380_000], range_end: Vec::new() };
        let roles = [("shared".into(), vec![Permission { keys, allows: Use::ReadWrite }])];
        let roles = Roles::new(&roles.into());
        let user = User { roles: ["shared".into()].into(), ..User::default() };
        let [one, other] = [(); 2].map(|()| roles.rights_of(&user));
        assert!(Arc::ptr_eq(&one.roles.0["shared"], &other.roles.0["shared"]));
    }
}
