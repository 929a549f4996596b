use stratum_models::meta_store::*;

const BASE: Bounds = Bounds {
    ballots: 2,
    restarts: 0,
    rollbacks: 1,
    wipes: 0,
    proofs: 0,
    moves: false,
    voters: None,
    tolerated: 1,
    no_reboots: false,
    at_any_time: false,
    whole_surveys: true,
    whole_fences: false,
};

cases! { MetaStore:
    one_rollback = Bounds { whole_surveys: false, ..BASE } => {
        no_poll: NoPoll breaks ONE_LEADER | COMMITS_SURVIVE,
        majority_poll: MajorityPoll breaks ONE_LEADER | COMMITS_SURVIVE,
        keep_own_ballot: KeepOwnBallot breaks ONE_LEADER | COMMITS_SURVIVE,
        leader_resumes: LeaderResumes breaks ONE_LEADER | COMMITS_SURVIVE,
        no_stamp: NoStamp breaks COMMITS_SURVIVE,
        no_fence: NoFence breaks COMMITS_SURVIVE,
        fence_spares_silent_leader: FenceSparesSilentLeader breaks COMMITS_SURVIVE,
        logs_before_fence: LogsBeforeFence breaks COMMITS_SURVIVE,
        spared_log_ignored: SparedLogIgnored breaks COMMITS_SURVIVE,
        no_floor: NoFloor breaks COMMITS_SURVIVE,
        campaign_below_floor: CampaignBelowFloor breaks COMMITS_SURVIVE,
    }
    rollback_and_restart = Bounds { restarts: 1, whole_fences: true, ..BASE } => {
        stamp_outlives_restart: StampOutlivesRestart breaks COMMITS_SURVIVE,
    }
    rollback_and_wipe = Bounds { wipes: 1, ..BASE } => {
        empty_disk_stays_member: EmptyDiskStaysMember breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    rollback_and_proof = Bounds { proofs: 1, ..BASE } => {
        proof_of_identity_only: ProofOfIdentityOnly breaks ONE_LEADER | COMMITS_SURVIVE,
        proof_below_floor: ProofBelowFloor breaks COMMITS_SURVIVE,
    }
    back_from_another_machine = Bounds { moves: true, whole_fences: true, ..BASE } => {
        proof_unconfirmed: ProofUnconfirmed breaks ONE_LEADER | COMMITS_SURVIVE,
        proof_keeps_own_ballot: ProofKeepsOwnBallot breaks ONE_LEADER | COMMITS_SURVIVE,
        tokens_outlive_poll: TokensOutlivePoll breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    sealing_out = Bounds { voters: Some(Voters::Five), whole_fences: true, ..BASE } => {
        joint_counts_as_four: JointCountsAsFour breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    taking_back = Bounds { voters: Some(Voters::Four), whole_fences: true, ..BASE } => {
        sealed_out_counts: SealedOutCounts breaks ONE_LEADER | COMMITS_SURVIVE,
        grows_at_once: GrowsAtOnce breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    narrowing = Bounds { voters: Some(Voters::Wide), whole_fences: true, ..BASE } => {
        narrowing_counts_as_narrow: NarrowingCountsAsNarrow breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    widening = Bounds { voters: Some(Voters::Narrow), whole_fences: true, ..BASE } => {
        widens_at_once: WidensAtOnce breaks ONE_LEADER | COMMITS_SURVIVE,
        silent_core_given_up: SilentCoreGivenUp breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    move_within_a_lost_core = Bounds {
        ballots: 1, rollbacks: 0, wipes: 2, moves: true, voters: Some(Voters::Narrow),
        whole_fences: true, ..BASE
    } => {
        poller_gives_up_core: PollerGivesUpCore breaks ONE_LEADER | COMMITS_SURVIVE,
        tokens_outlive_core: TokensOutliveCore breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    two_rollbacks_in_turn = Bounds { rollbacks: 2, ..BASE } => {}
    rollbacks_with_no_reboot = Bounds { rollbacks: 2, no_reboots: true, ..BASE } => {
        known_rollback_counts: KnownRollbackCounts breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    three_rollbacks_with_no_reboot =
        Bounds { rollbacks: 3, no_reboots: true, whole_fences: true, ..BASE } => {
        forgetful_majority_goes_on: ForgetfulMajorityGoesOn breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    rollbacks_in_the_core = Bounds {
        ballots: 1, rollbacks: 2, no_reboots: true, voters: Some(Voters::Narrow), ..BASE
    } => {
        forgetful_core_goes_on: ForgetfulCoreGoesOn breaks ONE_LEADER | COMMITS_SURVIVE,
    }
    two_rollbacks_at_once = Bounds { rollbacks: 2, tolerated: 2, ..BASE } => {
        only_suspects_count: OnlySuspectsCount breaks ONE_LEADER | COMMITS_SURVIVE,
    }
}
