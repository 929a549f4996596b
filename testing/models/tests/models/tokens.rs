use stratum_models::tokens::*;

const BASE: Bounds =
    Bounds { changes: 2, rollbacks: 1, whole_changes: false, begins_narrow: false };

cases! { Tokens:
    two_rollbacks_in_turn = Bounds { rollbacks: 2, ..BASE } => {
        fence_unchecked: FenceUnchecked breaks TRUE_PROOF,
        token_always_kept: TokenAlwaysKept breaks TRUE_PROOF,
        aligns_blindly: AlignsBlindly breaks TRUE_PROOF,
    }
    narrowing_and_widening = Bounds { changes: 3, rollbacks: 0, ..BASE } => {
        proof_ignores_missed: ProofIgnoresMissed breaks TRUE_PROOF,
        own_membership_is_committed: OwnMembershipIsCommitted breaks TRUE_PROOF,
        only_settled_cores_count: OnlySettledCoresCount breaks TRUE_PROOF,
    }
    from_core_to_core = Bounds { changes: 4, whole_changes: true, begins_narrow: true, ..BASE } => {
        keeper_ignores_missed: KeeperIgnoresMissed breaks TRUE_PROOF,
    }
}
