//! How many TTL nodes each client has made, so that none can use up the others' quota.

use stratum_stack::{Fault, Read, Txn};

use super::{Totals, key};

/// Says for how many the client's nodes now count.
pub fn add(txn: &mut Txn, totals: &mut Totals, path: &str, client: &str) -> Result<u64, Fault> {
    txn.put(&key(&[b"o", path.as_bytes()]), client.to_owned());
    count(txn, totals, client.as_bytes(), weight(path))
}

/// Does nothing for a node that was never counted.
pub fn remove(txn: &mut Txn, totals: &mut Totals, path: &str) -> Result<(), Fault> {
    let row = key(&[b"o", path.as_bytes()]);
    if let Some(client) = txn.get(&row)? {
        txn.delete(&row);
        count(txn, totals, &client, -weight(path))?;
    }
    Ok(())
}

fn count(txn: &mut Txn, totals: &mut Totals, client: &[u8], change: i64) -> Result<u64, Fault> {
    let row = key(&[b"q", client]);
    let own = txn.get_value::<u64>(&row)?.unwrap_or(0).saturating_add_signed(change);
    match own {
        0 => txn.delete(&row),
        _ => txn.put_value(&row, &own),
    }
    totals.ttl_nodes = totals.ttl_nodes.saturating_add_signed(change);
    Ok(own)
}

/// For how many a node counts. Its timer keeps its path in memory.
fn weight(path: &str) -> i64 {
    path.len().div_ceil(256) as i64
}
