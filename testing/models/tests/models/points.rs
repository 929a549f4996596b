use stratum_models::points::*;

cases! { Points:
    two_points = Bounds { scene: Scene::TwoShards, points: 2, is_calm: false } => {
        cut_at_low: CutAtLow breaks NO_INVERSION | HAS_THE_PAST,
        cut_at_high: CutAtHigh breaks NO_INVERSION,
        answer_serves_later_entries: AnswerServesLaterEntries breaks NO_INVERSION,
        unstamped_counts_as_before: UnstampedCountsAsBefore breaks NO_INVERSION,
        unstamped_counts_as_after: UnstampedCountsAsAfter breaks NO_INVERSION | HAS_THE_PAST,
        stamp_names_no_point: StampNamesNoPoint breaks NO_INVERSION | HAS_THE_PAST,
        high_without_barrier: HighWithoutBarrier breaks NO_INVERSION | HAS_THE_PAST,
        low_after_the_instant: LowAfterTheInstant breaks NO_INVERSION,
    }
    longer_logs = Bounds { scene: Scene::LongerLogs, points: 1, is_calm: false } => {
        cut_at_last_before: CutAtLastBefore breaks NO_INVERSION,
    }
    change_of_the_map = Bounds { scene: Scene::ChangeOfTheMap, points: 1, is_calm: false } => {
        not_yet_while_map_is_read: NotYetWhileMapIsRead breaks NO_INVERSION,
        struck_before_map_is_read: StruckBeforeMapIsRead breaks NO_INVERSION,
    }
    split = Bounds { scene: Scene::Split, points: 1, is_calm: false } => {}
    calm = Bounds { scene: Scene::TwoShards, points: 1, is_calm: true } => {
        reports_at_once: ReportsAtOnce breaks WHOLE_WHEN_CALM,
    }
}
