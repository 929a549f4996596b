//! How `stratum ns lock` hands its token to `--fence`, through the environment.

use std::collections::BTreeMap;
use std::env;

use anyhow::Context;

/// That of the innermost lock, for any program.
const INNERMOST: &str = "STRATUM_FENCING_TOKEN";
/// That of each lock around a command, by its path, in JSON.
const BY_LOCK: &str = "STRATUM_FENCING_TOKENS";

/// The variables for a command that runs under this lock, and under any that this process does.
pub fn variables(lock: &str, token: u64) -> anyhow::Result<[(&'static str, String); 2]> {
    let mut tokens = by_lock()?.unwrap_or_default();
    tokens.insert(lock.into(), token);
    Ok([(INNERMOST, token.to_string()), (BY_LOCK, serde_json::to_string(&tokens)?)])
}

/// One lock's token says nothing of another's holder, so it is never lent. A name that is no path can only stand for
/// the one lock that there is.
pub fn inherited(lock: &str) -> anyhow::Result<u64> {
    let Some(tokens) = by_lock()? else {
        let token = env::var(INNERMOST).ok().and_then(|it| it.parse().ok());
        return token.with_context(|| format!("--fence needs --token, or a number in {INNERMOST}"));
    };
    let only = tokens.values().next().filter(|_| tokens.len() == 1 && !lock.starts_with('/'));
    tokens.get(lock).or(only).copied().with_context(|| {
        let held = Vec::from_iter(tokens.keys().map(String::as_str)).join(" and ");
        format!(
            "this command runs under {held}, and not under {lock}; name that lock, or give --token"
        )
    })
}

fn by_lock() -> anyhow::Result<Option<BTreeMap<String, u64>>> {
    let tokens = env::var(BY_LOCK).ok().map(|it| serde_json::from_str(&it)).transpose();
    tokens.with_context(|| format!("{BY_LOCK} is not as `stratum ns lock` sets it; unset it"))
}
