use stratum_models::read_rounds::*;

cases! { ReadRounds:
    one_restart = Bounds { restarts: 1 } => {
        joins_round_in_flight: JoinsRoundInFlight breaks FRESH_READ,
        answer_counts_for_later_rounds: AnswerCountsForLaterRounds breaks FRESH_READ,
        unnamed_log_is_unchanged: UnnamedLogIsUnchanged breaks FRESH_READ,
        answer_is_prepared: AnswerIsPrepared breaks FRESH_READ,
        numbers_are_reused: NumbersAreReused breaks FRESH_READ,
        question_counts_as_answer: QuestionCountsAsAnswer breaks FRESH_READ,
        sealed_answers: SealedAnswers breaks FRESH_READ,
        restarted_counts: RestartedCounts breaks FRESH_READ,
        commit_point_is_remembered: CommitPointIsRemembered breaks FRESH_READ,
    }
}
