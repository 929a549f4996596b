use stratum_models::old_members::*;

const LEAVING: Bounds =
    Bounds { narrow: false, restarts: 4, nobody_leaves: false, hard_case: None };
const OLD_CORE: Bounds = Bounds { narrow: true, restarts: 3, ..LEAVING };

cases! { OldMembers:
    an_old_core = OLD_CORE => {
        outdated_core_goes_on: OutdatedCoreGoesOn breaks NO_OLD_LEADER,
        index_without_term: IndexWithoutTerm breaks NO_OLD_LEADER,
        machine_forgets: MachineForgets breaks NO_OLD_LEADER,
        appended_counts: AppendedCounts breaks NO_NEW_WAIT,
    }
    former_members = Bounds { nobody_leaves: true, ..LEAVING } => {
        former_member_votes: FormerMemberVotes breaks NO_OLD_LEADER,
        length_counts: LengthCounts breaks NO_OLD_LEADER,
        only_candidate_judges: OnlyCandidateJudges breaks NO_OLD_LEADER,
        no_probe: NoProbe breaks NO_NEW_WAIT,
        no_note: NoNote breaks NO_OLD_LEADER,
        note_outlives_history: NoteOutlivesHistory breaks NO_NEW_WAIT,
    }
    former_members_that_leave = LEAVING => {}
}

fn check_that_promises_hold(bounds: Bounds) {
    let outcome = stratum_models::check(OldMembers { bounds, weakening: None });
    assert!(outcome.counterexample.is_none(), "{outcome}");
}

fn check_that_it_takes_leaving(case: HardCase) {
    let bounds = Bounds { hard_case: Some(case), ..LEAVING };
    check_that_promises_hold(bounds);
    let bounds = Bounds { nobody_leaves: true, ..bounds };
    let outcome = stratum_models::check(OldMembers { bounds, weakening: None });
    assert_eq!(outcome.counterexample.expect("the notes are not enough").promise, NO_OLD_LEADER);
}

#[test]
fn former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log() {
    check_that_it_takes_leaving(HardCase::EnlistedIsNotFed);
}

#[test]
fn former_members_elect_no_old_log_that_ends_with_a_membership() {
    check_that_it_takes_leaving(HardCase::MembershipInVain);
}

/// An open bug: see `journal/bug-new-old-core-on-a-running-machine.md`.
#[test]
#[should_panic = "no old log leads"]
fn an_old_core_does_not_go_on_when_two_leaders_had_one_term() {
    check_that_promises_hold(Bounds { hard_case: Some(HardCase::OneTerm), ..OLD_CORE });
}

/// The same.
#[test]
#[should_panic = "no old log leads"]
fn an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again() {
    check_that_promises_hold(Bounds { hard_case: Some(HardCase::AppliesAgain), ..OLD_CORE });
}
