use stratum_models::etcd_gateway::*;

cases! { EtcdGateway:
    one_move = Bounds { moves: 1, changes: 2 } => {
        no_replay: NoReplay breaks EACH_EVENT_ONCE,
        silent_gap: SilentGap breaks EACH_EVENT_ONCE,
        subscribes_once: SubscribesOnce breaks TRUE_PROGRESS,
        page_before_heard: PageBeforeHeard breaks EACH_EVENT_ONCE,
        keeps_parts: KeepsParts breaks EACH_EVENT_ONCE,
        progress_while_behind: ProgressWhileBehind breaks TRUE_PROGRESS,
        unnumbered_writes: UnnumberedWrites breaks ONCE,
        refuses_in_doubt: RefusesInDoubt breaks TRUE_REFUSAL,
    }
}
