use stratum_models::old_members::*;

const FORMER_MEMBERS: Bounds = Bounds { narrow: false, restarts: 4, known_issue: None };

cases! { OldMembers:
    an_old_core = Bounds { narrow: true, restarts: 3, known_issue: None } => {
        outdated_core_goes_on: OutdatedCoreGoesOn breaks NO_OLD_LEADER,
        index_without_term: IndexWithoutTerm breaks NO_OLD_LEADER,
        machine_forgets: MachineForgets breaks NO_OLD_LEADER,
        appended_counts: AppendedCounts breaks NO_NEW_WAIT,
    }
    former_members = FORMER_MEMBERS => {
        former_member_votes: FormerMemberVotes breaks NO_OLD_LEADER,
        length_counts: LengthCounts breaks NO_OLD_LEADER,
        only_candidate_judges: OnlyCandidateJudges breaks NO_OLD_LEADER,
        no_probe: NoProbe breaks NO_NEW_WAIT,
        no_note: NoNote breaks NO_OLD_LEADER,
        note_outlives_history: NoteOutlivesHistory breaks NO_NEW_WAIT,
    }
}

/// These are open bugs: see `journal/bug-new-former-members-elected-an-old-log.md`.
fn check_that_promises_outlast(issue: KnownIssue) {
    let bounds = Bounds { known_issue: Some(issue), ..FORMER_MEMBERS };
    let outcome = stratum_models::check(OldMembers { bounds, weakening: None });
    assert!(outcome.counterexample.is_none(), "{outcome}");
}

#[test]
#[should_panic = "no old log leads"]
fn former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log() {
    check_that_promises_outlast(KnownIssue::EnlistedIsNotFed);
}

#[test]
#[should_panic = "no old log leads"]
fn former_members_elect_no_old_log_that_ends_with_a_membership() {
    check_that_promises_outlast(KnownIssue::MembershipInVain);
}
