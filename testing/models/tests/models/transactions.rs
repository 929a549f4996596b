use stratum_models::transactions::*;

const RETRY: Bounds = Bounds {
    scene: Scene::Retry,
    repeats: 1,
    plain_writes: 1,
    split: None,
    has_waiting_reads: false,
    has_point: false,
};
const ONCE: Bounds = Bounds { repeats: 0, ..RETRY };

cases! { Transactions:
    retry = RETRY => {
        write_ignores_intent: WriteIgnoresIntent breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        resolve_raises_no_floor: ResolveRaisesNoFloor breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        holder_aborts_on_timeout: HolderAbortsOnTimeout breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        retry_commits_on_first_answer: RetryCommitsOnFirstAnswer breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        commit_names_no_position: CommitNamesNoPosition breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        forget_before_finishes: ForgetBeforeFinishes breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
    }
    reads = Bounds { has_waiting_reads: true, ..ONCE } => {
        read_ignores_intent: ReadIgnoresIntent breaks SERIALIZABLE,
        read_trusts_no_record: ReadTrustsNoRecord breaks SERIALIZABLE,
    }
    conditional = Bounds { scene: Scene::ConditionalRetry, ..RETRY } => {
        rejection_bypasses_session: RejectionBypassesSession breaks SERIALIZABLE,
    }
    crossed = Bounds { scene: Scene::Crossed, plain_writes: 0, ..RETRY } => {
        decide_ignores_intent: DecideIgnoresIntent breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
        abort_after_unanswered_decide: AbortAfterUnansweredDecide breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
    }
    holder_splits = Bounds { scene: Scene::Crossed, split: Some(1), ..ONCE } => {
        parent_answers_for_child: ParentAnswersForChild breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
    }
    decider_splits = Bounds { split: Some(0), ..ONCE } => {
        child_starts_with_no_floor: ChildStartsWithNoFloor breaks SERIALIZABLE | WHOLE_AFTER_CRASH,
    }
    three_parts = Bounds { scene: Scene::RetryOfThreeParts, plain_writes: 0, ..ONCE } => {}
    point = Bounds { split: Some(0), has_point: true, ..ONCE } => {
        shards_cut_at_will: ShardsCutAtWill breaks WHOLE_AFTER_RESTORE,
    }
}
