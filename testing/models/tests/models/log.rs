use stratum_models::log::*;

const BASE: Bounds = Bounds {
    entries: 1,
    recoverers: 1,
    barrier: false,
    absent: 0,
    restarts: 0,
    rollbacks: 1,
    wipes: 0,
    damages: 0,
    proofs: false,
    no_reboots: false,
    without: 0,
};

cases! { Log:
    two_entries = Bounds { entries: 2, ..BASE } => {
        store_leaves_gap: StoreLeavesGap breaks READABLE | INSIDE_END,
    }
    racing_recoverers = Bounds { recoverers: 2, ..BASE } => {
        sealed_takes_appends: SealedTakesAppends breaks INSIDE_END,
        suspect_takes_appends: SuspectTakesAppends breaks INSIDE_END,
        sealed_tail_counts: SealedTailCounts breaks INSIDE_END,
        no_extra_replies: NoExtraReplies breaks INSIDE_END,
        no_compare_and_swap: NoCompareAndSwap breaks INSIDE_END,
        vouch_without_stopping: VouchWithoutStopping breaks INSIDE_END,
        vouch_after_restart: VouchAfterRestart breaks INSIDE_END,
        no_repair: NoRepair breaks READABLE,
        repair_announces_end: RepairAnnouncesEnd breaks READABLE | INSIDE_END,
    }
    barrier = Bounds { barrier: true, ..BASE } => {
        vouch_replaces_seals: VouchReplacesSeals breaks FRESH_BARRIER,
        sealed_answers_barrier: SealedAnswersBarrier breaks FRESH_BARRIER,
        suspect_answers_barrier: SuspectAnswersBarrier breaks FRESH_BARRIER,
        round_id_reused: RoundIdReused breaks FRESH_BARRIER,
        barrier_from_sequencer: BarrierFromSequencer breaks FRESH_BARRIER,
        commit_point_noted_early: CommitPointNotedEarly breaks FRESH_BARRIER,
        commit_point_after_restart: CommitPointAfterRestart breaks FRESH_BARRIER,
        commit_point_of_servers: CommitPointOfServers breaks FRESH_BARRIER,
        sequencer_counts_twice: SequencerCountsTwice breaks FRESH_BARRIER,
    }
    every_kind_of_restart = Bounds { restarts: 1, wipes: 1, ..BASE } => {
        empty_disk_counts: EmptyDiskCounts breaks INSIDE_END,
    }
    damaged_records = Bounds { damages: 1, restarts: 2, ..BASE } => {
        damaged_disk_counts: DamagedDiskCounts breaks INSIDE_END,
    }
    absent_server = Bounds { absent: 1, barrier: true, ..BASE } => {
        absent_takes_appends: AbsentTakesAppends breaks INSIDE_END | FRESH_BARRIER,
    }
    two_sealed_out = Bounds { absent: 2, barrier: true, restarts: 1, ..BASE } => {}
    same_boot = Bounds { proofs: true, restarts: 1, ..BASE } => {
        proof_of_identity_only: ProofOfIdentityOnly breaks INSIDE_END,
        watermark_after_ack: WatermarkAfterAck breaks INSIDE_END,
        proof_of_any_incarnation: ProofOfAnyIncarnation breaks INSIDE_END,
        intact_takes_appends: IntactTakesAppends breaks INSIDE_END,
    }
    two_rollbacks = Bounds { rollbacks: 2, ..BASE } => {
        one_more_silent: OneMoreSilent breaks INSIDE_END,
    }
    resume_beside_a_rollback = Bounds { without: 1, restarts: 2, ..BASE } => {}
    resume_without_two = Bounds { without: 2, rollbacks: 0, restarts: 2, barrier: true, ..BASE } => {}
    rollbacks_with_no_reboot = Bounds { rollbacks: 3, proofs: true, no_reboots: true, ..BASE } => {
        known_rollback_counts: KnownRollbackCounts breaks INSIDE_END,
    }
}
