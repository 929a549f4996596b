//! `stratum`, with two more layers in every node.
//!
//! ```text
//! TENANT_QUOTAS="acme=100000 globex=5000000" outside-layers up --tls
//! ```

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Context;
use outside_layers::compression::Compression;
use outside_layers::tenant_quota::TenantQuota;
use stratum_layers::batching::Batching;
use stratum_stack::{Layer, Stack};

fn main() -> anyhow::Result<ExitCode> {
    let parse = |quota: &str| {
        let (tenant, bytes) = quota.split_once('=')?;
        Some((tenant.to_owned(), bytes.parse().ok()?))
    };
    let listed = std::env::var("TENANT_QUOTAS").unwrap_or_default();
    let quotas = listed.split_whitespace().map(parse).collect::<Option<_>>();
    Ok(stratum::main(WithLayers { quotas: quotas.context("write TENANT_QUOTAS as NAME=BYTES")? }))
}

struct WithLayers {
    quotas: BTreeMap<String, u64>,
}

impl stratum::Extension for WithLayers {
    fn stack(&self, standard: Stack) -> Stack {
        standard
            .layer_below(Batching::NAME, |_| Compression)
            .layer(|_| TenantQuota(self.quotas.clone()))
    }
}
