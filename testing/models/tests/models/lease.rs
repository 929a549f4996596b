use stratum_models::lease::*;

const BASE: Bounds = Bounds { replicas: 2, entries: 3, restarts: 0 };

cases! { Lease:
    with_a_restart = Bounds { restarts: 1, ..BASE } => {
        followers_do_not_wait: FollowersDoNotWait breaks LINEARIZABLE,
        run_crosses_claim: RunCrossesClaim breaks LINEARIZABLE,
        restart_skips_wait: RestartSkipsWait breaks LINEARIZABLE,
        timed_from_apply: TimedFromApply breaks LINEARIZABLE,
        timed_from_latest_proposal: TimedFromLatestProposal breaks LINEARIZABLE,
        no_margin: NoMargin breaks LINEARIZABLE,
        claim_counts_before_apply: ClaimCountsBeforeApply breaks LINEARIZABLE,
        announce_before_apply: AnnounceBeforeApply breaks LINEARIZABLE,
        announce_before_drop: AnnounceBeforeDrop breaks LINEARIZABLE,
        clock_before_arrival: ClockBeforeArrival breaks LINEARIZABLE,
        store_before_lease: StoreBeforeLease breaks LINEARIZABLE,
        read_outlives_store: ReadOutlivesStore breaks LINEARIZABLE,
        lease_survives_restart: LeaseSurvivesRestart breaks LINEARIZABLE,
    }
    three_replicas = Bounds { replicas: 3, ..BASE } => {}
}
