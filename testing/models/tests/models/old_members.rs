use stratum_models::old_members::*;

cases! { OldMembers:
    an_old_core = Bounds { narrow: true, restarts: 3 } => {
        outdated_core_goes_on: OutdatedCoreGoesOn breaks NO_OLD_LEADER,
        machine_forgets: MachineForgets breaks NO_OLD_LEADER,
        appended_counts: AppendedCounts breaks NO_NEW_WAIT,
    }
    former_members = Bounds { narrow: false, restarts: 4 } => {
        former_member_votes: FormerMemberVotes breaks NO_OLD_LEADER,
        no_note: NoNote breaks NO_OLD_LEADER,
        enlisted_is_not_fed: EnlistedIsNotFed breaks NO_OLD_LEADER,
    }
}
