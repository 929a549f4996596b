use stratum_models::gateway_stream::*;

cases! { GatewayStream:
    one_move = Bounds { signs: 2, beats: 1, moves: 1 } => {
        renewal_in_call: RenewalInCall breaks OWED,
        no_debt: NoDebt breaks OWED,
        parting_stops_renewals: PartingStopsRenewals breaks OWED,
        parting_stops_credit: PartingStopsCredit breaks NOT_STUCK,
        parting_passes_calls: PartingPassesCalls breaks ANSWERED,
        leave_passes_calls: LeavePassesCalls breaks NOT_STUCK,
        pongs_while_cut_off: PongsWhileCutOff breaks PONG_HOLDS,
        first_pong_at_once: FirstPongAtOnce breaks PONG_HOLDS,
    }
}
