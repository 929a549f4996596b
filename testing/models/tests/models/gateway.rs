use stratum_models::gateway::*;

cases! { Gateway:
    two_moves = Bounds { moves: 2, changes: 2 } => {
        answers_in_doubt: AnswersInDoubt breaks IN_ORDER,
        unnumbered_writes: UnnumberedWrites breaks ONCE,
        no_replay: NoReplay breaks NO_MISSED_CHANGE,
        replays_past_horizon: ReplaysPastHorizon breaks NO_MISSED_CHANGE,
        opens_behind: OpensBehind breaks NO_FALSE_EVENT,
        moves_unanswered_watch: MovesUnansweredWatch breaks NO_FALSE_EVENT,
    }
}
