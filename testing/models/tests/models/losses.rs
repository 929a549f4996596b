use stratum_models::losses::*;

cases! { Losses:
    any_disks = Bounds { harms: 6 } => {
        partial_is_sound: PartialIsSound breaks NO_UNASKED_LOSS,
        partial_is_put_back: PartialIsPutBack breaks NO_UNASKED_LOSS,
    }
}
