use stratum_models::lifetimes::*;

cases! { Lifetimes:
    most_clocks_are_right = Bounds { clocks: Clocks::Right, steps: 4 } => {
        command_uses_an_old_poll: CommandUsesAnOldPoll breaks NEVER_EARLY,
        counts_from_earliest: CountsFromEarliest breaks NEVER_EARLY,
        any_poll_dates: AnyPollDates breaks NEVER_EARLY,
    }
    most_clocks_were_ahead = Bounds { clocks: Clocks::StartAhead, steps: 4 } => {
        old_poll_ends_pause: OldPollEndsPause breaks NEVER_EARLY,
        pause_forgets_entries: PauseForgetsEntries breaks NEVER_EARLY,
        old_poll_counts_after_pause: OldPollCountsAfterPause breaks NEVER_EARLY,
    }
    most_clocks_were_behind = Bounds { clocks: Clocks::StartBehind, steps: 4 } => {
        step_counts_as_time: StepCountsAsTime breaks NEVER_AHEAD,
    }
}
