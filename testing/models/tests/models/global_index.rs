use stratum_models::global_index::*;

cases! { GlobalIndex:
    building = Bounds { writes: 3, look_ups: 0, drops: 0, losses: 0 } => {
        trusts_plan: TrustsPlan breaks EXACT,
        trusts_claim: TrustsClaim breaks UNIQUE,
        skips_missing_claim: SkipsMissingClaim breaks EXACT,
        duplicate_unconfirmed: DuplicateUnconfirmed breaks TRUE_DUPLICATE,
        builder_trusts_scan: BuilderTrustsScan breaks EXACT,
        allows_ttl: AllowsTtl breaks EXACT,
        builder_passes_ttl: BuilderPassesTtl breaks EXACT,
        child_is_built: ChildIsBuilt breaks EXACT,
    }
    dropping = Bounds { writes: 2, look_ups: 1, drops: 1, losses: 0 } => {
        look_up_gives_up: LookUpGivesUp breaks TRUE_LOOK_UP,
        drops_at_once: DropsAtOnce breaks TRUE_LOOK_UP,
        dropping_keeps_claims: DroppingKeepsClaims breaks TRUE_DUPLICATE,
        takes_any_claim: TakesAnyClaim breaks NO_GARBAGE,
    }
    losing = Bounds { writes: 2, look_ups: 0, drops: 0, losses: 1 } => {
        ignores_loss: IgnoresLoss breaks EXACT,
        trusts_late_index: TrustsLateIndex breaks EXACT,
        rebuild_takes_values: RebuildTakesValues breaks UNIQUE,
    }
}
