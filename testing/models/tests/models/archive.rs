use stratum_models::archive::*;

cases! { Archive:
    one_shard = Bounds { ticks: 2, points: 3, splits: false } => {
        label_is_earliest: LabelIsEarliest breaks NO_LATER_WRITE,
        expires_by_latest: ExpiresByLatest breaks KEPT,
        last_whole_expires: LastWholeExpires breaks LAST_STAYS,
        keeps_only_newest_snapshot: KeepsOnlyNewestSnapshot breaks NO_GAP,
    }
    split_and_drop = Bounds { ticks: 1, points: 2, splits: true } => {
        forgets_the_fork: ForgetsTheFork breaks NO_GAP,
        child_by_the_map: ChildByTheMap breaks ONE_OWNER,
        child_needs_snapshot: ChildNeedsSnapshot breaks NO_GAP,
        drops_at_once: DropsAtOnce breaks DROP_IS_SAVED,
    }
}
