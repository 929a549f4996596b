//! The names of nodes.

use super::Code;

pub const ROOT: &str = "/";

/// Each change is matched against the watches on all of its node's ancestors, which takes the
/// product of these two. ZooKeeper has no such limits.
pub const BYTES_MAX: usize = 16 << 10;
pub const DEPTH_MAX: usize = 128;

/// Accepts what ZooKeeper accepts, within the limits.
pub fn validate(path: &str) -> Result<(), Code> {
    let is_name = |name: &str| !matches!(name, "" | "." | "..") && !name.contains(is_forbidden);
    let is_valid =
        path == ROOT || path.strip_prefix('/').is_some_and(|rest| rest.split('/').all(is_name));
    if is_within_limits(path) && is_valid { Ok(()) } else { Err(Code::BadArguments) }
}

/// No node can have a path that is not, so a watch on one would never fire.
pub fn is_within_limits(path: &str) -> bool {
    path.len() <= DEPTH_MAX
        || (path.len() <= BYTES_MAX && path.bytes().filter(|&it| it == b'/').count() <= DEPTH_MAX)
}

/// Controls, private use, and whatever Java would write as a surrogate pair.
fn is_forbidden(character: char) -> bool {
    character.is_control() || matches!(character, '\u{e000}'..='\u{f8ff}' | '\u{fff0}'..)
}

/// A path's parent and its last name. The path need not be valid in other ways.
pub fn split(path: &str) -> Result<(&str, &str), Code> {
    let (parent, name) =
        path.rsplit_once('/').filter(|_| !path.contains('\0')).ok_or(Code::BadArguments)?;
    Ok((if parent.is_empty() { ROOT } else { parent }, name))
}

pub fn join(parent: &str, name: &str) -> String {
    format!("{}/{name}", parent.trim_end_matches('/'))
}

/// A valid path, then its parent, and so on up to the root.
pub fn lineage(path: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(path), |&path| {
        let (parent, _) = path.rsplit_once('/').filter(|_| path != ROOT)?;
        Some(if parent.is_empty() { ROOT } else { parent })
    })
}
