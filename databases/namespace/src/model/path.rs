//! The names of nodes.

use super::Code;

pub const ROOT: &str = "/";

/// Each change is matched against the watches on all of its node's ancestors, which takes this many
/// passes over its path. ZooKeeper has no such limit.
pub const DEPTH_MAX: usize = 128;
/// A path is in several keys, and a store keeps some of those in memory. Service registries put
/// whole URLs in names, so it is generous.
const BYTES_MAX: usize = 32 << 10;

/// Accepts what ZooKeeper accepts, up to that depth and length.
pub fn validate(path: &str) -> Result<(), Code> {
    let is_name = |name: &[u8]| !matches!(name, b"" | b"." | b"..");
    let are_names = |rest: &[u8]| rest.split(|&byte| byte == b'/').all(is_name);
    // Most paths are plain, and that is told without decoding them.
    let is_plain = path.bytes().fold(true, |is_plain, it| is_plain & matches!(it, b' '..=b'~'));
    let is_valid = (path == ROOT || path.as_bytes().strip_prefix(b"/").is_some_and(are_names))
        && (is_plain || !path.contains(is_forbidden));
    if path.len() <= BYTES_MAX && !is_too_deep(path) && is_valid {
        Ok(())
    } else {
        Err(Code::BadArguments)
    }
}

/// No node can have such a path, so a watch on one would never fire.
pub fn is_too_deep(path: &str) -> bool {
    path.len() > DEPTH_MAX && path.matches('/').nth(DEPTH_MAX).is_some()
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
